package paxos

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// extension is one step by which classic ballots grow the history. It names
// commands and holds none. It orders them so: the picks of every lane, which may have been
// chosen fast; then what remains of every lane's batches, through a position; then their barriers.
type extension struct {
	index uint64
	// origin is the ballot that built it, and previous is the origin of the
	// extension before. One ballot builds one history, so two extensions with
	// the same index and origin end the same whole history.
	origin, previous ballot
	parts            []part // in lane order
	// holders are the replicas whose disks had reached an earlier extension of this origin (terms.go).
	holders rejoin.Set
}

// part is an extension's share of one lane.
type part struct {
	lane    LaneID
	through uint64
	picks   []pick // in position order
}

// pick names single commands of a batch.
type pick struct {
	position uint64
	commands Bits
}

// last returns the highest position that the part names.
func (p *part) last() uint64 {
	if len(p.picks) == 0 {
		return p.through
	}
	return max(p.through, p.picks[len(p.picks)-1].position)
}

// noteJoins raises joined to the incarnations that have joined by the end of
// the extension. A lane's first batch is its Join, so naming it is enough.
func (e *extension) noteJoins(joined *rejoin.Incarnations) {
	for _, p := range e.parts {
		if p.through > 0 {
			joined[p.lane.Replica] = max(joined[p.lane.Replica], p.lane.Incarnation)
		}
	}
}

// opensTerm is the lowest bit of a number whose others are an extension's holders.
const opensTerm = 1

func (e *extension) write(w *wire.Writer) {
	w.Uint(e.index)
	e.origin.write(w)
	if e.previous == e.origin {
		w.Int(int(e.holders) << 1)
	} else {
		w.Int(int(e.holders)<<1 | opensTerm)
		e.previous.write(w)
	}
	writeParts(w, e.parts)
}

func readExtension(r *wire.Reader) *extension {
	e := &extension{index: r.Uint(), origin: readBallot(r)}
	flags := r.Below(2 << MaxReplicas)
	e.previous, e.holders = e.origin, rejoin.Set(flags>>1)
	if flags&opensTerm != 0 {
		e.previous = readBallot(r)
	}
	e.parts = readParts(r)
	return e
}

func writeExtensions(w *wire.Writer, run []*extension) {
	w.Int(len(run))
	for _, e := range run {
		e.write(w)
	}
}

func readExtensions(r *wire.Reader) []*extension {
	run := make([]*extension, r.Count(6))
	for i := range run {
		run[i] = readExtension(r)
		r.Require(run[i].index == run[0].index+uint64(i))
	}
	return run
}

func writeParts(w *wire.Writer, parts []part) {
	w.Int(len(parts))
	for _, p := range parts {
		p.lane.write(w)
		w.Uint(p.through)
		w.Int(len(p.picks))
		for _, f := range p.picks {
			w.Uint(f.position)
			f.commands.write(w)
		}
	}
}

func readParts(r *wire.Reader) []part {
	parts := make([]part, r.Count(4))
	for i := range parts {
		p := part{lane: readLaneID(r), through: r.Uint(), picks: make([]pick, r.Count(2))}
		for j := range p.picks {
			p.picks[j] = pick{r.Uint(), readBits(r)}
			r.Require(j == 0 || p.picks[j-1].position < p.picks[j].position)
		}
		r.Require(i == 0 || parts[i-1].lane.compare(p.lane) < 0)
		parts[i] = p
	}
	return parts
}
