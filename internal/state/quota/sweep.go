package quota

import "github.com/tallyhouse/tallyhouse/internal/state/collection"

// sweeper goes round the table and the sessions, and reclaims what ended by
// the agreed clock. Commands and checkpoints already treat that as absent, so
// nobody can tell how far it has come.
//
// Growth drives it, as allocation drives an incremental garbage collector (see
// sweepPace). A timer could not: a replay applies an hour's commands in seconds.
type sweeper struct {
	*keyspace
	sessions *sessions
	records  collector
	// sessionsPace is that of the other part, and nextSessions the chunk at which it goes on.
	sessionsPace sweepPace
	nextSessions int

	// outrunAt is a size of the records that shows that the pace has failed.
	outrunAt Footprint
	// resting is the work, in records, that Sweep has done ahead.
	resting int
	// busy means that commands have run since the last Sweep.
	busy bool
}

// keepPace sweeps as far as the growth since the last call requires.
func (s *sweeper) keepPace() {
	s.busy = true
	s.records.keepUpWithExpiries()
	if s.pagesPut > 0 { // those that take the place of dropped ones show no growth
		s.records.sweepDropped(2 * s.pagesPut)
		s.pagesPut = 0
	}
	if grown := s.records.pace.charge(s.recordsFootprint(), s.roomInUse()); grown.MemoryBytes > 0 {
		s.records.sweepNodes(1 + int(grown.MemoryBytes/nodeBytes))
		s.records.sweepDropped(1 + int(grown.MemoryBytes/collection.PageBytes))
		s.sweepIfOutrun()
	}
	s.sessionsPace.charge(s.sessions.Footprint, s.limits.sessions)
	s.sweepWhatIsOwed()
}

// sweepIfOutrun is for records that were brought back to life just as the sweeper passed, lap after
// lap. None can dodge a lap that is made at one moment. Ordinary garbage never gets this far.
func (s *sweeper) sweepIfOutrun() {
	if s.outrunAt == (Footprint{}) {
		s.outrunAt = s.config.mostRecords()
	}
	if !s.recordsFootprint().within(s.outrunAt) {
		s.SweepAll()
		// What is alive may be beyond a bound that was lowered, and must not cost a lap for each command.
		s.outrunAt = s.config.mostRecords().atLeast(s.recordsFootprint().plus(s.config.limits().records.over(shortestLap)))
	}
}

// roomInUse is the limit on records without the shares that tenants have not used, so that garbage does not fill the common room.
func (ks *sweeper) roomInUse() Footprint {
	if ks.ledger.tenants == nil || !ks.limits.hasRoomFor(&ks.ledger, ks.fixed) {
		return ks.limits.records
	}
	return ks.limits.records.minus(ks.ledger.unused)
}

func (s *sweeper) sweepWhatIsOwed() {
	for s.records.pace.owedLaps > 0 {
		s.records.advance()
	}
	for s.sessionsPace.owedLaps > 0 {
		s.sweepSessions()
	}
}

// Sweep does one short step of reclaiming. Apply does all that the bounds need, so
// this is for time to spare: it frees room in a store that is idle, or so full that
// it refuses to grow. more says that there is enough garbage to be worth another step
// at once, or that the tenants' records are being counted anew. While commands keep
// coming, garbage is worth that only if its room is wanted.
func (s *sweeper) Sweep() (more bool) {
	// On average a step sees about this much, which takes tens of microseconds.
	const stepRecords, stepSessions = 256, 64
	const restsAfterNothing = 8
	// A tenant's garbage lies all over the table, and may fill its share long before growth has
	// driven the sweeper round. Its growth cannot set the pace, or a small share would take the processor.
	haste, pressed := 1, s.ledger.isPressed()
	if pressed && !s.records.allQuiet {
		haste = 8
	}
	visited, reclaimed := 0, 0
	// What is listed goes first. A page would find a few of those, and seem worth following with another.
	wantsRoom := pressed || s.place.sheds() || s.isAboutToRefuse()
	expiring := (wantsRoom || !s.records.leavesExpiriesToCommands()) && s.records.deleteExpiredUpTo(stepRecords)
	// A page is several steps' work, and even an empty one has a segment of many chunks to read. So it
	// is followed by steps that rest, unless it has shown that there is much to reclaim.
	if s.resting -= haste * stepRecords; s.resting <= 0 && !expiring {
		reclaimed = s.records.sweepWhereDue(max(haste*stepRecords, longPageRecords))
		visited = s.records.visited
		if s.resting = max(visited, s.config.Chunks); reclaimed == 0 && s.busy && !wantsRoom {
			s.resting *= restsAfterNothing
		}
	}
	// The table is walked in hash order, so these records are a fair sample of it.
	rich := reclaimed*10 > visited || reclaimed > 0 && s.isNearlyFull() || s.place.sheds()
	if rich {
		s.resting = 0
	}
	for work := 0; work < min(stepSessions, s.config.Chunks); {
		work += 1 + s.sweepSessions()
	}
	s.records.sweepNodes(stepRecords)
	s.records.sweepDropped(pagesInAStep)
	if s.recount != nil && s.recountSome() {
		return true
	}
	yields := s.busy && !pressed && !s.isNearlyFull() && !s.place.hurries()
	s.busy, s.records.leftToCommands = false, max(s.records.leftToCommands-1, 0)
	return !yields && (rich || expiring || s.deadlines.dropped != 0 || len(s.dropped) > 0)
}

// SweepAll reclaims everything that has ended, and takes about a second for 20 million records.
func (s *sweeper) SweepAll() {
	s.outlook.doubt()
	s.records.pace.owedLaps, s.sessionsPace.owedLaps = 1, 1
	s.sweepWhatIsOwed()
	s.records.sweepNodes(int(s.deadlines.nodes))
	s.records.sweepDropped(len(s.dropped) * collection.Slots)
}

func (ks *sweeper) isNearlyFull() bool { return ks.recordsFootprint().partOf(ks.roomInUse()) > 0.9 }

func (ks *sweeper) isAboutToRefuse() bool {
	return ks.recordsFootprint().partOf(ks.roomInUse()) > 1-1.0/shortestLap
}

// sweepSessions sweeps those of the next chunk.
func (s *sweeper) sweepSessions() (visited int) {
	before := s.sessions.Footprint
	visited = s.sessions.sweep(s.nextSessions, s.clock)
	s.nextSessions = (s.nextSessions + 1) % s.config.Chunks
	s.sessionsPace.advanced(1 / float64(s.config.Chunks))
	s.sessionsPace.reclaimed(before.minus(s.sessions.Footprint))
	return visited
}

// newSweeper is for an empty store.
func newSweeper(ks *keyspace, all *sessions) *sweeper {
	return &sweeper{keyspace: ks, sessions: all, records: collector{keyspace: ks, pace: sweepPace{paid: ks.fixed}}}
}

// waive lets some growth of the records go without sweeping.
func (s *sweeper) waive(growth Footprint) { s.records.pace.waive(growth) }
