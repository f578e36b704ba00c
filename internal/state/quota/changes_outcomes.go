package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// copiedOutcomes are those that a cut has found unacknowledged. The longer commands are waiting, the more
// there are. So a cut only copies their pages, and whoever reads the Changes makes entries of them.
type copiedOutcomes struct {
	hashKey keyed.Key // see outcomeChunk
	pages   []copiedPage
	// room is for more logs, and mostBytes bounds the changes that they will make.
	room      []byte
	mostBytes int64
}

type copiedPage struct {
	page
	session command.SessionID
	floor   uint64
	// ownerCheck is of those two, and of the hashKey.
	ownerCheck uint64
}

// mostCopiedLogBytes keeps long replies, which may have been listed already, from being copied.
const mostCopiedLogBytes = 4 * pageLogBytes

func (c *copiedOutcomes) checkOfOwner(p *copiedPage) uint64 {
	var space [sessionIDBytes + 8]byte
	return c.hashKey.Sum(le.AppendUint64(append(space[:0], p.session[:]...), p.floor))
}

// copyOutcomes takes the place of listOutcomes.
func (all *sessions) copyOutcomes(to *copiedOutcomes, s *session, p *page, floor uint64) {
	if p.verify(); p.unlisted == 0 || len(p.log) > mostCopiedLogBytes {
		all.listOutcomes(s, p, floor)
		return
	}
	if len(to.room) < len(p.log) {
		to.room = make([]byte, max(len(p.log), all.changes.blockBytes))
	}
	copied := copiedPage{page: *p, session: s.id, floor: floor}
	copied.log, to.room = to.room[:copy(to.room, p.log)], to.room[len(p.log):]
	copied.ownerCheck = to.checkOfOwner(&copied)
	to.pages, to.mostBytes = append(to.pages, copied), to.mostBytes+int64(p.count)*(chunkBytes+outcomeEntryBytes)+int64(p.unlisted)
	p.unlisted = 0
	p.seal()
}

// listIn implements deferred.
func (all *copiedOutcomes) listIn(l *changeLog, savedChunks int) (intact bool) {
	damage := table.Catch(func() {
		for i := range all.pages {
			p := &all.pages[i]
			if p.verify(); p.ownerCheck != all.checkOfOwner(p) {
				panic(damagedOutcomes)
			}
			for o := range p.outcomesFrom(len(p.log) - int(p.unlisted)) {
				if o.number > p.floor {
					chunk := outcomeChunk(all.hashKey, savedChunks/2, &p.session, o.number, o.fingerprint)
					l.open = appendOutcomeEntry(l.begin(chunk, int(o.chunkBytes())), &p.session, o.verified())
				}
			}
		}
	})
	return damage == nil
}
