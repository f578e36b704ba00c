package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A group refuses the close of a joint hold whose keys are in several slots, so a first split must find those that are open.

// SpanningHolds is Scan for the names of the joint holds that have not been closed, and may have keys in several slots.
func (m *Machine) SpanningHolds(store *slot.Store, cursor uint64, count int) (next uint64, names [][]byte) {
	var noLimits drawOrder
	noLimits.arrange(m.keyspace, nil)
	next = m.walk(cursor, count, func(space table.Space, name, b []byte) (listed int) {
		if space != spaceOnce {
			return 0
		}
		// A record has only a hash of its limits' keys, which may be anywhere.
		record := decodeRemembered(b)
		if !record.isOpenHold() || record.end()+lapsedLife <= m.clock || record.fingerprint == noLimits.hash && m.budgetsShareASlot(record, store) {
			return 0
		}
		names = append(names, bytes.Clone(name))
		return 1
	})
	return next, names
}

func (ks *Machine) budgetsShareASlot(record remembered, store *slot.Store) bool {
	found := slot.Any
	var b budgetDraw
	for left, rest := record.draws(); left > 0; left-- {
		b, rest = cutBudgetDraw(rest)
		if b == nil || ks.keyOfDraw(b) == nil {
			return false
		}
		found = found.With(store.OfKey(ks.keyOfDraw(b)))
	}
	return found != slot.Crossed
}

// UnclosedHolds returns those of some joint holds that are still open, and those that have lapsed.
func (m *Machine) UnclosedHolds(names [][]byte) (open, lapsed [][]byte) {
	var key table.Key
	for _, name := range names {
		m.table.Hash(&key, spaceOnce, name)
		switch record := decodeRemembered(m.table.Get(&key)); {
		case !record.isOpenHold():
		case record.end() > m.clock:
			open = append(open, name)
		default:
			lapsed = append(lapsed, name)
		}
	}
	return open, lapsed
}

// holdsElsewhere reports the record of a joint hold that was open at a split, on the side which has not got its keys. No close comes there.
func (ks *keyspace) holdsElsewhere(record remembered) bool {
	for b := range record.openBudgets {
		if key := b.spelledKey(); key != nil {
			return !ks.serves(key)
		}
	}
	return false
}

// ownRecord returns a name's record, or none if that holds only keys which a split has released. Until then they may yet go to another child.
func (ks *keyspace) ownRecord(name *table.Key) remembered {
	record := decodeRemembered(ks.table.Get(name))
	if ks.place.kept.slots == nil || ks.format < format.Nine {
		return record
	}
	left := record
	for b := range record.openBudgets {
		if key := b.spelledKey(); key == nil || !ks.place.kept.lacks(spaceKeys, key) {
			return record
		}
		left = remembered{}
	}
	return left
}
