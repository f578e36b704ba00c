package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// collector is the part of the sweeper that goes round the table, a page at a time.
type collector struct {
	*keyspace
	pace   sweepPace
	cursor uint64

	// Of the page in hand: how many records it has, and which are garbage,
	// each as a space and then a name.
	visited int
	garbage []byte
	// holds have not lapsed, but their keys may have dropped them. Those are looked up
	// together, so that the cache misses overlap.
	holds []sweptHold
	keys  [32]table.Key
}

// sweptHold points into the table.
type sweptHold struct {
	name []byte
	hold
}

// sweepPage sweeps the next two thousand records or so.
func (s *collector) sweepPage() (reclaimed int) {
	before := s.recordsFootprint()
	s.visited, s.garbage = 0, s.garbage[:0]
	var laps float64
	s.cursor, laps = s.table.Sweep(s.cursor, s.noteGarbage)
	s.visitHolds()
	for found := command.NewReader(s.garbage); !found.Done(); reclaimed++ {
		s.reclaim(table.Space(found.Byte()), found.Bytes())
	}
	s.pace.advanced(laps)
	s.pace.reclaimed(before.minus(s.recordsFootprint()))
	return reclaimed
}

func (s *collector) noteGarbage(space table.Space, name, b []byte) {
	if s.visited++; s.isGarbage(space, b) {
		s.add(space, name)
	} else if space == spaceHolds && !decodeHold(b).isTombstone() {
		s.holds = append(s.holds, sweptHold{name, decodeHold(b)})
	}
}

// visitHolds notes those that were dropped, and moves the nodes of the others together.
func (s *collector) visitHolds() {
	for holds := range slices.Chunk(s.holds, len(s.keys)) {
		for i, h := range holds {
			key, _ := splitHoldName(h.name)
			s.table.Hash(&s.keys[i], spaceKeys, key)
			s.table.Expect(&s.keys[i])
		}
		s.table.FetchExpected()
		for i, h := range holds {
			var owner value
			if owner.decode(s.table.Get(&s.keys[i])); !owner.owns(h.hold, s.clock) {
				s.add(spaceHolds, h.name)
			} else if s.deadlines.scattered() {
				owner.holds.root = s.deadlines.gather(owner.holds.root, h.deadline)
				s.putValue(&s.keys[i], &owner) // of the same size, so no record moves
			}
		}
	}
	s.holds = s.holds[:0]
}

func (s *collector) add(space table.Space, name []byte) {
	s.garbage = command.AppendBytes(append(s.garbage, byte(space)), name)
}

// isGarbage reports whether a record itself shows that there is anything to reclaim from it.
func (s *collector) isGarbage(space table.Space, b []byte) bool {
	switch {
	case space == spaceHolds:
		return decodeHold(b).deadline <= s.clock
	case space == spaceOnce:
		return !idKept(decodeRemembered(b).deadline, s.clock)
	case isPlainCounter(b):
		return false
	}
	var v value
	v.decode(b)
	return v.deadline() <= s.clock || v.holds.soonest <= s.clock && s.deadlines.earliest(v.holds.root) <= s.clock
}

// reclaim deletes a record that has ended, or gives a counter its lapsed holds back.
func (s *collector) reclaim(space table.Space, name []byte) {
	key := &s.partKey
	if s.table.Hash(key, space, name); space != spaceKeys {
		s.table.Delete(key)
		return
	}
	var c cell
	s.load(&c, key)
	if s.forgetIfEnded(&c); c.holds.root != 0 {
		s.lapseHolds(&c, s.clock)
	}
	s.put(&c)
}

// sweepNodes frees at most so many nodes of holds that have lapsed or were dropped.
func (s *collector) sweepNodes(most int) {
	before := s.deadlines.bytes()
	s.deadlines.reclaimNodes(most)
	s.pace.reclaimed(Footprint{MemoryBytes: before - s.deadlines.bytes()})
}
