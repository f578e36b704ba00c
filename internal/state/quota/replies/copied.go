package replies

import (
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// CopiedOutcomes are those that a cut has found unacknowledged. The longer commands are waiting, the more
// there are. So a cut only copies their pages, and whoever reads the Changes makes entries of them.
type CopiedOutcomes struct {
	HashKey keyed.Key // see OutcomeChunk
	Pages   []copiedPage
	// room is for more logs, and mostBytes bounds the changes that they will make.
	room      []byte
	mostBytes int64
}

type copiedPage struct {
	Page
	Session command.SessionID
	Floor   uint64
	// ownerCheck is of those two, and of the HashKey.
	ownerCheck uint64
}

// mostCopiedLogBytes keeps long replies, which may have been listed already, from being copied.
const mostCopiedLogBytes = 4 * price.PageLogBytes

func (c *CopiedOutcomes) checkOfOwner(p *copiedPage) uint64 {
	var space [entry.SessionIDBytes + 8]byte
	return c.HashKey.Sum(record.Le.AppendUint64(append(space[:0], p.Session[:]...), p.Floor))
}

// copyOutcomes takes the place of listOutcomes.
func (all *Sessions) copyOutcomes(to *CopiedOutcomes, s *Session, p *Page, floor uint64) {
	if p.verify(); p.unlisted == 0 || len(p.Log) > mostCopiedLogBytes {
		all.listOutcomes(s, p, floor)
		return
	}
	if len(to.room) < len(p.Log) {
		to.room = make([]byte, max(len(p.Log), all.changes.BlockBytes))
	}
	copied := copiedPage{Page: *p, Session: s.ID, Floor: floor}
	copied.Log, to.room = to.room[:copy(to.room, p.Log)], to.room[len(p.Log):]
	copied.ownerCheck = to.checkOfOwner(&copied)
	to.Pages, to.mostBytes = append(to.Pages, copied), to.mostBytes+int64(p.Count)*(price.ChunkBytes+entry.OutcomeEntryBytes)+int64(p.unlisted)
	p.unlisted = 0
	p.seal()
}

// ListIn implements deferred.
func (all *CopiedOutcomes) ListIn(l *changes.Log, savedChunks int) (intact bool) {
	damage := table.Catch(func() {
		for i := range all.Pages {
			p := &all.Pages[i]
			if p.verify(); p.ownerCheck != all.checkOfOwner(p) {
				panic(damagedOutcomes)
			}
			for o := range p.outcomesFrom(len(p.Log) - int(p.unlisted)) {
				if o.Number > p.Floor {
					chunk := entry.OutcomeChunk(all.HashKey, savedChunks/2, &p.Session, o.Number, o.Fingerprint)
					l.Open = entry.AppendOutcomeEntry(l.Begin(chunk, int(o.chunkBytes())), &p.Session, o.Verified())
				}
			}
		}
	})
	return damage == nil
}
