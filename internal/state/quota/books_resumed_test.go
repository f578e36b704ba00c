package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// spendDaysTwice uses up a daily allowance on some days in a row, goes back to four days before
// the first, and then asks for all of it on each day. It fails if one of those days grants any again.
func spendDaysTwice(t *testing.T, days command.Time) error {
	const allowance, before = 4_000_000_000_000, 4
	m := NewMachine(worldConfig)
	isGranted := func(on command.Time) bool {
		return strings.HasPrefix(apply(m, parse(fmt.Sprint("spend ", allowance, " k=p")), at(1)+on*day).String(), "[1 ")
	}
	apply(m, parse(fmt.Sprint("plan set p ", allowance, " 0 86400000")), epoch)
	for on := range days {
		isGranted(before + on)
	}
	m.Barrier(at(2) + (before+days-1)*day)
	m = restore(t, worldConfig, shifted(t, stateOf(m), -(before+days-1)*day))
	for on := range before + days + 1 {
		if got, want := isGranted(on), on < before || on == before+days; got != want {
			return fmt.Errorf("day %d granted its allowance: %v", on, got)
		}
	}
	return nil
}

func TestPeriodsThatLieAheadAreKeptUntilTheyComeRound(t *testing.T) {
	if err := spendDaysTwice(t, 1+books.KeptPeriods); err != nil {
		t.Error(err)
	}
}

// Whenever the time is put back to a day that would grant its allowance again, the books have said so.
func TestBooksTellOfEachPeriodThatTheyMayLack(t *testing.T) {
	const days = 7
	for back := range command.Time(days) {
		m := NewMachine(worldConfig)
		apply(m, parse("plan set p 1 0 86400000"), epoch)
		for on := range command.Time(days) {
			apply(m, parse("spend 1 k=p"), at(1)+on*day)
		}
		m.Barrier(at(2) + (days-1)*day)
		now, told := m.Clock()-back*day, false
		for _, chunk := range stateOf(m).chunks {
			_ = entry.Read(chunk, func(e *entry.Entry) error {
				told = told || string(e.MayLackPeriodAfter(now)) == "k"
				return nil
			})
		}
		m = restore(t, worldConfig, shifted(t, stateOf(m), -back*day))
		if granted := errUnlessReplyBegins(m, "spend 1 k=p", now+1, "[1 ") == nil; granted != told {
			t.Errorf("%d days back, the allowance is granted again: %v, and the books tell of that: %v", back, granted, told)
		}
	}
}
