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
	// mostListed is the most expiries that a lap has met.
	mostListed int64
	// amidGarbage means that the last page had much, and allQuiet that sweepWhereDue last found none due.
	amidGarbage, allQuiet bool
	// leftToCommands is for how many more steps Sweep may count on commands to keep up with expiries.
	leftToCommands int

	// Of the page in hand: how many records it has, and which are garbage,
	// each as a space and then a name.
	visited int
	garbage []byte
	// ends is the soonest at which any of the others can become garbage.
	ends command.Time
	// holds have not lapsed, but their keys may have dropped them. Those are looked up
	// together, so that the cache misses overlap.
	holds []sweptHold
	keys  [32]table.Key
}

// sweptHold points into the table. A part of a joint hold has no name, since it has no record.
type sweptHold struct {
	key, name []byte
	hold
}

// advance goes a little further in a lap that is owed. In a whole one it also deletes all that was listed and had ended.
func (s *collector) advance() {
	from, lap := s.cursor, s.table.Cursors()
	if skipped := s.skipQuiet(s.pace.owedLaps); skipped == 0 {
		s.sweepPage(longPageRecords)
	}
	if s.expiries.count > 0 {
		before, laps := s.recordsFootprint(), float64((s.cursor-from-1)%lap+1)/float64(lap)
		s.mostListed = max(s.mostListed, s.expiries.count)
		s.deleteExpiredUpTo(1 + int(laps*float64(s.mostListed)))
		s.pace.reclaimed(before.minus(s.recordsFootprint()))
	}
}

// A page is long, since finding its records means reading a segment of each of many chunks.
// But to delete one takes far longer than to visit it, and commands wait meanwhile. So it is short amid much garbage.
const longPageRecords, shortPageRecords = 1024, 256

// sweepWhereDue sweeps the next page that may have garbage. If none may, it sweeps a short one, for the little that the outlook misses.
func (s *collector) sweepWhereDue(records int) (reclaimed int) {
	if s.allQuiet = s.skipQuiet(1) == 1; s.allQuiet {
		return s.sweepPage(shortPageRecords)
	}
	return s.sweepPage(records)
}

// sweepPage sweeps about so many records.
func (s *collector) sweepPage(records int) (reclaimed int) {
	before := s.recordsFootprint()
	if s.amidGarbage {
		records = shortPageRecords
	}
	s.visited, s.garbage, s.ends = 0, s.garbage[:0], command.Never
	next := s.table.Sweep(s.cursor, records, s.noteGarbage)
	s.visitHolds()
	laps := s.moveOn(next, s.ends)
	for found := command.NewReader(s.garbage); !found.Done(); reclaimed++ {
		s.reclaim(table.Space(found.Byte()), found.Bytes())
	}
	s.amidGarbage = reclaimed*longPageRecords > s.visited*shortPageRecords
	s.pace.advanced(laps)
	s.place.sheddingLaps -= laps
	s.pace.reclaimed(before.minus(s.recordsFootprint()))
	return reclaimed
}

func (s *collector) noteGarbage(space table.Space, name, b []byte) {
	if s.visited++; space == spaceHolds && isPageName(name) {
		return // it goes with its key
	}
	if s.isGarbage(space, b) || s.place.kept.lacks(space, name) {
		s.add(space, name)
	} else if space == spaceHolds && !decodeHold(b).isTombstone() {
		key, _ := splitHoldName(name)
		s.holds = append(s.holds, sweptHold{key, name, decodeHold(b)})
	} else {
		s.ends = min(s.ends, s.unlistedEnd(space, b))
	}
	if space == spaceOnce && s.wastesNodes() {
		record := decodeRemembered(b)
		s.gatherAdvances(record)
		for part := range record.heldBudgets {
			s.holds = append(s.holds, sweptHold{key: s.keyOfDraw(part), hold: part.hold(record.end())})
		}
	}
}

// visitHolds notes those that were dropped, and moves the nodes of the others together.
func (s *collector) visitHolds() {
	for holds := range slices.Chunk(s.holds, len(s.keys)) {
		for i, h := range holds {
			s.table.Hash(&s.keys[i], spaceKeys, h.key)
			s.table.Expect(&s.keys[i])
		}
		s.table.FetchExpected()
		for i, h := range holds {
			s.visitHold(h, &s.keys[i])
		}
	}
	s.holds = s.holds[:0]
}

func (s *collector) visitHold(h sweptHold, key *table.Key) {
	var owner value
	owner.decode(s.table.Get(key))
	owned := owner.owns(h.hold, s.clock)
	if owned && s.wastesNodes() {
		owner.holds.root = s.deadlines.gather(owner.holds.root, h.deadline)
		s.putValue(key, &owner) // of the same size, so no record moves
	}
	switch {
	case h.name == nil:
	case owned:
		s.ends = min(s.ends, owner.mayDisownAt(h.hold))
	default:
		s.add(spaceHolds, h.name)
	}
}

// mayDisownAt is zero for a hold that has lapsed by its key's own time, since nobody will count it again.
func (v *value) mayDisownAt(h hold) command.Time {
	if h.deadline <= v.last {
		return 0
	}
	return min(h.deadline, v.deadline())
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

// unlistedEnd is when a record that is no open hold becomes garbage, unless expiries will see to it.
func (s *collector) unlistedEnd(space table.Space, b []byte) (ends command.Time) {
	switch space {
	case spaceHolds:
		ends = decodeHold(b).deadline
	case spaceOnce:
		first := decodeRemembered(b)
		if ends = first.deadline.Plus(idGrace); first.isOpenHold() {
			return ends
		}
	default:
		var v value
		v.decode(b)
		return v.firstEnd()
	}
	if s.expiries.hasAllAt(ends) {
		return command.Never
	}
	return ends
}

// reclaim deletes a record that has ended, or gives a counter its lapsed holds back.
func (s *collector) reclaim(space table.Space, name []byte) {
	key := &s.partKey
	if s.table.Hash(key, space, name); space != spaceKeys {
		s.discard(space, key)
		return
	}
	var c cell
	if s.load(&c, key); s.place.kept.lacks(space, name) {
		s.deadlines.free(c.holds.root)
		c.value = value{}
	}
	if s.forgetIfEnded(&c); c.holds.root != 0 {
		s.lapseHolds(&c, s.clock)
	}
	c.knownEnd = command.Never // its stretch has started afresh without it
	s.put(&c)
}

// sweepNodes frees at most so many nodes of holds that have lapsed or were dropped.
func (s *collector) sweepNodes(most int) {
	before := s.unpaidNodeBytes()
	s.deadlines.reclaimNodes(most)
	s.pace.reclaimed(Footprint{MemoryBytes: before - s.unpaidNodeBytes()})
}
