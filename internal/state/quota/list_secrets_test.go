package quota

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Strangers are dropped from a page only after it is made, so whoever may list at all sees its cursor.
func TestTheCursorsOfAListingTellNothingOfMoney(t *testing.T) {
	m := NewMachine(worldConfig)
	defer m.Close()
	for i := range 20 {
		apply(m, onAccount("TH.ACCOUNT SET c%d allowance 100", i), epoch)
		apply(m, onAccount("TH.CHARGE c%d cost %d", i, 5*i), epoch)
	}
	walk := func(of command.Listed, n int64) (cursors []uint64, found int) {
		l := command.Listing{Of: of, N: n, Count: 1}
		for more := true; more; more = l.Cursor != 0 {
			next, items := m.Browser.List(l, epoch)
			l.Cursor = next
			cursors = append(cursors, next)
			found += len(items)
		}
		return cursors, found
	}
	for _, of := range []command.Listed{command.Spenders, command.RunningLow} {
		low, foundLow := walk(of, 20)
		high, foundHigh := walk(of, 70)
		if foundLow == foundHigh || !slices.Equal(low, high) {
			t.Errorf("listing %d finds %d customers with the cursors %x, and %d with %x", of, foundLow, low, foundHigh, high)
		}
	}
}
