package replies

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// changedOutcomes follows an addition to a page.
func (all *Sessions) changedOutcomes(a *addition) {
	if !changes.Saved {
		return
	}
	s, p := a.session, a.page
	p.unlisted += int32(len(a.log))
	p.seal()
	all.UnlistedBytes += price.ChunkBytes*int64(a.count) + int64(a.chunkBytes)
	mayBeLate := p.Index < s.Acked/price.PageNumbers // listSession does not look at latePages
	if unacknowledged := all.SnapshotBytes - all.FreeableBytes; mayBeLate || unacknowledged > mostUnlistedBytes {
		all.listOutcomes(s, p, s.Floor)
	}
}

// listOutcomes adds a page's new outcomes to the changes, unless the floor has passed them.
func (all *Sessions) listOutcomes(s *Session, p *Page, floor uint64) {
	if p.verify(); p.unlisted == 0 {
		return
	}
	l := all.changes
	for o := range p.outcomesFrom(len(p.Log) - int(p.unlisted)) {
		if all.UnlistedBytes -= 2 + int64(o.chunkBytes()); o.Number > floor {
			l.Open = entry.AppendOutcomeEntry(l.Begin(all.places.OutcomeChunk(&s.ID, o.Number, o.Fingerprint), int(o.chunkBytes())), &s.ID, o.Verified())
		}
	}
	p.unlisted = 0
	p.seal()
}

func (all *Sessions) changedSession(s *Session) {
	if !changes.Saved {
		return
	}
	if len(all.unlisted) >= mostUnlistedSessions {
		all.listSessions(all.listOutcomes)
	}
	if !s.changed {
		s.changed, all.unlisted, all.UnlistedBytes = true, append(all.unlisted, s), all.UnlistedBytes+2+entry.SessionEntryBytes
		s.Seal()
	}
}

// pageLister sees to it that a page's new outcomes beyond the floor get among the changes.
type pageLister func(s *Session, p *Page, floor uint64)

func (all *Sessions) listSessions(listPage pageLister) {
	for _, s := range all.unlisted {
		all.listSession(s, listPage)
	}
	clear(all.unlisted)
	all.unlisted, all.UnlistedBytes = all.unlisted[:0], 0
}

// listSession adds a session and its new outcomes to the changes.
func (all *Sessions) listSession(s *Session, listPage pageLister) {
	s.verify()
	s.changed = false
	s.Seal()
	all.changes.Open = all.AppendSessionEntry(all.changes.Begin(s.Chunk, entry.SessionEntryBytes), s)
	floor := s.Floor
	if s.Era != all.Era {
		floor = s.Acked
	}
	first, _ := s.search(floor + 1)
	for i := first; i < len(s.Pages); i++ {
		listPage(s, &s.Pages[i], floor)
	}
}

// AppendSessionEntry always takes the longer form, which a Filter shortens.
func (all *Sessions) AppendSessionEntry(dst []byte, s *Session) []byte {
	s.verify()
	var value [entry.SessionValueBytes]byte
	record.Le.PutUint64(value[0:], uint64(s.LastActive.Plus(all.Horizon)))
	record.Le.PutUint64(value[8:], s.Acked)
	record.Le.PutUint64(value[16:], s.Floor)
	record.Le.PutUint64(value[24:], s.Era)
	return command.AppendBytes(entry.AppendName(dst, record.SpaceSessions, s.ID[:]), value[:])
}

// Sweep removes the sessions of one chunk that have ended, and frees the replies that idle ones have acknowledged.
func (all *Sessions) Sweep(chunk int, clock command.Time) (visited int) {
	all.EndSequence()
	list := all.ByChunk[chunk]
	for i, session := range slices.Backward(list) {
		if all.RefreshSession(session); all.Ended(session.LastActive, clock) {
			all.removeSession(chunk, i)
		}
	}
	return len(list)
}

// Cut lists all that is unlisted, but only copies the pages of most outcomes. The rest of that work is left to copied, unless it is nil.
func (all *Sessions) Cut(outcomesKey keyed.Key) (copied changes.Deferred, mostBytes int64) {
	counted, c := all.changes.Bytes()+all.UnlistedBytes, &CopiedOutcomes{HashKey: outcomesKey}
	all.listSessions(func(s *Session, p *Page, floor uint64) { all.copyOutcomes(c, s, p, floor) })
	if c.Pages == nil {
		return nil, 0
	}
	return c, min(c.mostBytes, counted-all.changes.Bytes())
}

// What is left for a cut takes under a millisecond.
const mostUnlistedSessions, mostUnlistedBytes = 1024, 2 << 20
