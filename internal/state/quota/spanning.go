package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A group refuses the close of a joint hold whose keys are in several slots, so a first split must find those that are open.

// SpanningHolds is Scan for the names of the joint holds that have not been closed, and may have keys in several slots.
func (br *Browser) SpanningHolds(store *slot.Store, cursor uint64, count int) (next uint64, names [][]byte) {
	var noLimits money.DrawOrder
	noLimits.Arrange(br.store, nil)
	next = br.walk(cursor, count, false, func(space table.Space, name, b []byte) (listed int) {
		if space != record.SpaceOnce {
			return 0
		}
		// A record has only a hash of its limits' keys, which may be anywhere.
		held := record.DecodeRemembered(b)
		if !held.IsOpenHold() || held.End()+record.LapsedLife <= br.store.Clock || held.Fingerprint == noLimits.Hash && br.budgetsShareASlot(held, store) {
			return 0
		}
		names = append(names, bytes.Clone(name))
		return 1
	})
	return next, names
}

func (br *Browser) budgetsShareASlot(held record.Remembered, store *slot.Store) bool {
	found := slot.Any
	var b record.BudgetDraw
	for left, rest := held.Draws(); left > 0; left-- {
		b, rest = record.CutBudgetDraw(rest)
		if b == nil || br.store.IDs.KeyOfDraw(b) == nil {
			return false
		}
		found = found.With(store.OfKey(br.store.IDs.KeyOfDraw(b)))
	}
	return found != slot.Crossed
}

// UnclosedHolds returns those of some joint holds that are still open, and those that have lapsed.
func (br *Browser) UnclosedHolds(names [][]byte) (open, lapsed [][]byte) {
	var key table.Key
	for _, name := range names {
		br.store.Hash(&key, record.SpaceOnce, name)
		switch record := record.DecodeRemembered(br.store.Get(&key)); {
		case !record.IsOpenHold():
		case record.End() > br.store.Clock:
			open = append(open, name)
		default:
			lapsed = append(lapsed, name)
		}
	}
	return open, lapsed
}
