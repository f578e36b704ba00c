package quota

import "github.com/tallyhouse/tallyhouse/internal/table"

// sweeper goes round the table and the sessions, and reclaims what ended by
// the agreed clock. Commands and checkpoints already treat that as absent, so
// nobody can tell how far it has come.
type sweeper struct {
	position table.Position
	// found is what the last walk saw to reclaim: each a space, then a name.
	found   reader
	visited int
	garbage int
	hurry   bool

	sessionChunk, sessionIndex int
}

// The work of one step.
const (
	sweepRecords  = 256
	sweepSegments = 16
	sweepReclaims = 64
	sweepSessions = 64 // sessions and empty chunks
)

// Sweep does one bounded step of reclaiming. more says that there is enough
// garbage to be worth another step at once.
func (m *Machine) Sweep() (more bool) {
	s := &m.sweeper
	if s.found.done() {
		m.sweepSessions()
		m.findGarbage()
	}
	for i := 0; i < sweepReclaims && !s.found.done(); i++ {
		m.reclaim(table.Space(s.found.byte()), s.found.bytes())
	}
	m.deadlines.reclaimNodes(sweepRecords)
	return s.hurry || !s.found.done() || m.deadlines.dropped != 0
}

// findGarbage walks in hash order, so that what it sees is a fair sample of the whole.
func (m *Machine) findGarbage() {
	s := &m.sweeper
	s.found, s.visited, s.garbage = reader{data: s.found.data[:0]}, 0, 0
	for range sweepSegments {
		if s.position = m.table.Walk(s.position, m.noteGarbage); s.position == 0 || s.visited >= sweepRecords {
			break
		}
	}
	s.hurry = s.garbage*10 > s.visited || s.garbage > 0 && m.Fullness() > 0.9
}

func (m *Machine) noteGarbage(space table.Space, name, b []byte) {
	s := &m.sweeper
	if s.visited++; m.isGarbage(space, name, b) {
		s.garbage++
		s.found.data = appendBytes(append(s.found.data, byte(space)), name)
	}
}

// isGarbage reports whether there is anything to reclaim from a record.
func (m *Machine) isGarbage(space table.Space, name, b []byte) bool {
	switch {
	case space == spaceHolds:
		owner := m.owner(name)
		return !owner.owns(decodeHold(b), m.clock)
	case space == spaceOnce:
		return decodeRemembered(b).deadline <= m.clock
	case isPlainCounter(b):
		return false
	}
	var v value
	v.decode(b)
	return v.deadline() <= m.clock || m.deadlines.earliest(v.holds.root) <= m.clock
}

// reclaim looks again, because commands may have run since the record was found.
func (m *Machine) reclaim(space table.Space, name []byte) {
	key := &m.partKey
	m.table.Hash(key, space, name)
	if b := m.table.Get(key); b == nil || !m.isGarbage(space, name, b) {
		return
	}
	if space != spaceKeys {
		m.table.Delete(key)
		return
	}
	var c cell
	if m.open(&c, key); c.holds.root != 0 {
		m.lapseHolds(&c, m.clock)
	}
	m.put(&c)
}

func (m *Machine) sweepSessions() {
	s, all := &m.sweeper, &m.sessions
	for range min(sweepSessions, len(all.byID)+len(all.byChunk)) {
		list := all.byChunk[s.sessionChunk]
		if s.sessionIndex >= len(list) {
			s.sessionChunk, s.sessionIndex = (s.sessionChunk+1)%len(all.byChunk), 0
			continue
		}
		session := list[s.sessionIndex]
		if m.refreshSession(session); all.ended(session.lastActive, m.clock) {
			all.removeSession(s.sessionChunk, s.sessionIndex)
		} else {
			s.sessionIndex++
		}
	}
}
