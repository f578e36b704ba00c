package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func errUnlessReplyBegins(m *Machine, line string, stamp command.Time, want string) error {
	if got := apply(m, parse(line), stamp).String(); !strings.HasPrefix(got, want) {
		return fmt.Errorf("%s gets %s, and not %s", line, got, want)
	}
	return nil
}

func TestACloseAfterTwoDaysCountsOnce(t *testing.T) {
	knownbug.Expect(t, "A close over a day after its hold lapsed counts twice in a long limit.", `gets \[0 \[1 20 `, func() error {
		m := NewMachine(worldConfig)
		apply(m, parse("hold h 1000 slide s 40 100 864000000"), epoch)
		return errUnlessReplyBegins(m, "close h 30000 slide s 40 100 864000000", at(48*hourMs), "[0 [1 60 ")
	})
}

func TestEveryRaiseGoesBackToItsOwnStep(t *testing.T) {
	knownbug.Expect(t, "A sliding window can refuse what fits after a hold with many raises.", `gets \[0 98000 `, func() error {
		m := NewMachine(worldConfig)
		for step := range int64(16) {
			apply(m, parse(fmt.Sprint("hold h 9000 slide s ", 1000*(step+1), " 99000 1600")), at(100*step))
			if step < 15 {
				apply(m, parse("slide s 1000 99000 1600"), at(100*step))
			}
		}
		apply(m, parse("close h 30000 slide s 0 99000 1600"), at(1500))
		return errUnlessReplyBegins(m, "slide s 99000 99000 1600", at(3100), "[1 ")
	})
}

func TestASettleInALongTransactionClosesItsName(t *testing.T) {
	knownbug.Expect(t, "A late reserve can open after a settle that had no room.", `gets \[1 59\]`, func() error {
		m := NewMachine(worldConfig)
		apply(m, parse("multi settle k h 0"+strings.Repeat("; incrby k 1", command.MaxChecks)), epoch)
		return errUnlessReplyBegins(m, "reserve k h 5 1000", epoch, "ERR")
	})
}

func TestTheHeldOverdraftOfADeletedLongKeyIsListed(t *testing.T) {
	knownbug.Expect(t, "A held overdraft cannot be purged once its long key is deleted.", "0 holds are listed", func() error {
		m, key := NewMachine(worldConfig), strings.Repeat("k", 300)
		for _, line := range []string{"plan set p 0 9 1000", "hold h 1000 spend 5 a=p " + key, "del " + key} {
			apply(m, parse(line), epoch)
		}
		m.Barrier(at(1))
		if _, items := m.List(command.Listing{Of: command.Holds, Count: 100}, at(1)); len(items) != 1 {
			return fmt.Errorf("%d holds are listed", len(items))
		}
		return nil
	})
}
