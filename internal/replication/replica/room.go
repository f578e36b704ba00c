package replica

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// room is the replica's back-pressure. It says whether the log can take more from the
// protocol, and whether the executor can take more of what is chosen. It keeps nothing:
// each answer comes from the sizes as they are now.
type room struct {
	*life
	paxos    *paxos.Node
	executor *executor.Executor
	log      *logWriter
	saved    *savedState
}

// forBatch reports whether the log can take another batch.
func (r *room) forBatch() bool { return r.paxos.Fits(r.capacity()) }

// tellProtocol must precede each call in which the protocol may take a batch or accept an extension.
func (r *room) tellProtocol() { r.paxos.Allow(r.capacity()) }

func (r *room) capacity() paxos.Capacity {
	if r.standing == replaying {
		return paxos.Capacity{GroupBytes: math.MaxInt, LogBytes: math.MaxInt}
	}
	c := paxos.Capacity{
		GroupBytes: r.Bounds.GroupBytes(r.Protocol.Replicas),
		LogBytes:   wal.LargestGroup(r.log.end, r.log.wal.Limit()) - int(r.Bounds.LogBytes/32),
		Replacing:  r.standing != whole,
	}
	switch {
	case r.saved.hollow() || r.saved.manager.Saving() && r.saved.manager.Full():
		c.LogBytes = 0
	case r.saved.manager.Saving():
		// While a delta is about to free the log, the reserve is left alone: it is
		// needed afterwards, to reach the next barrier.
		c.GroupBytes = min(c.GroupBytes, int(r.Bounds.MaxUnsavedLogBytes())-int(r.log.end-r.log.start)-1)
	}
	return c
}

// mayApply keeps the executor's queue and the changes inside their memory.
//
// The executor never waits for room, since the cut that frees it may be further back in
// its queue. So what is queued counts at the most that it could add. That is only a reason
// to wait: the changes are taken to be full once the queue is empty, and they are. If none
// are being saved then, only settling what was applied fast leads to a point where they can be.
func (r *room) mayApply(fast bool) bool {
	switch queued := r.executor.QueuedBytes(); {
	case r.standing != whole, r.err != nil:
		return false
	case queued > 0:
		return queued < min(r.Bounds.ExecutorBytes(), r.saved.manager.RoomBytes())
	}
	return !r.saved.manager.Full() || !fast && !r.saved.manager.Saving() && !r.paxos.AtBase()
}
