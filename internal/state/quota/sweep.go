package quota

import "github.com/tallyhouse/tallyhouse/internal/state/collection"

// sweeper goes round the table and the sessions, and reclaims what ended by
// the agreed clock. Commands and checkpoints already treat that as absent, so
// nobody can tell how far it has come.
//
// Growth drives it, as allocation drives an incremental garbage collector (see
// sweepPace). A timer could not: a replay applies an hour's commands in seconds.
type sweeper struct {
	records collector
	// sessions is the pace of the other part, and sessionChunk where it goes on.
	sessions     sweepPace
	sessionChunk int

	// outrunAt is a size of the records that shows that the pace has failed.
	outrunAt Footprint
	// resting is the work, in records, that Sweep has done ahead.
	resting int
	// busy means that commands have run since the last Sweep.
	busy bool
}

// keepPace sweeps as far as the growth since the last call requires.
func (m *Machine) keepPace() {
	s := &m.sweeper
	s.busy = true
	s.records.keepUpWithExpiries()
	if m.pagesPut > 0 { // those that take the place of dropped ones show no growth
		s.records.sweepDropped(2 * m.pagesPut)
		m.pagesPut = 0
	}
	if grown := s.records.pace.charge(m.recordsFootprint(), m.roomInUse()); grown.MemoryBytes > 0 {
		s.records.sweepNodes(1 + int(grown.MemoryBytes/nodeBytes))
		s.records.sweepDropped(1 + int(grown.MemoryBytes/collection.PageBytes))
		m.sweepIfOutrun()
	}
	s.sessions.charge(m.sessions.Footprint, m.limits.sessions)
	m.sweepWhatIsOwed()
}

// sweepIfOutrun is for records that were brought back to life just as the sweeper passed, lap after
// lap. None can dodge a lap that is made at one moment. Ordinary garbage never gets this far.
func (m *Machine) sweepIfOutrun() {
	s := &m.sweeper
	if s.outrunAt == (Footprint{}) {
		s.outrunAt = m.config.mostRecords()
	}
	if !m.recordsFootprint().within(s.outrunAt) {
		m.SweepAll()
		// What is alive may be beyond a bound that was lowered, and must not cost a lap for each command.
		s.outrunAt = m.config.mostRecords().atLeast(m.recordsFootprint().plus(m.config.limits().records.over(shortestLap)))
	}
}

// roomInUse is the limit on records without the shares that tenants have not used, so that garbage does not fill the common room.
func (ks *keyspace) roomInUse() Footprint {
	if ks.ledger.tenants == nil || !ks.limits.hasRoomFor(&ks.ledger, ks.fixed) {
		return ks.limits.records
	}
	return ks.limits.records.minus(ks.ledger.unused)
}

func (m *Machine) sweepWhatIsOwed() {
	for m.sweeper.records.pace.owedLaps > 0 {
		m.sweeper.records.advance()
	}
	for m.sweeper.sessions.owedLaps > 0 {
		m.sweepSessions()
	}
}

// Sweep does one short step of reclaiming. Apply does all that the bounds need, so
// this is for time to spare: it frees room in a store that is idle, or so full that
// it refuses to grow. more says that there is enough garbage to be worth another step
// at once, or that the tenants' records are being counted anew. While commands keep
// coming, garbage is worth that only if its room is wanted.
func (m *Machine) Sweep() (more bool) {
	// On average a step sees about this much, which takes tens of microseconds.
	const stepRecords, stepSessions = 256, 64
	const restsAfterNothing = 8
	// A tenant's garbage lies all over the table, and may fill its share long before growth has
	// driven the sweeper round. Its growth cannot set the pace, or a small share would take the processor.
	haste, pressed := 1, m.ledger.isPressed()
	if pressed && !m.sweeper.records.allQuiet {
		haste = 8
	}
	s, visited, reclaimed := &m.sweeper, 0, 0
	// What is listed goes first. A page would find a few of those, and seem worth following with another.
	wantsRoom := pressed || m.Shedding() || m.isAboutToRefuse()
	expiring := (wantsRoom || !s.records.leavesExpiriesToCommands()) && s.records.deleteExpiredUpTo(stepRecords)
	// A page is several steps' work, and even an empty one has a segment of many chunks to read. So it
	// is followed by steps that rest, unless it has shown that there is much to reclaim.
	if s.resting -= haste * stepRecords; s.resting <= 0 && !expiring {
		reclaimed = s.records.sweepWhereDue(max(haste*stepRecords, longPageRecords))
		visited = s.records.visited
		if s.resting = max(visited, m.config.Chunks); reclaimed == 0 && s.busy && !wantsRoom {
			s.resting *= restsAfterNothing
		}
	}
	// The table is walked in hash order, so these records are a fair sample of it.
	rich := reclaimed*10 > visited || reclaimed > 0 && m.isNearlyFull() || m.Shedding()
	if rich {
		s.resting = 0
	}
	for work := 0; work < min(stepSessions, m.config.Chunks); {
		work += 1 + m.sweepSessions()
	}
	s.records.sweepNodes(stepRecords)
	s.records.sweepDropped(pagesInAStep)
	if m.recount != nil && m.recountSome() {
		return true
	}
	yields := s.busy && !pressed && !m.isNearlyFull() && !m.place.hurries()
	s.busy, s.records.leftToCommands = false, max(s.records.leftToCommands-1, 0)
	return !yields && (rich || expiring || m.deadlines.dropped != 0 || len(m.dropped) > 0)
}

// SweepAll reclaims everything that has ended, and takes about a second for 20 million records.
func (m *Machine) SweepAll() {
	m.outlook.doubt()
	m.sweeper.records.pace.owedLaps, m.sweeper.sessions.owedLaps = 1, 1
	m.sweepWhatIsOwed()
	m.sweeper.records.sweepNodes(int(m.deadlines.nodes))
	m.sweeper.records.sweepDropped(len(m.dropped) * collection.Slots)
}

func (ks *keyspace) isNearlyFull() bool { return ks.recordsFootprint().partOf(ks.roomInUse()) > 0.9 }

func (ks *keyspace) isAboutToRefuse() bool {
	return ks.recordsFootprint().partOf(ks.roomInUse()) > 1-1.0/shortestLap
}
