package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// machineInEra has the same keys in any era.
func machineInEra(f format.Number, era uint64) *Machine {
	m := NewMachine(capacity.Config{Chunks: 4})
	m.SetFormat(f)
	for i := range 2000 {
		apply(m, parse(fmt.Sprint("set k", i, " 1")), epoch)
	}
	m.sessions.Era = era
	return m
}

func TestAListingGoesOnOnlyWhereItsStartHasBeenReached(t *testing.T) {
	for _, era := range []uint64{5, 1<<eraBits - 1, 1 << eraBits, 1 << 40} {
		first, behind, ahead := machineInEra(format.Eight, era), machineInEra(format.Eight, era-1), machineInEra(format.Eight, era+1)
		scan, _ := first.Browser.Scan(0, 10)
		fresh, _ := first.Browser.Scan(command.FreshScan, 10)
		listing, _ := first.Browser.List(command.Listing{Count: 10}, epoch)
		later, _ := ahead.Browser.Scan(scan, 10)
		for _, cursor := range []uint64{scan, fresh, listing, later} {
			if behind.Browser.Reached(cursor) || !first.Browser.Reached(cursor) || !ahead.Browser.Reached(cursor) {
				t.Errorf("the cursor %x of era %d is misjudged", cursor, era)
			}
		}
		if uint64(float64(scan|1)) != scan|1 {
			t.Errorf("a float cannot hold the cursor %x", scan)
		}
	}
}

func TestAShortenedCursorKeepsItsDateHoweverLongItsScanLasts(t *testing.T) {
	const step = 1<<(shortEraBits-1) - 1
	cursor, _ := machineInEra(format.Eight, step).Browser.Scan(0, 10)
	for era := uint64(step); era < 5*step; era += step {
		cursor = command.LengthenCursor(command.ShortenCursor(cursor))
		later := machineInEra(format.Eight, era+step)
		if cursor == 0 || machineInEra(format.Eight, era-1).Browser.Reached(cursor) || !later.Browser.Reached(cursor) {
			t.Fatalf("the cursor %x of era %d is misjudged", cursor, era)
		}
		cursor, _ = later.Browser.Scan(cursor, 10)
	}
}
