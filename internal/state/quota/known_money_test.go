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

func TestASettleInALongTransactionClosesItsName(t *testing.T) {
	knownbug.Expect(t, "A late reserve can open after a settle that had no room.", `gets \[1 59\]`, func() error {
		m := NewMachine(worldConfig)
		apply(m, parse("multi set k 64; settle k h 0"+strings.Repeat("; settle k other 0", manySettles)), epoch)
		return errUnlessReplyBegins(m, "reserve k h 5 1000", epoch, "ERR")
	})
}

func TestEveryRaiseAmongManyChecksGoesBackToItsOwnStep(t *testing.T) {
	knownbug.Expect(t, "A sliding window can refuse what fits after a hold of over 16 checks.", `gets \[0 98000 `, func() error {
		return refundSixteenRaises(1000, command.MaxChecks)
	})
}
