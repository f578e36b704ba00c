package paxos

import "github.com/tallyhouse/tallyhouse/internal/quota"

// CanPropose reports whether this replica's lane has room for another batch.
func (n *Node) CanPropose() bool {
	if !n.member || !n.host.Room() {
		return false
	}
	l := n.lane(n.self())
	if l.slotBytes >= n.cfg.LaneBytes || len(l.slots) >= maxLaneBatches {
		return false
	}
	return 1+n.countVoters(func(p *peer) bool { return p.status.room }) >= n.quorum.majority
}

// Propose sends the draft's commands as the next batch, and empties the draft.
// The caller has checked CanPropose.
func (n *Node) Propose(d *Draft, stamp quota.Time) *Batch {
	return n.propose(d, Batch{Kind: Commands, Stamp: stamp})
}

// ProposeBarrier proposes a barrier other than a Join, unless one of this
// replica's is still unsettled. It ignores the lane's cap, because a barrier is
// what frees room.
func (n *Node) ProposeBarrier(kind BatchKind, stamp quota.Time) bool {
	if !n.member || n.lane(n.self()).settled < n.ownBarrier || !n.host.Room() {
		return false
	}
	n.ownBarrier = n.propose(&Draft{}, Batch{Kind: kind, Stamp: stamp}).Position
	return true
}

// OwnBarrier returns the position in this replica's lane of the last barrier that it proposed.
func (n *Node) OwnBarrier() uint64 { return n.ownBarrier }

// propose sends a batch before it is durable here. That is safe because a lane
// dies with its process, so no position is ever filled twice.
func (n *Node) propose(d *Draft, header Batch) *Batch {
	l := n.lane(n.self())
	header.Lane, header.Position = l.id, l.taken()+1
	b := d.finish(header, &n.decoder)
	n.broadcast(b)
	n.take(l, b)
	return b
}
