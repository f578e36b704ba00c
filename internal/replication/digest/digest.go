// Package digest decides whose state is right when replicas differ.
//
// A replica that fetched its state repeats whatever was wrong with its donor's. So such a copy
// is no witness until its digest has matched that of most witnesses. Those who are silent, or
// have not merged a checkpoint yet, count as witnesses that may still disagree.
package digest

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Testimony is what a replica says of its state.
type Testimony struct {
	// Checkpoints are the last two that were merged, newest first.
	Checkpoints []checkpoint.Name
	// Copy means that the replica is no witness.
	Copy bool
	// Merging means that another checkpoint will follow.
	Merging bool
	// Awaited asks for haste until a checkpoint after that cut has been merged.
	Awaited uint64
	// Writes hints at a difference long before the next checkpoint would show it.
	Writes store.WriteSum
}

// Write encodes it.
func (t *Testimony) Write(w *wire.Writer) {
	w.Int(len(t.Checkpoints))
	for _, c := range t.Checkpoints {
		w.Uint(c.ID)
		w.Fixed(c.Digest)
	}
	w.Bool(t.Copy)
	w.Bool(t.Merging)
	w.Uint(t.Awaited)
	w.Uint(t.Writes.Era)
	w.Fixed(t.Writes.Sum)
}

// ReadTestimony reads what Write wrote.
func ReadTestimony(r *wire.Reader) (t Testimony) {
	t.Checkpoints = make([]checkpoint.Name, r.Below(3))
	for i := range t.Checkpoints {
		t.Checkpoints[i] = checkpoint.Name{ID: r.Uint(), Digest: r.Fixed()}
	}
	t.Copy, t.Merging, t.Awaited, t.Writes = r.Bool(), r.Bool(), r.Uint(), store.WriteSum{Era: r.Uint(), Sum: r.Fixed()}
	return t
}

// Verdict is what the replicas' digests say of one replica's.
type Verdict int

const (
	// Undecided means that too few have merged that checkpoint, and none of them differs.
	Undecided Verdict = iota
	// Seconded means that a majority, and all who are in reach, have that digest, though too few of them are witnesses.
	Seconded
	// Confirmed means that most witnesses have it.
	Confirmed
	// Disputed means that some replica has another, and most witnesses have neither.
	Disputed
	// Outvoted means that most witnesses have one and the same other.
	Outvoted
)

// Jury keeps the last Testimony of each peer.
type Jury struct {
	id int
	// peers is by replica id. The replica's own entry stays empty.
	peers []peer
	// patience is the silence after which a peer is out of reach.
	patience time.Duration
}

type peer struct {
	Testimony
	process  uint64
	heardAt  time.Duration
	writeGap writeGap
}

// NewJury returns the Jury of a replica that has heard from nobody.
func NewJury(id, replicas int, patience time.Duration) Jury {
	return Jury{id: id, peers: make([]peer, replicas), patience: patience}
}

// Hear takes in a Testimony. process differs each time that its replica starts.
func (j *Jury) Hear(now time.Duration, from int, process uint64, t Testimony) {
	p := &j.peers[from]
	p.Testimony, p.process, p.heardAt = t, process, now
}

// Judge compares one of this replica's checkpoints with what the peers said last. If
// any differs, it also returns that one's, and the majority's if there is one.
func (j *Jury) Judge(now time.Duration, ours checkpoint.Name, isCopy bool) (_ Verdict, theirs checkpoint.Name) {
	said := make([]Testimony, len(j.peers))
	for id := range j.peers {
		said[id] = j.peers[id].Testimony
	}
	said[j.id] = Testimony{Checkpoints: []checkpoint.Name{ours}, Copy: isCopy}
	verdict, theirs := Compare(said, ours)
	if verdict == Undecided && j.allInReachHave(now, ours) {
		return Seconded, theirs
	}
	return verdict, theirs
}

// Compare is Judge for what each replica has said. It knows nothing of who is in reach, so it never says Seconded.
func Compare(said []Testimony, ours checkpoint.Name) (_ Verdict, theirs checkpoint.Name) {
	if mostWitnessesHave(said, ours) {
		return Confirmed, theirs
	}
	for _, t := range said {
		for _, other := range t.Checkpoints {
			if other.ID != ours.ID || other == ours {
				continue
			}
			if theirs = other; mostWitnessesHave(said, other) {
				return Outvoted, other
			}
		}
	}
	if theirs.ID != 0 {
		return Disputed, theirs
	}
	return Undecided, theirs
}

// mostWitnessesHave lets every replica count if all are copies, since no better evidence is left.
func mostWitnessesHave(said []Testimony, name checkpoint.Name) bool {
	allCopies := !slices.ContainsFunc(said, func(t Testimony) bool { return !t.Copy })
	witnesses, have := 0, 0
	for _, t := range said {
		if t.Copy && !allCopies {
			continue
		}
		if witnesses++; slices.Contains(t.Checkpoints, name) {
			have++
		}
	}
	return have >= quorum.Majority(witnesses)
}

func (j *Jury) allInReachHave(now time.Duration, name checkpoint.Name) bool {
	have := 1 // this replica
	for id := range j.peers {
		if p := &j.peers[id]; slices.Contains(p.Checkpoints, name) {
			have++
		} else if j.inReach(now, p) {
			return false
		}
	}
	return have >= quorum.Majority(len(j.peers))
}

// inReach is patient, since a peer that is wrongly left out may be the only one that knows better.
func (j *Jury) inReach(now time.Duration, p *peer) bool {
	return p.heardAt > 0 && now-p.heardAt < j.patience
}

// AnyMerging reports whether some peer is about to show another checkpoint.
func (j *Jury) AnyMerging(now time.Duration) bool {
	return slices.ContainsFunc(j.peers, func(p peer) bool { return p.Merging && j.inReach(now, &p) })
}

// writeGap is how far a peer's sum of writes was from ours, when they were last compared.
// The two began at different moments, so it is seldom zero, but it must never change.
type writeGap struct {
	process, era, gap uint64
}

// Discrepancy says that a peer's sum of writes grew by another amount than ours, in the eras after From and up to To.
type Discrepancy struct {
	Peer     int
	From, To uint64
	// By is the peer's growth less ours. Peers that agree with each other have the same.
	By uint64
}

// WritesDiffer reports, once, each peer that has written something else than this replica since
// they were last compared. ours holds this replica's sums at the ends of its last few eras.
func (j *Jury) WritesDiffer(ours []store.WriteSum) (found []Discrepancy) {
	for id := range j.peers {
		p := &j.peers[id]
		at := slices.IndexFunc(ours, func(s store.WriteSum) bool { return s.Era == p.Writes.Era })
		if at < 0 || p.Writes.Era == 0 {
			continue
		}
		was, now := p.writeGap, writeGap{p.process, p.Writes.Era, p.Writes.Sum - ours[at].Sum}
		if now.process == was.process && now.gap != was.gap {
			found = append(found, Discrepancy{id, was.era, now.era, now.gap - was.gap})
		}
		p.writeGap = now
	}
	return found
}
