package localcopy

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// Room is the replica's back-pressure. It says whether the log can take more from the
// protocol, and whether the executor can take more of what is chosen. It keeps nothing:
// each answer comes from the sizes as they are now.
type Room struct {
	shared   *shared.State
	paxos    *paxos.Node
	executor *executor.Executor
	log      *Log
	saved    *Saved
}

// ForBatch reports whether the log can take another batch.
func (r *Room) ForBatch() bool { return r.paxos.Fits(r.capacity()) }

// TellProtocol must precede each call in which the protocol may take a batch or accept an extension.
func (r *Room) TellProtocol() { r.paxos.Allow(r.capacity()) }

func (r *Room) capacity() paxos.Capacity {
	if r.shared.Standing == shared.Replaying {
		return paxos.Capacity{GroupBytes: math.MaxInt, LogBytes: math.MaxInt}
	}
	c := paxos.Capacity{
		GroupBytes: r.shared.Bounds.GroupBytes(r.shared.Protocol.Replicas),
		LogBytes:   wal.LargestGroup(r.log.End, r.log.Wal.Space.Limit()) - int(r.shared.Bounds.LogBytes/32),
		Replacing:  r.shared.Standing != shared.Whole,
	}
	switch {
	case r.saved.Hollow() || r.saved.Manager.Saving() && r.saved.Manager.Full():
		c.LogBytes = 0
	case r.saved.Manager.Saving():
		// While a delta is about to free the log, the reserve is left alone: it is
		// needed afterwards, to reach the next barrier.
		c.GroupBytes = min(c.GroupBytes, int(r.shared.Bounds.MaxUnsavedLogBytes())-int(r.log.End-r.log.Start)-1)
	}
	return c
}

// mayApply keeps the executor's queue and the changes inside their memory.
//
// The executor never waits for room, since the cut that frees it may be further back in
// its queue. So what is queued counts at the most that it could add. That is only a reason
// to wait: the changes are taken to be full once the queue is empty, and they are. If none
// are being saved then, only settling what was applied fast leads to a point where they can be.
func (r *Room) mayApply(fast bool) bool {
	switch queued := r.executor.QueuedBytes(); {
	case r.shared.Standing != shared.Whole, r.shared.Err != nil:
		return false
	case queued > 0:
		return queued < min(r.shared.Bounds.ExecutorBytes(), r.saved.Manager.RoomBytes())
	}
	return !r.saved.Manager.Full() || !fast && !r.saved.Manager.Saving() && !r.paxos.AtBase()
}
