package paxos

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// An extension is named by its index and the ballot that built it, and that name stands for the
// whole history before it. So two replicas hold one history if they agree on who built the last
// extension of the shorter base.
//
// A base cannot remember that for all its terms, since they are in every cover, and those count towards
// the disk's bound. It keeps the latest. For each replica it also keeps the last term that is known to
// have reached that one's disk, and the next. That is where a replica's base ends, however long it is away.
//
// It cannot do that for followers, of which there may be any number. So it also keeps the last few terms in which
// the cluster started from its disks. That is where a history parts from what old disks have forgotten.

const (
	// RecentTerms is how many of the latest terms a base is sure to remember, unless Config says fewer.
	RecentTerms = 256
	// maxTerms is where it forgets. That leaves room for two terms for each replica, the cold starts, and the forgotten stretch after each.
	maxTerms = RecentTerms + RecentTerms/4

	// keptColdStarts is how many of the latest cold starts a base remembers, however old they are.
	keptColdStarts = 8

	markBits = 28
	// coldStartBit is above the holders, in a term's encoding.
	coldStartBit = 1 << (markBits + MaxReplicas)
	// forgotten is the mark of a stretch of terms that are no longer remembered.
	forgotten = 0
)

func (c *Config) recentTerms() int { return cmp.Or(c.RecentTerms, RecentTerms) }

// term is a run of extensions that one ballot built. It lasts until the next begins.
type term struct {
	first uint64
	mark  uint32
	// holders are the replicas whose disks are known to have reached this term, and no later one.
	holders rejoin.Set
	// coldStart means that its coordinator had yet to join, and so voted from its disk, or that most replicas joined in it. Only format 9 notes that.
	coldStart bool
}

// terms is oldest first. It is shared, and so never changed in place.
type terms []term

// mark is a short hash of the ballot. A collision only lets a fork pass.
func (b ballot) mark() uint32 {
	var w wire.Writer
	b.write(&w)
	return max(checksum(w)>>(32-markBits), forgotten+1)
}

// begin adds the term that an extension opens. It forgets seldom, and many at once: see writeNewestFirst.
func (ts terms) begin(e *extension, before *base, recent int) terms {
	if before.format < format.Eight {
		ts = ts.forget(recentTermsOfFormat7)
	} else if len(ts) >= recent+recent/4 {
		ts = ts.forget(recent)
	}
	by := e.origin.owner
	coldStart := before.format >= format.Nine && by.Incarnation > before.joined[by.Replica]
	return append(slices.Clip(ts), term{first: e.index, mark: e.origin.mark(), coldStart: coldStart})
}

// forget keeps the terms that say where each replica is, the last cold starts, and the recent ones but for one that is about to begin.
func (ts terms) forget(recent int) (kept terms) {
	coldFrom := ts.lastColdStarts(keptColdStarts)
	for i, t := range ts {
		switch {
		case i > len(ts)-recent || t.holders != 0 || i > 0 && ts[i-1].holders != 0 || t.coldStart && i >= coldFrom:
			kept = append(kept, t)
		case len(kept) > 0 && kept[len(kept)-1].mark != forgotten:
			kept = append(kept, term{first: t.first})
		}
	}
	return kept
}

// noteJoins makes the last term a cold start once most replicas have joined in it.
func (ts terms) noteJoins(b *base) terms {
	last, replicas, joined := len(ts)-1, 0, 0
	for _, at := range b.joinedAt {
		if at != 0 {
			replicas++
		}
		if at >= ts[last].first {
			joined++
		}
	}
	if joined >= quorum.Majority(cmp.Or(len(b.roster.Members), replicas)) {
		ts = slices.Clone(ts)
		ts[last].coldStart = true
	}
	return ts
}

// lastColdStarts returns the place from which there are no more than so many.
func (ts terms) lastColdStarts(count int) (from int) {
	for from = len(ts); from > 0 && count > 0; {
		if from--; ts[from].coldStart {
			count--
		}
	}
	return from
}

// reachedBy notes that the disks of some replicas have reached the last term.
func (ts terms) reachedBy(holders rejoin.Set) terms {
	last := len(ts) - 1
	if holders&^ts[last].holders == 0 {
		return ts
	}
	ts = slices.Clone(ts)
	for i := range ts {
		ts[i].holders &^= holders
	}
	ts[last].holders |= holders
	return ts
}

// withoutHolders is for a Stop, after which the ids are other replicas'.
func (ts terms) withoutHolders() terms {
	ts = slices.Clone(ts)
	for i := range ts {
		ts[i].holders = 0
	}
	return ts
}

// whereabouts is the last term that a replica's disk is known to have reached, and the next, without their holders.
// It is zero if none is known.
type whereabouts struct{ last, next term }

func (ts terms) whereabouts(id int) (w whereabouts) {
	if i := slices.IndexFunc(ts, func(t term) bool { return t.holders.Has(id) }); i >= 0 {
		w.last = term{first: ts[i].first, mark: ts[i].mark}
		if i+1 < len(ts) {
			w.next = term{first: ts[i+1].first, mark: ts[i+1].mark}
		}
	}
	return w
}

// from returns the term that holds an index, and all later ones. If that term is forgotten, it returns them all.
func (ts terms) from(index uint64) terms {
	i := max(len(ts)-1, 0) // this is for every frame, and nearly always ends at once
	for i > 0 && ts[i].first > index {
		i--
	}
	rest := ts[i:]
	if len(rest) > 0 && rest[0].mark == forgotten {
		return ts
	}
	return rest
}

// markAt says who built an extension, unless that is forgotten.
func (ts terms) markAt(index uint64) (mark uint32, known bool) {
	for _, t := range slices.Backward(ts) {
		if t.first <= index {
			return t.mark, t.mark != forgotten
		}
	}
	return forgotten, false
}

func (ts terms) write(w *wire.Writer) {
	w.Int(len(ts))
	var last uint64
	for _, t := range ts {
		w.Uint(t.first - last)
		t.writeMark(w)
		last = t.first
	}
}

func readTerms(r *wire.Reader) (ts terms) {
	var first uint64
	for range r.Below(maxTerms + 1) {
		first += r.Uint()
		ts = append(ts, readTerm(r, first))
	}
	return ts
}

// writeNewestFirst is for covers. A catalog lists hundreds of those, and keeps what they end with only
// once. In this order a new term leaves the end as it was, except when the oldest are forgotten.
func (ts terms) writeNewestFirst(w *wire.Writer) {
	w.Int(len(ts))
	var later uint64
	for _, t := range slices.Backward(ts) {
		w.Uint(max(later, t.first) - min(later, t.first))
		t.writeMark(w)
		later = t.first
	}
}

func readTermsNewestFirst(r *wire.Reader) (ts terms) {
	for range r.Below(maxTerms + 1) {
		first := r.Uint()
		if len(ts) > 0 {
			later := ts[len(ts)-1].first
			r.Require(first <= later)
			first = later - first
		}
		ts = append(ts, readTerm(r, first))
	}
	slices.Reverse(ts)
	return ts
}

func (t term) writeMark(w *wire.Writer) {
	all := uint64(t.holders)<<markBits | uint64(t.mark)
	if t.coldStart {
		all |= coldStartBit
	}
	w.Uint(all)
}

func readTerm(r *wire.Reader, first uint64) term {
	all := r.Uint()
	r.Require(all < 2*coldStartBit)
	return term{first, uint32(all) & (1<<markBits - 1), rejoin.Set(all &^ coldStartBit >> markBits), all&coldStartBit != 0}
}

// holders returns the replicas whose disks are known to have reached the term that this coordinator is building.
func (c *coordinator) holders() (holders rejoin.Set) {
	if !c.leads() || c.lead.ballot != c.base.origin {
		return 0
	}
	first := c.base.terms[len(c.base.terms)-1].first
	for id := range c.peers.list {
		holders.Put(id, c.peers.list[id].status.loggedBase >= first)
	}
	holders.Put(c.cfg.ID, c.log.durable.base >= first)
	return holders
}
