package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// sweeper goes round the table and the sessions, and reclaims what ended by
// the agreed clock. Commands and checkpoints already treat that as absent, so
// nobody can tell how far it has come.
//
// Growth drives it, as allocation drives an incremental garbage collector (see
// sweepPace). A timer could not: a replay applies an hour's commands in seconds.
type sweeper struct {
	// Where it goes on, in the table and in the sessions.
	cursor       uint64
	sessionChunk int

	records, sessions sweepPace
	// outrunAt is a size of the records that shows that the pace has failed.
	outrunAt Footprint
	// resting is the work, in records, that Sweep has done ahead.
	resting int

	// Of the page in hand: how many records it has, and which are garbage,
	// each as a space and then a name.
	visited int
	garbage []byte
	// holds have not lapsed, but their keys may have dropped them. Those are looked up
	// together, so that the cache misses overlap.
	holds  []sweptHold
	owners [table.PrefetchKeys]table.Key
}

// sweptHold points into the table.
type sweptHold struct {
	name []byte
	hold
}

// keepPace sweeps as far as the growth since the last call requires.
func (m *Machine) keepPace() {
	s := &m.sweeper
	if grown := s.records.charge(m.recordsFootprint(), m.roomInUse()); grown.MemoryBytes > 0 {
		m.sweepNodes(1 + int(grown.MemoryBytes/nodeBytes))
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
	for m.sweeper.records.owedLaps > 0 {
		m.sweepPage()
	}
	for m.sweeper.sessions.owedLaps > 0 {
		m.sweepSessions()
	}
}

// Sweep does one short step of reclaiming. Apply does all that the bounds need, so
// this is for time to spare: it frees room in a store that is idle, or so full that
// it refuses to grow. more says that there is enough garbage to be worth another step
// at once, or that the tenants' records are being counted anew.
func (m *Machine) Sweep() (more bool) {
	// On average a step sees about this much, which takes tens of microseconds.
	const stepRecords, stepSessions = 256, 64
	// A tenant's garbage lies all over the table, and may fill its share long before growth has
	// driven the sweeper round. Its growth cannot set the pace, or a small share would take the processor.
	haste := 1
	if m.ledger.isPressed() {
		haste = 8
	}
	s, visited, reclaimed := &m.sweeper, 0, 0
	// A page is several steps' work, and even an empty one has a segment of many chunks to read. So it
	// is followed by steps that rest, unless it has shown that there is much to reclaim.
	if s.resting -= haste * stepRecords; s.resting <= 0 {
		reclaimed = m.sweepPage()
		visited = s.visited
		s.resting = max(visited, 2*m.config.Chunks)
	}
	// The table is walked in hash order, so these records are a fair sample of it.
	rich := reclaimed*10 > visited || reclaimed > 0 && m.recordsFootprint().partOf(m.roomInUse()) > 0.9
	if rich {
		s.resting = 0
	}
	for work := 0; work < min(stepSessions, m.config.Chunks); {
		work += 1 + m.sweepSessions()
	}
	m.sweepNodes(stepRecords)
	if m.recount != nil && m.recountSome() {
		return true
	}
	return rich || m.deadlines.dropped != 0
}

// SweepAll reclaims everything that has ended, and takes about a second for 20 million records.
func (m *Machine) SweepAll() {
	m.sweeper.records.owedLaps, m.sweeper.sessions.owedLaps = 1, 1
	m.sweepWhatIsOwed()
	m.sweepNodes(int(m.deadlines.nodes))
}

// sweepPage sweeps the next two thousand records or so.
func (m *Machine) sweepPage() (reclaimed int) {
	s, before := &m.sweeper, m.recordsFootprint()
	s.visited, s.garbage = 0, s.garbage[:0]
	var laps float64
	s.cursor, laps = m.table.Sweep(s.cursor, m.noteGarbage)
	m.visitHolds()
	for found := command.NewReader(s.garbage); !found.Done(); reclaimed++ {
		m.reclaim(table.Space(found.Byte()), found.Bytes())
	}
	s.records.advanced(laps)
	s.records.reclaimed(before.minus(m.recordsFootprint()))
	return reclaimed
}

func (m *Machine) noteGarbage(space table.Space, name, b []byte) {
	s := &m.sweeper
	if s.visited++; m.isGarbage(space, b) {
		s.add(space, name)
	} else if space == spaceHolds && !decodeHold(b).isTombstone() {
		s.holds = append(s.holds, sweptHold{name, decodeHold(b)})
	}
}

// visitHolds notes those that were dropped, and moves the nodes of the others together.
func (m *Machine) visitHolds() {
	s := &m.sweeper
	for holds := range slices.Chunk(s.holds, len(s.owners)) {
		for i, h := range holds {
			key, _ := splitHoldName(h.name)
			m.table.Hash(&s.owners[i], spaceKeys, key)
		}
		m.table.Prefetch(s.owners[:len(holds)])
		for i, h := range holds {
			var owner value
			if owner.decode(m.table.Get(&s.owners[i])); !owner.owns(h.hold, m.clock) {
				s.add(spaceHolds, h.name)
			} else if m.deadlines.scattered() {
				owner.holds.root = m.deadlines.gather(owner.holds.root, h.deadline)
				m.putValue(&s.owners[i], &owner) // of the same size, so no record moves
			}
		}
	}
	s.holds = s.holds[:0]
}

func (s *sweeper) add(space table.Space, name []byte) {
	s.garbage = command.AppendBytes(append(s.garbage, byte(space)), name)
}

// isGarbage reports whether a record itself shows that there is anything to reclaim from it.
func (ks *keyspace) isGarbage(space table.Space, b []byte) bool {
	switch {
	case space == spaceHolds:
		return decodeHold(b).deadline <= ks.clock
	case space == spaceOnce:
		return !idKept(decodeRemembered(b).deadline, ks.clock)
	case isPlainCounter(b):
		return false
	}
	var v value
	v.decode(b)
	return v.deadline() <= ks.clock || ks.deadlines.earliest(v.holds.root) <= ks.clock
}

// reclaim deletes a record that has ended, or gives a counter its lapsed holds back.
func (m *Machine) reclaim(space table.Space, name []byte) {
	key := &m.partKey
	if m.table.Hash(key, space, name); space != spaceKeys {
		m.table.Delete(key)
		return
	}
	var c cell
	if m.open(&c, key); c.holds.root != 0 {
		m.lapseHolds(&c, m.clock)
	}
	m.put(&c)
}

// sweepNodes frees at most so many nodes of holds that have lapsed or were dropped.
func (m *Machine) sweepNodes(most int) {
	before := m.deadlines.bytes()
	m.deadlines.reclaimNodes(most)
	m.sweeper.records.reclaimed(Footprint{MemoryBytes: before - m.deadlines.bytes()})
}
