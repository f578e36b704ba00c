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
	// moment gives late batches their time (time.go).
	moment moment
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

// An extension's holders lie between these two flags, in one number.
const opensTerm, hasMoment = 1, 2 << MaxReplicas

func (e *extension) write(w *wire.Writer) {
	w.Uint(e.index)
	e.origin.write(w)
	flags := int(e.holders) << 1
	if e.moment != (moment{}) {
		flags |= hasMoment
	}
	if e.previous == e.origin {
		w.Int(flags)
	} else {
		w.Int(flags | opensTerm)
		e.previous.write(w)
	}
	if flags&hasMoment != 0 {
		w.Fixed(uint64(e.moment.time))
		w.Uint(uint64(e.moment.time - e.moment.lateBefore))
		w.Uint(uint64(e.moment.time - e.moment.closedBefore))
	}
	writeParts(w, e.parts)
}

func readExtension(r *wire.Reader) *extension {
	e := &extension{index: r.Uint(), origin: readBallot(r)}
	flags := r.Below(2 * hasMoment)
	e.previous, e.holders = e.origin, rejoin.Set(flags&^hasMoment>>1)
	if flags&opensTerm != 0 {
		e.previous = readBallot(r)
	}
	if flags&hasMoment != 0 {
		e.moment.time = int64(r.Fixed())
		e.moment.lateBefore = e.moment.time - int64(r.Uint())
		e.moment.closedBefore = e.moment.time - int64(r.Uint())
		r.Require(e.moment != moment{})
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
	for i := range parts {
		parts[i].write(w)
	}
}

func readParts(r *wire.Reader) []part {
	parts := make([]part, r.Count(4))
	for i := range parts {
		parts[i] = readPart(r)
		r.Require(i == 0 || parts[i-1].lane.compare(parts[i].lane) < 0)
	}
	return parts
}

func (p *part) write(w *wire.Writer) {
	p.lane.write(w)
	w.Uint(p.through)
	w.Int(len(p.picks))
	for _, f := range p.picks {
		w.Uint(f.position)
		f.commands.write(w)
	}
}

func readPart(r *wire.Reader) part {
	p := part{lane: readLaneID(r), through: r.Uint(), picks: make([]pick, r.Count(2))}
	for i := range p.picks {
		p.picks[i] = pick{r.Uint(), readBits(r)}
		r.Require(i == 0 || p.picks[i-1].position < p.picks[i].position)
	}
	return p
}
