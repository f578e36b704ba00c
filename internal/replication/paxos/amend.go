package paxos

import "github.com/tallyhouse/tallyhouse/internal/base/wire"

// An amendment is a barrier that replaces Identity.Ownership. It counts only in the era in which it was proposed, and only
// as the one barrier of its extension. So it replaces just what its proposer saw, under the same members. Like a Stop, it is void if it is late.

// ProposeAmendment is ProposeBarrier for such a one. It needs format 8.
func (p *proposer) ProposeAmendment(ownership string, stamp int64) (position uint64) {
	return p.proposeBarrier(Batch{Kind: Routine, Stamp: stamp, amendment: ownership, era: p.base.eraStart, inEra: true})
}

// amend takes all the barriers of an extension.
func (b *base) amend(barriers []*Batch, at moment) {
	if only := barriers[0]; len(barriers) == 1 && only.amendment != "" && b.isOnTime(only, at) {
		b.identity.Ownership = only.amendment
	}
}

func (b *Batch) writeAmendment(w *wire.Writer) {
	if b.amendment != "" {
		w.Bytes([]byte(b.amendment))
	}
}

func (b *Batch) readAmendment(r *wire.Reader) {
	if b.Kind == Routine && len(r.Rest()) > 0 {
		b.amendment = string(r.Bytes())
	}
}
