package paxos

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// An extension is named by its index and the ballot that built it, and that name stands for the
// whole history before it. So two replicas hold one history if they agree on who built the last
// extension of the shorter base. A base remembers that for its latest terms, and so does a snapshot.

// MaxTerms is how many it remembers. They are in every cover, and those count towards the disk's bound.
const MaxTerms = 16

// term is a run of extensions that one ballot built. It lasts until the next begins.
type term struct {
	first uint64
	mark  uint32
}

// terms is oldest first. It is shared, and so never changed in place.
type terms []term

// mark is a short hash of the ballot. A collision only lets a fork pass.
func (b ballot) mark() uint32 {
	var w wire.Writer
	b.write(&w)
	return checksum(w) >> 4
}

// begin adds the term that an extension opens.
func (ts terms) begin(e *extension) terms {
	kept := ts[max(0, len(ts)-MaxTerms+1):]
	return append(slices.Clip(kept), term{e.index, e.origin.mark()})
}

// from returns the term that holds an index, and all later ones.
func (ts terms) from(index uint64) terms {
	for len(ts) > 1 && ts[1].first <= index {
		ts = ts[1:]
	}
	return ts
}

// markAt says who built an extension, unless that was before the oldest term.
func (ts terms) markAt(index uint64) (mark uint32, known bool) {
	if ts = ts.from(index); len(ts) == 0 || ts[0].first > index {
		return 0, false
	}
	return ts[0].mark, true
}

func (ts terms) write(w *wire.Writer) {
	w.Int(len(ts))
	var last uint64
	for _, t := range ts {
		w.Uint(t.first - last)
		w.Uint(uint64(t.mark))
		last = t.first
	}
}

func readTerms(r *wire.Reader) (ts terms) {
	var first uint64
	for range r.Below(MaxTerms + 1) {
		first += r.Uint()
		ts = append(ts, term{first, uint32(r.Uint())})
	}
	return ts
}
