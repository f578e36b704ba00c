package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// changedOutcomes follows an addition to a page.
func (m *Machine) changedOutcomes(a *addition) {
	if !SavesChanges {
		return
	}
	s, p := a.session, a.page
	p.unlisted += int32(len(a.log))
	p.seal()
	m.changes.sessionBytes += chunkBytes*int64(a.count) + int64(a.chunkBytes)
	mayBeLate := p.index < s.acked/pageNumbers // listSession does not look at latePages
	if unacknowledged := m.sessions.SnapshotBytes - m.sessions.freeableBytes; mayBeLate || unacknowledged > mostUnlistedBytes {
		m.listOutcomes(s, p, s.floor)
	}
}

// listOutcomes adds a page's new outcomes to the changes, unless the floor has passed them.
func (m *Machine) listOutcomes(s *session, p *page, floor uint64) {
	if p.verify(); p.unlisted == 0 {
		return
	}
	l := &m.changes
	for o := range p.outcomesFrom(len(p.log) - int(p.unlisted)) {
		if l.sessionBytes -= 2 + int64(o.chunkBytes()); o.number > floor {
			l.open = appendOutcomeEntry(l.begin(m.outcomeChunk(&s.id, o.number, o.fingerprint), int(o.chunkBytes())), &s.id, o.verified())
		}
	}
	p.unlisted = 0
	p.seal()
}

func (m *Machine) changedSession(s *session) {
	if !SavesChanges {
		return
	}
	l := &m.changes
	if len(l.sessions) >= mostUnlistedSessions {
		m.listSessions(m.listOutcomes)
	}
	if !s.changed {
		s.changed, l.sessions, l.sessionBytes = true, append(l.sessions, s), l.sessionBytes+2+sessionEntryBytes
		s.seal()
	}
}

// pageLister sees to it that a page's new outcomes beyond the floor get among the changes.
type pageLister func(s *session, p *page, floor uint64)

func (m *Machine) listSessions(listPage pageLister) {
	l := &m.changes
	for _, s := range l.sessions {
		m.listSession(s, listPage)
	}
	clear(l.sessions)
	l.sessions, l.sessionBytes = l.sessions[:0], 0
}

// listSession adds a session and its new outcomes to the changes.
func (m *Machine) listSession(s *session, listPage pageLister) {
	s.verify()
	s.changed = false
	s.seal()
	m.changes.open = m.appendSessionEntry(m.changes.begin(s.chunk, sessionEntryBytes), s)
	floor := s.floor
	if s.era != m.sessions.era {
		floor = s.acked
	}
	first, _ := s.search(floor + 1)
	for i := first; i < len(s.pages); i++ {
		listPage(s, &s.pages[i], floor)
	}
}

// appendSessionEntry always takes the longer form, which a Filter shortens.
func (m *Machine) appendSessionEntry(dst []byte, s *session) []byte {
	s.verify()
	var value [sessionValueBytes]byte
	le.PutUint64(value[0:], uint64(s.lastActive.Plus(m.sessions.horizon)))
	le.PutUint64(value[8:], s.acked)
	le.PutUint64(value[16:], s.floor)
	le.PutUint64(value[24:], s.era)
	return command.AppendBytes(appendName(dst, spaceSessions, s.id[:]), value[:])
}

// sweepSessions sweeps the sessions of the next chunk. It removes those that have
// ended, and frees the replies that idle ones have acknowledged.
func (m *Machine) sweepSessions() (visited int) {
	s, all := &m.sweeper, &m.sessions
	before, list := all.Footprint, all.byChunk[s.sessionChunk]
	for i, session := range slices.Backward(list) {
		if m.refreshSession(session); all.ended(session.lastActive, m.clock) {
			all.removeSession(s.sessionChunk, i)
		}
	}
	s.sessionChunk = (s.sessionChunk + 1) % m.config.Chunks
	s.sessions.advanced(1 / float64(m.config.Chunks))
	s.sessions.reclaimed(before.minus(all.Footprint))
	return len(list)
}
