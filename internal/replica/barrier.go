package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/wal"
)

// minCheckpointBytes keeps a small store from checkpointing all the time.
const minCheckpointBytes = 512 * mib

// checkpointer decides when barriers and checkpoints are due.
type checkpointer struct {
	capture *capture
	// newest is the durable checkpoint, and snapshotBytes its size.
	newest        checkpointName
	snapshotBytes int64

	// When and where in the log the last barrier was passed.
	barrierAt  time.Duration
	barrierLog wal.Position
	// wanted asks for a checkpoint as soon as may be.
	wanted bool
}

// checkpointEvery is the history after which a checkpoint is due. Half of the
// room leaves three eighths to write it in, and an eighth for bad luck.
func (n *Node) checkpointEvery() int64 {
	every := n.CheckpointBytes
	if every == 0 {
		every = max(minCheckpointBytes, 2*n.snapshotBytes)
	}
	return min(every, n.Bounds.historyBytes()/2)
}

// logPressed reports that this replica cannot wait for the others to want a checkpoint.
func (n *Node) logPressed() bool { return n.uncoveredBytes() >= n.Bounds.historyBytes()/10*7 }

// WantCheckpoint asks for a checkpoint, and returns a number that its id will exceed.
func (n *Node) WantCheckpoint() (after uint64) {
	n.wanted = true
	if n.paxos == nil {
		return 0
	}
	return n.paxos.Base()
}

// proposeBarriers leaves the routine ones to the coordinator, so that none
// hangs in the windows while there is no coordinator to place it.
func (n *Node) proposeBarriers() {
	state := n.paxos.State()
	if !state.Member || !state.CaughtUp || !state.Led || !n.knowsTime() {
		return
	}
	idle := n.capture == nil && n.transfer == nil
	due := state.Coordinator && n.uncoveredBytes() >= n.checkpointEvery() && !n.mostPeersCapturing()
	switch {
	case idle && (due || n.wanted || n.logPressed()):
		n.paxos.ProposeBarrier(paxos.Checkpoint, n.Stamp())
	case state.Coordinator && (n.now-n.barrierAt >= n.BarrierEvery || int64(n.logEnd-n.barrierLog) >= n.Bounds.LogBytes/16 || n.machine.WantsBarrier()):
		n.paxos.ProposeBarrier(paxos.Routine, n.Stamp())
	}
}

// passBarrier runs while the machine's state is exactly the barrier's cover.
// That is so at every barrier, so a replica that is short of room may capture
// one that the others do not.
func (n *Node) passBarrier(b paxos.Barrier) {
	n.adopt(n.paxos.State().Identity)
	n.machine.Barrier(b.Stamp)
	n.barrierAt, n.barrierLog = n.now, n.logEnd
	if n.Observer != nil {
		n.Observer.Passed(n.paxos.Base(), b)
	}
	if n.replaying || n.capture != nil || n.transfer != nil || !b.Checkpoint && !n.logPressed() {
		return
	}
	if !b.Checkpoint {
		n.reached("captured a barrier on its own")
	}
	n.wanted = false
	n.restateAndCapture()
}

// compactLog takes a checkpoint between barriers. Without it, restarts and
// elections that never get a barrier chosen would in the end fill the log with
// records that nothing can free.
func (n *Node) compactLog() {
	grown := int64(n.logEnd-n.restatedAt) >= n.Bounds.LogBytes/8
	if n.capture != nil || n.transfer != nil || !n.logPressed() || !grown || !n.fits(n.paxos.RestatementBytes()) {
		return
	}
	state := n.paxos.State()
	switch {
	case state.Member && state.CaughtUp && state.Led && n.room(): // a barrier is on its way
	case n.paxos.AtBase():
		n.reached("took a checkpoint between barriers")
		n.restateAndCapture()
	case !n.room() && n.now-n.barrierAt > 20*n.Protocol.ElectionTimeout:
		n.stop(ErrReopen) // a replay applies no fast commands
	}
}
