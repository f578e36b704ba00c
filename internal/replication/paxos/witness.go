package paxos

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Copies of a cluster's folders that are run somewhere else keep its name, and go on with another
// history. If one of them comes back, its longer history must not pass for news. The terms show
// that (terms.go), unless a copy of this very replica went on in it. A member can then still tell, because its
// own Join is at a known place in the true history, and no later one of its own can be. A replica that is
// starting cannot, since its disk may be an old one. If most peers are like that, it stops and keeps its folder.

// places holds a length of the base for each replica.
type places [rejoin.MaxReplicas]uint64

func (p *places) write(w *wire.Writer) {
	for _, length := range p {
		w.Uint(length)
	}
}

func readPlaces(r *wire.Reader) (p places) {
	for id := range p {
		p[id] = r.Uint()
	}
	return p
}

// Witness is what a sender's base says of the receiver.
type Witness struct {
	// Joined is the receiver's last incarnation to have joined within Base extensions. It did so in the last of JoinedAt.
	Joined         rejoin.Incarnation
	JoinedAt, Base uint64
	// Ignored means that the sender has found the receiver's history to contradict its own.
	Ignored bool
	// terms are the sender's, from where it last heard the receiver's base to end. It has earlier ones if trimmed is set.
	terms   terms
	trimmed bool
}

// Write encodes it.
func (s Witness) Write(w *wire.Writer) {
	w.Uint(uint64(s.Joined))
	w.Uint(s.JoinedAt)
	w.Uint(s.Base)
	w.Bool(s.Ignored)
	s.terms.write(w)
	w.Bool(s.trimmed)
}

// ReadWitness reads what Write wrote.
func ReadWitness(r *wire.Reader) Witness {
	return Witness{rejoin.Incarnation(r.Uint()), r.Uint(), r.Uint(), r.Bool(), readTerms(r), r.Bool()}
}

// Knows returns what this replica's base says of a peer, the last incarnation that the peer has
// reserved, and whether this replica's disk is trusted to remember that.
func (g *sentry) Knows(id int) (s Witness, reserved rejoin.Incarnation, trusted bool) {
	record := g.self.Record()
	return g.witness(id), record.Reserved[id], record.Trusted
}

func (g *sentry) witness(id int) Witness {
	terms := g.base.terms.from(g.testimony.bases[id])
	return Witness{g.base.joined[id], g.base.joinedAt[id], g.base.length, g.testimony.ignored.Has(id), terms, len(terms) < len(g.base.terms)}
}

// Believes reports whether what comes with a Witness may be used.
func (g *sentry) Believes(s Witness) bool {
	return !g.lacksTerms(s) && !g.Contradicts(s) && !g.unproven(s)
}

// forgetsBase reports that the sender's history is the longer, and no longer knows the term in which this base ends.
func (g *sentry) forgetsBase(s Witness) bool {
	_, ours := g.base.terms.markAt(g.base.length)
	_, theirs := s.terms.markAt(g.base.length)
	return ours && !theirs && !s.trimmed && s.Base > g.base.length
}

// unproven reports that such a history has seen this replica's disk further on than it is. Either the disk
// is an old one, or the history is a copy's and the disk may hold the only record of some commands.
// Nothing tells which, so the sender is not heard, which is as safe as a partition.
func (g *sentry) unproven(s Witness) bool {
	return !g.self.Member() && !g.onlyLearns() && g.forgetsBase(s) && s.terms.whereabouts(g.cfg.ID).last.first > g.base.length
}

// onlyLearns reports that the disk has not voted under this id, or not since another took its place. No command rests on
// such a disk, and what the peers have seen further on is the other one. Its base is as old as the state that it was given.
// An old disk is no different, once it has found all of its history on a majority of others.
func (g *sentry) onlyLearns() bool {
	spare := g.testimony.containing.Len() >= g.cfg.quorum().majority
	return g.self.Standing() == rejoin.Untrusted && (spare || !g.base.joined[g.cfg.ID].OnDisk(g.cfg.Disk))
}

// differsInWhereabouts reports that such a history last saw some replica before this base ends, and
// at another place than this one did.
func (g *sentry) differsInWhereabouts(s Witness) bool {
	if !g.forgetsBase(s) {
		return false
	}
	for id := range g.cfg.Replicas {
		if theirs := s.terms.whereabouts(id); theirs.last.first <= g.base.length && theirs != g.base.terms.whereabouts(id) {
			return true
		}
	}
	return false
}

// lacksTerms reports that the sender took this base for longer than it is, and left out the term in
// which it ends. That happens after a power cut, or if the sender has been talking to a copy of this replica.
func (g *sentry) lacksTerms(s Witness) bool {
	_, ours := g.base.terms.markAt(g.base.length)
	_, theirs := s.terms.markAt(g.base.length)
	return ours && !theirs && s.trimmed
}

// differsInTerms reports that the last extension of the shorter base is known not to be in the longer.
func (g *sentry) differsInTerms(s Witness) bool {
	shorter := min(s.Base, g.base.length)
	ours, weKnow := g.base.terms.markAt(shorter)
	theirs, theyKnow := s.terms.markAt(shorter)
	return weKnow && theyKnow && ours != theirs || !theyKnow && g.forgetsBase(s) && g.lacksColdStart(s)
}

// lacksColdStart reports that a longer history has one within this base, and that this base does not.
// Had it been there, it would be among the last ones here too, and so not be forgotten.
func (g *sentry) lacksColdStart(s Witness) bool {
	return slices.ContainsFunc(s.terms, func(t term) bool {
		if !t.coldStart || t.first > g.base.length {
			return false
		}
		ours, _ := g.base.terms.markAt(t.first)
		return ours != t.mark
	})
}

// Contradicts reports that a peer's history has other terms or lacks this replica's last Join, or that this is a
// member and it has a later one from a copy of its folder. Nothing that such a peer says may be believed.
func (g *sentry) Contradicts(s Witness) bool {
	own, last := g.self.Incarnation(), g.base.joined[g.cfg.ID]
	switch {
	case g.differsInTerms(s) || g.differsInWhereabouts(s):
		return true
	case s.Joined == last || own != 0 && s.Joined == own:
		return false
	case s.Joined > last && s.JoinedAt <= g.base.length:
		return true // this history has passed that place, and had no such Join there
	case !g.self.Member():
		// A later Join beyond this base proves nothing, since this disk may be the one that is out of date.
		return s.Base > g.base.length && s.Joined.Count() <= last.Count()
	case s.Joined > own:
		return s.Joined.OnDisk(g.cfg.Disk)
	}
	return s.Base > g.joinedAt
}

// testimony is what the peers' last beacons came to.
type testimony struct {
	// ignored are the peers that contradict this replica, and ignoring those that it contradicts.
	ignored, ignoring rejoin.Set
	// unproven are those whose history may be this replica's future, or a copy's.
	unproven rejoin.Set
	// containing are those that have ever shown a history with all of this one in it.
	containing rejoin.Set
	// knowSuccessor are those that have applied a later Join with this member's id.
	knowSuccessor rejoin.Set
	// bases holds where each one's base ended in its last frame, believed or not.
	bases places
}

// HearWitness stops a member that has been replaced, since it may never be sent its successor's
// Join. If that came from a copy of its own folder, only a majority can say which history is
// the cluster's. It also stops a replica that cannot believe a majority, which would wait for ever.
func (g *sentry) HearWitness(from int, s Witness) {
	t, majority := &g.testimony, g.cfg.quorum().majority
	if t.bases[from] = s.Base; g.lacksTerms(s) {
		return
	}
	t.ignored.Put(from, g.Contradicts(s))
	t.ignoring.Put(from, s.Ignored)
	t.unproven.Put(from, g.unproven(s) && !t.ignored.Has(from))
	if !t.ignored.Has(from) && !g.forgetsBase(s) && s.Base >= g.base.length {
		t.containing.Put(from, true)
	}
	t.knowSuccessor.Put(from, g.self.Member() && s.Joined > g.self.Incarnation())
	switch {
	case g.err != nil:
	case t.knowSuccessor&^t.ignored != 0 || t.knowSuccessor.Len() >= majority:
		g.cfg.Trace.Print("was told that it is superseded")
		g.err = ErrSuperseded
	case (t.ignoring | t.ignored).Len() >= majority:
		g.cfg.Trace.Print("met a fork")
		g.err = fmt.Errorf("%w: this one has parted from that of most of the others", ErrForked)
	case t.unproven.Len() >= majority:
		g.cfg.Trace.Print("met a fork")
		g.err = ErrTooOldToCompare
	}
}

// LooksVeryOld reports that this history has seen a peer further on than it last said, and has forgotten the term in
// which it ends. Such a peer may believe nothing from here. That is a reason to ask it, and no proof: the frame may have been late.
func (g *sentry) LooksVeryOld(id int) bool {
	base := g.testimony.bases[id]
	_, known := g.base.terms.markAt(base)
	return base > 0 && !known && g.base.terms.whereabouts(id).last.first > base
}

// LostTo reports that a frame's history has seen this replica further on than it is, too long ago to compare them.
// Whether that history is the true one or a copy's, this disk is an old one to it, and must not be waited for there.
func (g *sentry) LostTo(f *Frame) bool { return g.unproven(f.witness) }
