package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func TestALateCloseCountsOnceForAsLongAsItsLimitRemembers(t *testing.T) {
	for _, days := range []int64{2, 200, 9000} {
		m, periodMs := NewMachine(worldConfig), 2*days*24*books.HourMs
		apply(m, parse(fmt.Sprint("hold h 1000 slide s 40 100 ", periodMs)), epoch)
		m.Barrier(at(periodMs / 2))
		sweepAll(m)
		if err := errUnlessReplyBegins(twinOf(t, m), fmt.Sprint("close h 30000 slide s 40 100 ", periodMs), at(periodMs/2), "[0 [1 60 "); err != nil {
			t.Errorf("after %d days, %v", days, err)
		}
	}
}

// refundSixteenRaises raises a hold in each step of a period, beside other callers.
func refundSixteenRaises(each int64, windows, budgets int) error {
	m, others := NewMachine(worldConfig), ""
	for i := range windows - 1 {
		others += fmt.Sprintf(", slide w%d 1 9 1600", i)
	}
	for i := range budgets {
		others += fmt.Sprintf(", debit b%d 0", i)
	}
	slide := func(n int64) string { return fmt.Sprintf("slide s %d %d 1600", n*each, 99*each) }
	for step := range int64(16) {
		apply(m, parse("hold h 9000 "+slide(step+1)+others), at(100*step))
		if step < 15 {
			apply(m, parse(slide(1)), at(100*step))
		}
	}
	apply(m, parse("close h 30000 "+slide(0)+others), at(1500))
	return errUnlessReplyBegins(m, slide(99), at(3100), "[1 ")
}

func TestEveryRaiseGoesBackToItsOwnStep(t *testing.T) {
	for _, c := range []struct {
		each             int64
		windows, budgets int
	}{{1000, 1, 0}, {1 << 56, 1, 15}, {1 << 56, 18, 0}, {1 << 56, 6, 58}, {1 << 40, 16, 16}} {
		if err := refundSixteenRaises(c.each, c.windows, c.budgets); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAHoldIsRefusedUnlessAllItsRaisesFit(t *testing.T) {
	for checks := 1; checks <= command.MaxChecks; checks++ {
		for _, windows := range []int{0, 1, (checks + 1) / 2, checks} {
			for _, keyBytes := range []int{2, min(record.MostDrawsBytes/checks-record.BudgetHeadBytes, 255), 300} {
				var all []string
				for i := range checks {
					if all = append(all, fmt.Sprintf("debit %0*d 0", keyBytes, i)); i < windows {
						all[i] = fmt.Sprintf("slide w%d 1 9 1600", i)
					}
				}
				m, list := NewMachine(worldConfig), strings.Join(all, ", ")
				hold := parse("hold h 9000 " + list)
				var order money.DrawOrder
				order.Arrange(m.store, hold.Decoded().Parts[2:])
				want := windows == 0 || checks <= 16
				if admits(m, hold) != want || admits(m, groupOf(command.KindMulti, parse("get k"), hold)) != want || want && windows > 0 && order.RaisesBytes < len(record.Raises{}) {
					t.Errorf("%d checks with %d sliding windows have %d bytes for raises; admitted: %v", checks, windows, order.RaisesBytes, admits(m, hold))
				}
				if d := decide(m.NewAdmission(0, 1), m, hold, new(room.Allotment), epoch); !want && !d.Refusal.BreaksRule() {
					t.Errorf("%v would fail the commands that a connection has joined to it", d.Refusal)
				}
				if !admits(m, parse("close h 30000 "+list)) {
					t.Errorf("a close of %d checks is refused", checks)
				}
			}
		}
	}
}

func TestAHoldOfAnyShapeFitsItsRecordAndWhatWasCountedForIt(t *testing.T) {
	for checks := 1; checks <= command.MaxChecks; checks++ {
		for _, windows := range []int{1, (checks + 1) / 2, checks} {
			for _, other := range []string{"debit %02d 0", "take %02d 1 9 900", fmt.Sprint("debit %0", min(record.MostDrawsBytes/checks-record.BudgetHeadBytes, 255), "d 0"), "debit %0300d 0"} {
				var all []string
				for i := range checks {
					if all = append(all, fmt.Sprintf(other, i)); i < windows {
						all[i] = fmt.Sprint("slide w", i, " 1 9 1600")
					}
				}
				m, name := NewMachine(worldConfig), strings.Repeat("h", command.MaxKeyBytes)
				hold := parse("hold " + name + " 9000 " + strings.Join(all, ", "))
				apply(m, hold, epoch)
				used := m.store.Usage(record.SpaceOnce)
				counted := price.OnceGrowth(hold.Decoded().Parts).SnapshotBytes
				if bytes := used.NameBytes + used.ValueBytes; used.Records != 1 || bytes > table.MaxEntryBytes || bytes > counted {
					t.Fatalf("%d windows among %d checks like %.20q take %+v, and count for %d", windows, checks, other, used, counted)
				}
			}
		}
	}
}

func TestTheHeldOverdraftOfALongKeyThatIsGoneIsPurged(t *testing.T) {
	key := strings.Repeat("k", 300)
	for _, end := range []string{"del " + key, "expire " + key + " 1"} {
		m := NewMachine(worldConfig)
		for _, line := range []string{"plan set p 0 9 1000", "set " + key + " 1", "hold h 1000 spend 5 a=p " + key, end} {
			apply(m, parse(line), epoch)
		}
		m.Barrier(at(5))
		sweepAll(m)
		_, items := m.Browser.List(command.Listing{Of: command.Holds, Count: 100}, at(5))
		if len(items) != 1 {
			t.Fatalf("%d holds are listed", len(items))
		}
		apply(m, command.ReleaseOf(items[0]), at(5))
		if err := errUnlessReplyBegins(m, "spend 9 a=p "+key, at(5), "[1 0 9 "); err != nil {
			t.Error(err)
		}
	}
}

func TestNoLimitTakesTheNameOfAHeldAllowance(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("plan set p 99 0 month1"), epoch)
	apply(m, parse("hold h 1000 spend 5 k=p"), epoch)
	for _, line := range []string{"take k 1 9 1000", "window k 1 9 1000", "slide k 1 9 1000", "throttle k 1 9 1000 9", "all window k 1 9 1000", "hold g 9 take k 1 9 1000"} {
		if err := errUnlessReplyBegins(m, line, at(1), "WRONGTYPE"); err != nil {
			t.Error(err)
		}
	}
	for _, line := range []string{"close h 30000 spend 5 k=p", "window k 1 9 1000"} {
		if err := errUnlessReplyBegins(m, line, at(2), "[1 "); err != nil {
			t.Error(err)
		}
	}
}

func TestWhatAnExpiredBalancePaidIsNotChargedToTheNextPeriod(t *testing.T) {
	m := NewMachine(worldConfig)
	for _, line := range []string{"plan set p 100 0 1000", "spend 100 k=p", "set k 50 500", "hold h 9000 spend 30 k=p"} {
		apply(m, parse(line), epoch)
	}
	if err := errUnlessReplyBegins(m, "close h 30000 spend 35 k=p", at(1001), "[1 [1 95 35 "); err != nil {
		t.Error(err)
	}
}
