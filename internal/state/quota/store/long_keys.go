package store

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// KeyOfDraw may point into the table. It is nil if no record spells the key, and then no counter has the draw on hold.
func (ids *IDs) KeyOfDraw(b record.BudgetDraw) []byte {
	if key := ids.namedKeyOfDraw(b); key != nil {
		return key
	}
	return ids.counterHolding(b)
}

// namedKeyOfDraw looks only in the draw, and at the record whose hash it has.
func (ids *IDs) namedKeyOfDraw(b record.BudgetDraw) (key []byte) {
	if key = b.SpelledKey(); key != nil {
		return key
	}
	var hash [8]byte
	copy(hash[8-record.KeyHashBytes:], b[record.BudgetHeadBytes:])
	at := ids.store.Table.PositionOfHash(record.Le.Uint64(hash[:]))
	ids.store.Table.Walker.VisitAt(at, record.SpaceOnce, func(id, stored []byte) {
		if name, isBooks := command.BooksOf(id); isBooks && record.DecodeRemembered(stored).Deadline > ids.store.Clock && b.IsOf(name) {
			key = name
		}
	})
	ids.store.Table.Walker.VisitAt(at, record.SpaceKeys, func(name, stored []byte) {
		var v record.Value
		if ids.store.DecodeValue(&v, stored); v.Deadline() > ids.store.Clock && b.IsOf(name) {
			key = name
		}
	})
	return key
}

// counterHolding returns the key of the counter that has a draw with a digest and an advance on hold, or nil.
func (ids *IDs) counterHolding(b record.BudgetDraw) (key []byte) {
	at, known := ids.store.Advances.Counters[b.Digest()]
	if !known || b.Held() <= 0 {
		return nil
	}
	ids.store.Table.Walker.VisitAt(at, record.SpaceKeys, func(name, stored []byte) {
		var v record.Value
		if ids.store.DecodeValue(&v, stored); v.Holds.Generation == b.Draw().Generation && v.Deadline() > ids.store.Clock && b.IsOf(name) {
			key = name
		}
	})
	return key
}

// locateCounters fills the advances' Counters for some holds that have been loaded, given by name. It
// returns the keys of the counters that their books did not lead to, for which it has read the whole table.
func (ids *IDs) locateCounters(names []byte) (unnamed [][]byte) {
	var name table.Key
	sought := map[record.KeyDigest]bool{}
	for r := command.NewReader(names); !r.Done(); {
		ids.store.Table.Hash(&name, record.SpaceOnce, r.Bytes())
		record := record.DecodeRemembered(ids.store.Table.Get(&name))
		for b := range record.HeldBudgets {
			if b.SpelledKey() != nil || b.Advanced() == 0 || record.End() <= ids.store.Clock {
				continue
			}
			if key := ids.namedKeyOfDraw(b); key != nil {
				ids.noteCounter(key)
			} else {
				sought[b.Digest()] = true
			}
		}
	}
	visit := func(space table.Space, key, stored []byte) {
		if space == record.SpaceKeys && record.MayBeDigested(key) && !record.IsPlainCounter(stored) && sought[record.DigestOfKey(key)] {
			unnamed = append(unnamed, bytes.Clone(key))
		}
	}
	for at, more := table.Position(0), len(sought) > 0; more; more = at != 0 {
		at = ids.store.Table.Walker.Walk(at, visit)
	}
	for _, key := range unnamed {
		ids.noteCounter(key)
	}
	return unnamed
}

func (ids *IDs) noteCounter(key []byte) {
	var counter table.Key
	ids.store.Table.Hash(&counter, record.SpaceKeys, key)
	ids.store.Advances.Counters[record.DigestOfKey(key)] = counter.Position()
}
