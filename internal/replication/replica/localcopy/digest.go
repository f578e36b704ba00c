package localcopy

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/digest"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// ErrStateDiffers is why a replica whose state may be wrong gives no backup.
var ErrStateDiffers = errors.New("this replica's state differs from another's")

// ErrUnmatched is why a backup is not made whole though no difference is known.
var ErrUnmatched = errors.New("too few of the other replicas have merged the same checkpoint to vouch for it")

// Digests compares this replica's state with its peers', and acts on the verdict.
// beacon/digests.go gives the rules.
type Digests struct {
	shared   *shared.State
	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	saved    *Saved
	barriers *Barriers

	// The newest checkpoints that have had each verdict. A dispute lasts until one at least as new is confirmed.
	ConfirmedAt, disputedAt uint64
	// agreed are the last few that were confirmed or seconded.
	agreed []uint64
	// outvoted means that the state is known to be wrong, so that no peer may fetch it.
	outvoted bool
	// writes are the machine's sums at the ends of its last few eras, oldest first.
	writes []store.WriteSum
	// suspicious means that those have differed from a peer's, and no checkpoint has been asked for yet.
	suspicious bool
	// awaited is a cut after which the peers are asked to hurry their next merge.
	awaited uint64
	// mergingAt is when any replica was last seen to merge.
	mergingAt time.Duration
}

// Testimony is what the peers are told.
func (r *Digests) Testimony() digest.Testimony {
	t := digest.Testimony{Checkpoints: r.saved.Merged, Copy: r.saved.isCopy(), Merging: r.saved.Manager.Status().Active, Awaited: r.awaited}
	if r.shared.Standing == shared.Whole {
		t.Writes = r.executor.Summary().Writes
	}
	return t
}

func (s *Saved) isCopy() bool { return s.Store.View().Unconfirmed || s.givenUp() }

// Disputed reports that this replica's state differs from another's, and nobody can tell yet whose is right.
func (r *Digests) Disputed() bool { return r.disputedAt > r.ConfirmedAt }

// Compare runs with each beacon that is sent.
func (r *Digests) Compare() {
	if r.shared.Standing != shared.Whole {
		return
	}
	for _, ours := range r.saved.Merged {
		r.judge(ours)
	}
	r.compareWrites()
	for id := range r.shared.Protocol.Replicas {
		if awaited := r.beacons.News(id).Awaited; awaited != 0 {
			r.saved.Manager.Await(awaited)
		}
	}
	if r.saved.Manager.Status().Active || r.beacons.Digests.AnyMerging(r.shared.Now) {
		r.mergingAt = r.shared.Now
	}
	if r.Disputed() {
		r.AskAgain()
	}
}

func (r *Digests) judge(ours checkpoint.Name) {
	const agreedKept = 8
	verdict, theirs := r.beacons.Digests.Judge(r.shared.Now, ours, r.saved.isCopy())
	if (verdict == digest.Seconded || verdict == digest.Confirmed) && !slices.Contains(r.agreed, ours.ID) {
		r.agreed = append(r.agreed[max(len(r.agreed)-agreedKept, 0):], ours.ID)
	}
	if ours.ID <= r.ConfirmedAt || r.shared.Err != nil {
		return
	}
	switch verdict {
	case digest.Confirmed:
		r.confirm(ours)
	case digest.Disputed:
		r.dispute(ours, theirs)
	case digest.Outvoted:
		if r.outvoted = true; r.mayGiveUpFor(theirs) {
			r.saved.GiveUp(ours, theirs)
		} else {
			r.dispute(ours, theirs)
		}
	}
}

// mayGiveUpFor reports that a peer with the right state has caught up with what is saved here. Until then, the
// outvoted may be all who have the commands in between, and only their logs after that would be left.
func (r *Digests) mayGiveUpFor(right checkpoint.Name) bool {
	for id := range r.shared.Protocol.Replicas {
		peer, news := r.paxos.Peer(id), r.beacons.News(id)
		if peer.Connected && peer.Base >= r.saved.Store.View().Head.ID && slices.Contains(news.Checkpoints, right) && news.Offer.Head != 0 {
			return true
		}
	}
	return false
}

func (r *Digests) confirm(ours checkpoint.Name) {
	if r.Disputed() && ours.ID >= r.disputedAt {
		r.shared.Log.Info("most replicas have this one's state, so it answers again", "checkpoint", ours.ID)
	}
	r.ConfirmedAt, r.outvoted = ours.ID, r.outvoted && ours.ID < r.disputedAt
	r.saved.BecomeWitness()
}

// BecomeWitness is for a state that most witnesses have confirmed.
func (s *Saved) BecomeWitness() {
	if s.isCopy() && !s.confirming {
		s.confirming = true
		s.shared.Background(shared.StateWorker, s.Store.Confirm, func() { s.shared.Trace.Print("became a witness") })
	}
}

func (r *Digests) dispute(ours, theirs checkpoint.Name) {
	if !r.Disputed() {
		r.shared.Trace.Print("disputed a state")
		r.shared.Log.Error("THIS REPLICA'S STATE DIFFERS FROM ANOTHER'S, and too few have compared theirs or caught up: it answers nothing until they have",
			describeDigests(ours, theirs)...)
	}
	r.disputedAt = max(r.disputedAt, ours.ID)
}

// GiveUp keeps the evidence and gives the state up, so that the next incarnation fetches it from the
// others. It keeps its promises and votes, since the copies of one wrong state may be a majority.
func (s *Saved) GiveUp(ours, theirs checkpoint.Name) {
	s.shared.Trace.Print("diverged")
	s.shared.Log.Error("THIS REPLICA'S STATE DIFFERS FROM THE MAJORITY'S: it stops answering and rebuilds. Suspect its memory, or a bug",
		append(describeDigests(ours, theirs), "evidence", datadir.EvidenceFile)...)
	evidence := fmt.Appendf(nil, "checkpoint %d\ndigest %016x\nchunks %016x\n", ours.ID, ours.Digest, s.Manager.Digests())
	s.shared.Stop(shared.ErrReopen)
	s.shared.Background(shared.StateWorker, func() error {
		if err := disk.WriteAtomic(s.shared.Folder, datadir.EvidenceFile, evidence); err != nil {
			return err
		}
		return s.Store.Discard()
	}, nil)
}

func describeDigests(ours, theirs checkpoint.Name) []any {
	return []any{"checkpoint", ours.ID, "ours", fmt.Sprintf("%016x", ours.Digest), "theirs", fmt.Sprintf("%016x", theirs.Digest)}
}

// compareWrites brings a checkpoint forward if a peer has written something else. In a quiet
// cluster the next may be hours away, and by then a new disk may have copied the wrong value.
func (r *Digests) compareWrites() {
	const erasKept = 16
	if latest := r.executor.Summary().Writes; !slices.Contains(r.writes, latest) {
		r.writes = append(r.writes[max(len(r.writes)-erasKept, 0):], latest)
	}
	for _, d := range r.beacons.Digests.WritesDiffer(r.writes) {
		r.shared.Log.Warn("a peer has written something else than this replica; a checkpoint will show whose state is wrong",
			"peer", d.Peer, "after_era", d.From, "by_era", d.To, "difference", fmt.Sprintf("%016x", d.By), "base", r.paxos.Base())
		r.shared.Trace.Print("saw a peer write something else")
		r.suspicious = true
	}
	if r.suspicious && !r.saved.Manager.Status().Active {
		r.suspicious = false
		r.Await(r.barriers.WantCheckpoint())
	}
}

// Await has every replica hurry until it has merged a checkpoint after the given cut.
func (r *Digests) Await(cut uint64) {
	r.awaited = max(r.awaited, cut)
	r.saved.Manager.Await(cut)
}

// AskAgain asks for another checkpoint if no verdict can come of the last.
// Some replica may have been away for it, or have merged to another cut.
func (r *Digests) AskAgain() {
	if r.shared.Now-r.mergingAt > r.shared.Protocol.Timeouts.Stuck() {
		r.mergingAt = r.shared.Now
		r.Await(r.barriers.WantCheckpoint())
	}
}

// VouchesFor reports whether the peers have agreed on a checkpoint that has been merged here.
// A later one proves nothing, since a write may have covered the wrong value up. It only ends the wait.
func (r *Digests) VouchesFor(checkpoint uint64) (bool, error) {
	if r.Disputed() || r.shared.Err != nil {
		return false, ErrStateDiffers
	}
	if slices.Contains(r.agreed, checkpoint) {
		return true, nil
	}
	if slices.ContainsFunc(r.agreed, func(id uint64) bool { return id > checkpoint }) {
		return false, ErrUnmatched
	}
	r.AskAgain()
	return false, nil
}
