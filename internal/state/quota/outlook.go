package quota

import (
	"cmp"
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// outlook tells the sweeper where it would find nothing. So a store that fills up with lasting
// records does not pay for visiting them over and over.
//
// It divides a lap into stretches, and has for each a time before which none of its records
// becomes garbage. That leaves out those which expiries has listed.
type outlook struct {
	quietUntil []command.Time
	shift      int // from a cursor to its stretch
	// doubtedLaps is how far the sweeper must go without it, since there may be garbage anywhere.
	doubtedLaps float64
	// lostHolds may have become garbage early since it was last doubted, and could be anywhere.
	lostHolds int64
}

func newOutlook(config Config, t *table.Table) outlook {
	stretches := 16 * uint64(config.Chunks)
	return outlook{quietUntil: make([]command.Time, stretches), shift: bits.TrailingZeros64(t.Cursors() / stretches)}
}

func (o *outlook) doubt() { o.doubtedLaps, o.lostHolds = 1, 0 }

// loseHolds is for so many that their counter may disown before the agreed clock has reached their ends.
func (ks *keyspace) loseHolds(count uint32) {
	if ks.outlook.lostHolds += int64(count); ks.outlook.lostHolds > ks.table.Records()/littleOfALap {
		ks.outlook.doubt()
	}
}

func (o *outlook) stretchOf(cursor uint64) uint64 { return cursor >> o.shift }

func (o *outlook) startOf(stretch uint64) uint64 { return stretch << o.shift }

// noteEnd must be told of a record that may become garbage sooner than it would have.
func (ks *keyspace) noteEnd(at table.Position, ends command.Time) {
	until := ks.quietUntil(at)
	*until = min(*until, ends)
}

func (ks *keyspace) quietUntil(at table.Position) *command.Time {
	return &ks.outlook.quietUntil[ks.outlook.stretchOf(ks.table.CursorOf(at))]
}

// firstEnd is when the sweeper may first find something to reclaim from a value.
func (v *value) firstEnd() command.Time {
	if v.holds.root != 0 {
		return min(v.deadline(), v.holds.soonest)
	}
	return v.deadline()
}

// isQuiet reports whether the sweeper can leave a stretch out.
func (s *collector) isQuiet(stretch uint64) bool {
	return s.outlook.quietUntil[stretch] > s.clock && s.trustsOutlook()
}

func (s *collector) trustsOutlook() bool {
	return s.outlook.doubtedLaps <= 0 && !s.wastesNodes() && s.expiries.ending(s.clock) <= s.table.Records()/littleOfALap
}

// littleOfALap is a part of the store, as one in so many, that is small beside the garbage which a lap may leave.
const littleOfALap = 16 * shortestLap

// wastesNodes reports that moving the nodes of holds together would free enough to be worth a lap.
func (s *collector) wastesNodes() bool {
	return s.deadlines.scattered() && s.deadlines.bytes()-s.deadlines.nodes*nodeBytes > s.limits.records.MemoryBytes/littleOfALap
}

// skipQuiet passes over the quiet stretches at whose start the sweeper stands, for up to that part of a lap,
// rounded up to a stretch. It returns the part that it has skipped.
func (s *collector) skipQuiet(mostLaps float64) (laps float64) {
	o, stretches := &s.outlook, uint64(len(s.outlook.quietUntil))
	first, skipped := o.stretchOf(s.cursor), uint64(1)
	if s.cursor != o.startOf(first) || !s.isQuiet(first) {
		return 0
	}
	for most := uint64(mostLaps * float64(stretches)); skipped < most && o.quietUntil[(first+skipped)&(stretches-1)] > s.clock; {
		skipped++
	}
	s.cursor, laps = o.startOf((first+skipped)%stretches), float64(skipped)/float64(stretches)
	s.pace.advanced(laps)
	return laps
}

// moveOn follows a page from the cursor up to next, where what is left becomes garbage no sooner than ends.
// Each stretch that began in the page starts afresh. It returns the part of a lap by which it has moved the cursor.
func (s *collector) moveOn(next uint64, ends command.Time) (laps float64) {
	o, from, lap := &s.outlook, s.cursor, s.table.Cursors()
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
	s.cursor, o.doubtedLaps = next%lap, o.doubtedLaps-laps
	return laps
}
