package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// changedOutcomes follows an addition to a page.
func (all *sessions) changedOutcomes(a *addition) {
	if !SavesChanges {
		return
	}
	s, p := a.session, a.page
	p.unlisted += int32(len(a.log))
	p.seal()
	all.unlistedBytes += chunkBytes*int64(a.count) + int64(a.chunkBytes)
	mayBeLate := p.index < s.acked/pageNumbers // listSession does not look at latePages
	if unacknowledged := all.SnapshotBytes - all.freeableBytes; mayBeLate || unacknowledged > mostUnlistedBytes {
		all.listOutcomes(s, p, s.floor)
	}
}

// listOutcomes adds a page's new outcomes to the changes, unless the floor has passed them.
func (all *sessions) listOutcomes(s *session, p *page, floor uint64) {
	if p.verify(); p.unlisted == 0 {
		return
	}
	l := all.changes
	for o := range p.outcomesFrom(len(p.log) - int(p.unlisted)) {
		if all.unlistedBytes -= 2 + int64(o.chunkBytes()); o.number > floor {
			l.open = appendOutcomeEntry(l.begin(all.places.outcomeChunk(&s.id, o.number, o.fingerprint), int(o.chunkBytes())), &s.id, o.verified())
		}
	}
	p.unlisted = 0
	p.seal()
}

func (all *sessions) changedSession(s *session) {
	if !SavesChanges {
		return
	}
	if len(all.unlisted) >= mostUnlistedSessions {
		all.listSessions(all.listOutcomes)
	}
	if !s.changed {
		s.changed, all.unlisted, all.unlistedBytes = true, append(all.unlisted, s), all.unlistedBytes+2+sessionEntryBytes
		s.seal()
	}
}

// pageLister sees to it that a page's new outcomes beyond the floor get among the changes.
type pageLister func(s *session, p *page, floor uint64)

func (all *sessions) listSessions(listPage pageLister) {
	for _, s := range all.unlisted {
		all.listSession(s, listPage)
	}
	clear(all.unlisted)
	all.unlisted, all.unlistedBytes = all.unlisted[:0], 0
}

// listSession adds a session and its new outcomes to the changes.
func (all *sessions) listSession(s *session, listPage pageLister) {
	s.verify()
	s.changed = false
	s.seal()
	all.changes.open = all.appendSessionEntry(all.changes.begin(s.chunk, sessionEntryBytes), s)
	floor := s.floor
	if s.era != all.era {
		floor = s.acked
	}
	first, _ := s.search(floor + 1)
	for i := first; i < len(s.pages); i++ {
		listPage(s, &s.pages[i], floor)
	}
}

// appendSessionEntry always takes the longer form, which a Filter shortens.
func (all *sessions) appendSessionEntry(dst []byte, s *session) []byte {
	s.verify()
	var value [sessionValueBytes]byte
	le.PutUint64(value[0:], uint64(s.lastActive.Plus(all.horizon)))
	le.PutUint64(value[8:], s.acked)
	le.PutUint64(value[16:], s.floor)
	le.PutUint64(value[24:], s.era)
	return command.AppendBytes(appendName(dst, spaceSessions, s.id[:]), value[:])
}

// sweep removes the sessions of one chunk that have ended, and frees the replies that idle ones have acknowledged.
func (all *sessions) sweep(chunk int, clock command.Time) (visited int) {
	list := all.byChunk[chunk]
	for i, session := range slices.Backward(list) {
		if all.refreshSession(session); all.ended(session.lastActive, clock) {
			all.removeSession(chunk, i)
		}
	}
	return len(list)
}

// cut lists all that is unlisted, but only copies the pages of most outcomes. The rest of that work is left to copied, unless it is nil.
func (all *sessions) cut(outcomesKey keyed.Key) (copied deferred, mostBytes int64) {
	counted, c := all.changes.bytes()+all.unlistedBytes, &copiedOutcomes{hashKey: outcomesKey}
	all.listSessions(func(s *session, p *page, floor uint64) { all.copyOutcomes(c, s, p, floor) })
	if c.pages == nil {
		return nil, 0
	}
	return c, min(c.mostBytes, counted-all.changes.bytes())
}

// What is left for a cut takes under a millisecond.
const mostUnlistedSessions, mostUnlistedBytes = 1024, 2 << 20
