package store

import (
	"cmp"
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// sweepMap tells the sweeper where it would find nothing. So a store that fills up with lasting
// records does not pay for visiting them over and over.
//
// It divides a lap into stretches, and has for each a time before which none of its records
// becomes garbage. That leaves out those which expiries has listed.
type sweepMap struct {
	quietUntil []command.Time
	shift      int // from a cursor to its stretch
	// doubtedLaps is how far the sweeper must go without it, since there may be garbage anywhere.
	doubtedLaps float64
	// lostHolds may have become garbage early since it was last doubted, and could be anywhere.
	lostHolds int64
}

// newSweepMap is for one of so many lanes, which share the stretches out.
func newSweepMap(config capacity.Config, t *table.Table, lanes int) sweepMap {
	const inAChunk = 16
	stretches := inAChunk * max(uint64(config.Chunks)>>bits.Len(uint(lanes-1)), 1)
	return sweepMap{quietUntil: make([]command.Time, stretches), shift: bits.TrailingZeros64(t.Walker.Cursors() / stretches)}
}

func (o *sweepMap) Doubt() { o.doubtedLaps, o.lostHolds = 1, 0 }

// LoseHolds is for so many that their counter may disown before the agreed clock has reached their ends.
func (s *Store) LoseHolds(count uint32) {
	if s.SweepMap.lostHolds += int64(count); s.SweepMap.lostHolds > s.Table.Records()/LittleOfALap {
		s.SweepMap.Doubt()
	}
}

func (o *sweepMap) stretchOf(cursor uint64) uint64 { return cursor >> o.shift }

func (o *sweepMap) startOf(stretch uint64) uint64 { return stretch << o.shift }

// NoteEnd must be told of a record that may become garbage sooner than it would have.
func (s *Store) NoteEnd(at table.Position, ends command.Time) {
	until := s.quietUntil(at)
	*until = min(*until, ends)
}

func (s *Store) quietUntil(at table.Position) *command.Time {
	return &s.SweepMap.quietUntil[s.SweepMap.stretchOf(s.Table.Walker.CursorOf(at))]
}

// isQuiet reports whether the sweeper can leave a stretch out.
func (s *collector) isQuiet(stretch uint64) bool {
	return s.store.SweepMap.quietUntil[stretch] > s.store.Clock && s.trustsSweepMap()
}

func (s *collector) trustsSweepMap() bool {
	return s.store.SweepMap.doubtedLaps <= 0 && !s.wastesNodes() && s.store.Expiries.ending(s.store.Clock) <= s.store.Table.Records()/LittleOfALap
}

// LittleOfALap is a part of the store, as one in so many, that is small beside the garbage which a lap may leave.
const LittleOfALap = 16 * capacity.ShortestLap

// skipQuiet passes over the quiet stretches at whose start the sweeper stands, for up to that part of a lap,
// rounded up to a stretch. It returns the part that it has skipped.
func (s *collector) skipQuiet(mostLaps float64) (laps float64) {
	o, stretches := &s.store.SweepMap, uint64(len(s.store.SweepMap.quietUntil))
	first, skipped := o.stretchOf(s.Cursor), uint64(1)
	if s.Cursor != o.startOf(first) || !s.isQuiet(first) {
		return 0
	}
	for most := uint64(mostLaps * float64(stretches)); skipped < most && o.quietUntil[(first+skipped)&(stretches-1)] > s.store.Clock; {
		skipped++
	}
	s.Cursor, laps = o.startOf((first+skipped)%stretches), float64(skipped)/float64(stretches)
	s.Pace.advanced(laps)
	return laps
}

// moveOn follows a page from the cursor up to next, where what is left becomes garbage no sooner than ends.
// Each stretch that began in the page starts afresh. It returns the part of a lap by which it has moved the cursor.
func (s *collector) moveOn(next uint64, ends command.Time) (laps float64) {
	o, from, lap := &s.store.SweepMap, s.Cursor, s.store.Table.Walker.Cursors()
	next = cmp.Or(next, lap)
	if last := o.stretchOf(next); next != lap && o.startOf(last) > from && s.isQuiet(last) {
		next = o.startOf(last) // from where it can be skipped
	}
	for i := o.stretchOf(from); o.startOf(i) < next; i++ {
		if o.startOf(i) >= from || ends < o.quietUntil[i] {
			o.quietUntil[i] = ends
		}
	}
	laps = float64(next-from) / float64(lap)
	s.Cursor, o.doubtedLaps = next%lap, o.doubtedLaps-laps
	return laps
}
