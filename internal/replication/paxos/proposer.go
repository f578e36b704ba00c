package paxos

import (
	"log/slog"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
)

// proposer numbers this replica's batches. Any replica may propose, each in its own lane.
type proposer struct {
	cfg     *Config
	decoder Decoder
	// barrier is the position of the last barrier that it proposed.
	barrier uint64
	// narrowedBytes, unless it is zero, is a second cap beside Config.LaneBytes.
	narrowedBytes int
}

// hasRoom reports whether the lane is under its caps.
func (p *proposer) hasRoom(own *lane) bool {
	if p.narrowedBytes != 0 && own.slotBytes >= p.narrowedBytes {
		return false
	}
	return own.slotBytes < p.cfg.LaneBytes && len(own.slots) < maxLaneBatches
}

// NarrowLane holds this replica's lane to what a peer with smaller bounds can take. Zero lifts that.
func (n *Node) NarrowLane(bytes int) { n.proposer.narrowedBytes = bytes }

// next turns a builder's commands into the lane's next batch.
func (p *proposer) next(own *lane, d *BatchBuilder, header Batch) *Batch {
	header.Lane, header.Position = own.id, own.taken()+1
	if header.barrier() && header.Kind != Join {
		p.barrier = header.Position
	}
	return d.finish(header, &p.decoder)
}

// CanPropose reports whether this replica's lane, and the logs of enough peers, have room
// for another batch. Whether its own log has is for the owner to say, with Fits.
func (n *Node) CanPropose() bool {
	if !n.self.Member() || !n.proposer.hasRoom(n.lanes.find(n.ownLane())) {
		return false
	}
	return n.majorityWith(hasRoom)
}

// Propose sends the builder's commands as the next batch, and empties the builder.
// The caller has checked CanPropose.
func (n *Node) Propose(d *BatchBuilder, stamp int64) *Batch {
	b := n.propose(d, Batch{Kind: Ordinary, Stamp: stamp})
	if n.cfg.Trace.On() {
		n.cfg.Trace.Print(tracelog.Proposed, slog.Any("batch", b))
	}
	return b
}

// ProposeBarrier proposes a barrier other than a Join, and returns its position. It returns
// zero if one of this replica's is still unsettled. It ignores the lane's cap, because a
// barrier is what frees room.
func (n *Node) ProposeBarrier(kind BatchKind, stamp int64) (position uint64) {
	return n.proposeBarrier(Batch{Kind: kind, Stamp: stamp, era: n.base.eraStart, inEra: true})
}

// ProposeFormat is ProposeBarrier for a routine barrier that puts a later format in force,
// unless another barrier is passed before it.
func (n *Node) ProposeFormat(f format.Number, stamp int64) (position uint64) {
	return n.proposeBarrier(Batch{Kind: Routine, Stamp: stamp, format: f, era: n.base.eraStart, inEra: true})
}

func (n *Node) proposeBarrier(header Batch) (position uint64) {
	if !n.self.Member() || n.Settled() < n.proposer.barrier {
		return 0
	}
	return n.propose(&BatchBuilder{}, header).Position
}

// HoldsLateBarrier reports an unsettled barrier, in any lane, whose era has ended.
func (n *Node) HoldsLateBarrier() bool {
	for s := range n.lanes.slots {
		if s.batch.inEra && s.batch.era < n.base.eraStart {
			return true
		}
	}
	return false
}

// Settled returns the last position of this replica's own lane that is in the base.
func (n *Node) Settled() uint64 {
	if l := n.lanes.find(n.ownLane()); l != nil {
		return l.settled
	}
	return 0
}

// propose sends a batch before it is durable here. That is safe because a lane
// dies with its process, so no position is ever filled twice.
func (n *Node) propose(d *BatchBuilder, header Batch) *Batch {
	own := n.lanes.open(n.ownLane())
	if n.base.judgesStamps() {
		header.distance = uint16(min(n.timing.distance.Milliseconds(), math.MaxUint16))
	}
	b := n.proposer.next(own, d, header)
	n.peers.broadcast(b)
	n.take(own, b)
	own.slot(b.Position).own = true
	return b
}

func (n *Node) ownLane() LaneID { return LaneID{n.cfg.ID, n.self.Incarnation()} }
