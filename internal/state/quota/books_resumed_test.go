package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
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
	if err := spendDaysTwice(t, 1+keptPeriods); err != nil {
		t.Error(err)
	}
}

func TestAPeriodThatTheBackupLacksHasOneAllowance(t *testing.T) {
	knownbug.Expect(t, "Books can forget a period after a restore that goes back four periods.", "^day 4 granted its allowance: true", func() error {
		return spendDaysTwice(t, 2+keptPeriods)
	})
}
