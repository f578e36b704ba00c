package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// CheckpointRequest waits for the merge of a state that holds every command which was
// acknowledged, by any replica, before the first call of Advance or Merge.
//
// A replica that is behind may yet pass checkpoints that are older than that. So it
// first proposes a barrier of its own, and takes only what comes after that is in its base.
type CheckpointRequest struct {
	fence
	after uint64
}

// Advance takes the request further, and says how far that merge has come. The
// request starts again if it is given another Node.
//
// It asks for a checkpoint only while no merge is under way or about to begin. In a
// full store merges follow each other anyway, and so the request adds no work there.
func (r *CheckpointRequest) Advance(n *Node) checkpoint.Progress {
	if r.node != n {
		*r = CheckpointRequest{fence: fence{node: n}}
	}
	if r.after == 0 {
		if passed := r.fence.advance(n); passed {
			r.after = n.paxos.Base()
			n.local.Saved.Manager.Await(r.after)
		}
	}
	if r.after == 0 || n.shared.Err != nil {
		return checkpoint.Progress{}
	}
	progress := n.local.Saved.Manager.Progress(r.after)
	if progress.Cut.ID == 0 && !n.local.Saved.Manager.Status().Active {
		n.local.Barriers.WantCheckpoint()
	}
	return progress
}

// Merge is like Advance, but asks for a checkpoint at once, and reports whether a merge has ended.
func (r *CheckpointRequest) Merge(n *Node) (merged bool) {
	begun := r.node == n && r.after != 0
	progress := r.Advance(n)
	if !begun && r.after != 0 {
		n.local.Barriers.WantCheckpoint()
	}
	return r.after != 0 && progress.Chunks == n.local.Saved.Store.Chunks
}

// BackupRequest is a CheckpointRequest whose result must also match the peers'. A
// checkpoint's own digest shows only that it is what this replica has, right or wrong.
type BackupRequest struct {
	CheckpointRequest
	progress checkpoint.Progress
	// beganAt is when it was first advanced, and dueAt when the peers must have agreed.
	beganAt, dueAt time.Duration
}

// Advance also has the peers hurry their merges.
func (r *BackupRequest) Advance(n *Node) checkpoint.Progress {
	if r.node != n {
		r.beganAt = n.shared.Now
	}
	if r.progress = r.CheckpointRequest.Advance(n); r.after != 0 {
		n.local.Digests.Await(r.after)
	}
	return r.progress
}

// Store holds the checkpoint that the last Advance has told of.
func (r *BackupRequest) Store() *checkpoint.Store { return r.node.local.Saved.Store }

// Agreed reports whether the peers vouch for the merge that Advance has seen end. It fails if they never will.
func (r *BackupRequest) Agreed(n *Node) (bool, error) {
	if r.node != n {
		return false, shared.ErrLoading
	}
	if r.dueAt == 0 {
		const slowestPeer = 4 // times as long as the merge took here
		r.dueAt = n.shared.Now + timeouts.BackupStalled + slowestPeer*(n.shared.Now-r.beganAt)
	}
	agreed, err := n.local.Digests.VouchesFor(r.progress.Cut.ID)
	if !agreed && err == nil && n.shared.Now > r.dueAt {
		err = localcopy.ErrUnmatched
	}
	return agreed, err
}

// ListingFence is the one that Server.Fence waits for.
type ListingFence struct{ fence }

// Advance reports whether it has been passed.
func (f *ListingFence) Advance(n *Node) bool { return f.advance(n) }

// fence is a barrier of a replica's own. Once that is in its base, so is every
// command that any replica had acknowledged before.
type fence struct {
	node     *Node
	position uint64
}

// advance proposes the barrier if that is still to do, and reports whether it has been passed.
//
// It lets late barriers pass first, since they would make it late too. Those agree on no time,
// so fences that followed each other at several replicas could stop the agreed clock.
func (f *fence) advance(n *Node) (passed bool) {
	if f.node != n {
		*f = fence{node: n}
	}
	if n.shared.Standing == shared.Blank || n.shared.Err != nil {
		return false
	}
	if f.position == 0 && n.local.Barriers.MayAsk() && !n.paxos.HoldsLateBarrier() {
		f.position = n.local.Barriers.Propose(paxos.Routine)
	}
	return f.position != 0 && n.paxos.Settled() >= f.position
}

// LastSave saves the state before a stop in good order, so that the next start need not replay what its bounds may be too low for.
type LastSave struct{ node *Node }

// Advance reports that there is nothing to wait for. It gives up where only a coordinator could help, and there is none.
func (l *LastSave) Advance(n *Node) (done bool) {
	if n.shared.Err != nil || n.shared.Standing != shared.Whole || !n.paxos.State().Member || l.node != nil && l.node != n {
		return true
	}
	if l.node == nil {
		if max(n.local.Log.UnsavedBytes(), n.local.Saved.Manager.Status().ChangesBytes) <= localcopy.AlwaysReplayableBytes {
			return true
		}
		l.node, n.local.Saved.Parting = n, true
	}
	if n.local.Saved.Parting {
		return !n.local.Barriers.Orderly() && !n.paxos.AtBase()
	}
	return !n.local.Saved.Manager.Saving()
}
