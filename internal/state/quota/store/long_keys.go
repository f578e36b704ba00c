package store

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// KeyOfDraw may point into the table. It is nil if no record spells the key, and then no counter has the draw on hold.
func (s *Store) KeyOfDraw(b record.BudgetDraw) []byte {
	if key := s.namedKeyOfDraw(b); key != nil {
		return key
	}
	return s.counterHolding(b)
}

// keyOfLapse is the key under which a draw's lapse is reported, or nil if it is not.
func (s *Store) keyOfLapse(b record.BudgetDraw) []byte {
	key := s.KeyOfDraw(b)
	if s.Rules.LosesNamesOfLongKeys && len(key) <= command.MaxAccountBytes {
		return s.namedKeyOfDraw(b)
	}
	return key
}

// namedKeyOfDraw looks only in the draw, and at the record whose hash it has.
func (s *Store) namedKeyOfDraw(b record.BudgetDraw) (key []byte) {
	if key = b.SpelledKey(); key != nil {
		return key
	}
	var hash [8]byte
	copy(hash[8-record.KeyHashBytes:], b[record.BudgetHeadBytes:])
	at := s.Table.PositionOfHash(record.Le.Uint64(hash[:]))
	s.Table.VisitAt(at, record.SpaceOnce, func(id, stored []byte) {
		if name, isBooks := command.BooksOf(id); isBooks && record.DecodeRemembered(stored).Deadline > s.Clock && b.IsOf(name) {
			key = name
		}
	})
	s.Table.VisitAt(at, record.SpaceKeys, func(name, stored []byte) {
		var v record.Value
		if s.DecodeValue(&v, stored); v.Deadline() > s.Clock && b.IsOf(name) {
			key = name
		}
	})
	return key
}

// counterHolding returns the key of the counter that has a draw with a digest and an advance on hold, or nil.
func (s *Store) counterHolding(b record.BudgetDraw) (key []byte) {
	at, known := s.Advances.Counters[b.Digest()]
	if !known || b.Held() <= 0 {
		return nil
	}
	s.Table.VisitAt(at, record.SpaceKeys, func(name, stored []byte) {
		var v record.Value
		if s.DecodeValue(&v, stored); v.Holds.Generation == b.Draw().Generation && v.Deadline() > s.Clock && b.IsOf(name) {
			key = name
		}
	})
	return key
}

// locateCounters fills advances.counters for some holds that have been loaded, given by name. It
// returns the keys of the counters that their books did not lead to, for which it has read the whole table.
func (s *Store) locateCounters(names []byte) (unnamed [][]byte) {
	sought := map[record.KeyDigest]bool{}
	for r := command.NewReader(names); !r.Done(); {
		s.Table.Hash(&s.partHold, record.SpaceOnce, r.Bytes())
		record := record.DecodeRemembered(s.Table.Get(&s.partHold))
		for b := range record.HeldBudgets {
			if b.SpelledKey() != nil || b.Advanced() == 0 || record.End() <= s.Clock {
				continue
			}
			if key := s.namedKeyOfDraw(b); key != nil {
				s.noteCounter(key)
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
		at = s.Table.Walk(at, visit)
	}
	for _, key := range unnamed {
		s.noteCounter(key)
	}
	return unnamed
}

func (s *Store) noteCounter(key []byte) {
	var counter table.Key
	s.Table.Hash(&counter, record.SpaceKeys, key)
	s.Advances.Counters[record.DigestOfKey(key)] = counter.Position()
}
