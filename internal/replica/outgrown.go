package replica

import (
	"cmp"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// This file is for replicas whose bounds differ. Proposers admit only what the smallest has room
// for. One that has lost its folder may not know how small that is, so each also watches its own keys.

// recallRooms takes a peer that has never been heard to have the bounds that this replica had at its first start.
func (n *Node) recallRooms(saved rooms) {
	for id := range n.Protocol.Replicas {
		n.beacons.AssumeRoom(id, cmp.Or(saved[id], n.Bounds.Machine.Room()))
	}
	n.followRooms()
}

func (n *Node) followRooms() {
	var known rooms
	for id := range n.Protocol.Replicas {
		known[id] = n.beacons.KnownRoom(id)
	}
	n.label.noteRooms(known)
	n.intake.confine()
}

// stopIfOutgrown ends a replica that is given more keys than its bounds hold. Among equal bounds
// it never does: any excess there is small and alike on all, and stopping would stop them all.
func (a *applier) stopIfOutgrown() {
	size := a.executor.Summary().Footprint()
	if a.weighing || size.AtMost(a.Bounds.Machine.MaxFootprint()) == size || !a.beacons.AnyLargerRoom(a.Bounds.Machine.Room()) {
		return
	}
	var err error
	a.weighing = true
	a.executor.Do(func(m *quota.Machine) { err = a.Bounds.hold(m) }, func() {
		if a.weighing = false; err != nil {
			a.stop(err)
		}
	})
}

// holdAtLoad fails long before a state that is far too large has been loaded. The log may yet make
// the keys fewer, so they may borrow the front ends' memory, which nobody uses until then.
func (b Bounds) holdAtLoad(m *quota.Machine) error {
	if bytes := m.Footprint().MemoryBytes; bytes > b.Machine.MaxFootprint().MemoryBytes+b.FrontBytes {
		return fmt.Errorf("the keys take more than %d bytes of memory, and --max-memory leaves room for %d: raise it", bytes, b.Machine.MaxMemoryBytes)
	}
	return nil
}

// holdAtReplay does not count what has ended.
func (b Bounds) holdAtReplay(m *quota.Machine) error {
	if b.holdAtLoad(m) != nil {
		m.SweepAll()
	}
	return b.holdAtLoad(m)
}

// borrowLog ends a Node whose bound was lowered beneath the unsettled batches that a crash has
// left. It could never restate them, so the next Node has a log that is large enough, which is
// still no larger than the one that they were written to.
func (n *Node) borrowLog() {
	bytes := int64(n.paxos.RestatementBytes())
	if n.Handover.borrowedLogBytes == 0 && bytes > n.Bounds.LogBytes/4 && n.log.wal.Bytes() > n.Bounds.LogBytes {
		n.reopenWithLog(8 * bytes)
	}
}

// borrowLogIfWedged is for a Node whose log had shrunk, and was then filled by a peer's batches from before the bound was
// lowered. It has no room to vote, and no cut frees any, so a majority that needs it would never settle them.
func (n *Node) borrowLogIfWedged() {
	bytes := int64(n.paxos.RestatementBytes())
	if bytes <= n.Bounds.LogBytes/4 || n.standing != whole || n.paxos.State().Member || n.saved.manager.Saving() || n.room.forBatch() {
		n.wedgedAt = 0
	} else if n.wedgedAt = cmp.Or(n.wedgedAt, n.now); n.now-n.wedgedAt > n.Protocol.Timeouts.Stuck() && n.err == nil {
		n.reopenWithLog(8 * bytes)
	}
}

func (n *Node) reopenWithLog(bytes int64) {
	n.trace.Print("borrowed room for its log")
	n.Log.Warn("--max-disk is too low for the commands that are unsettled; it holds once they are settled")
	if n.Handover.borrowedLogBytes == 0 {
		n.Handover.ownLogBytes = n.Bounds.LogBytes
	}
	n.Handover.borrowedLogBytes = bytes
	n.stop(ErrReopen)
}

// returnLog ends a Node that no longer needs what was borrowed.
func (n *Node) returnLog() {
	if h := n.Handover; h.borrowedLogBytes != 0 && n.paxos.State().Member && n.log.durable == n.log.end && int64(n.paxos.RestatementBytes()) < h.ownLogBytes/8 {
		h.borrowedLogBytes = 0
		n.stop(ErrReopen)
	}
}
