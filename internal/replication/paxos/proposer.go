package paxos

import (
	"log/slog"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
)

// proposer numbers this replica's batches. Any replica may propose, each in its own lane.
type proposer struct {
	*shared
	health   *health
	receiver *receiver

	// decoder's key comes from secret, once that is known.
	decoder Decoder
	secret  keyed.Key
	// barrier is the position of the last barrier that it proposed.
	barrier uint64
	// narrowedBytes, unless it is zero, is a second cap beside Config.LaneBytes.
	narrowedBytes int
}

// currentDecoder hashes under a key of the cluster's from format 10 on, and until then under this process's.
func (p *proposer) currentDecoder() *Decoder {
	if secret := p.base.identity.Secrets.Commands; secret != p.secret && p.base.format >= format.Ten {
		p.secret, p.decoder = secret, Decoder{Commands: p.cfg.Commands, HashKey: secret.Derive("conflicts"), isCommon: true}
	}
	return &p.decoder
}

// Begin readies an empty builder for commands that come described.
func (p *proposer) Begin(d *BatchBuilder) {
	if d.Len() == 0 {
		d.keys.hash = p.currentDecoder().hash()
	}
}

// hasRoom reports whether the lane is under its caps.
func (p *proposer) hasRoom(own *lane) bool {
	if p.narrowedBytes != 0 && own.slotBytes >= p.narrowedBytes {
		return false
	}
	return own.slotBytes < p.cfg.LaneBytes && len(own.slots) < maxLaneBatches
}

// NarrowLane holds this replica's lane to what a peer with smaller bounds can take. Zero lifts that.
func (p *proposer) NarrowLane(bytes int) { p.narrowedBytes = bytes }

// next turns a builder's commands into the lane's next batch.
func (p *proposer) next(own *lane, d *BatchBuilder, header Batch) *Batch {
	header.Lane, header.Position = own.id, own.taken()+1
	if header.barrier() && header.Kind != Join {
		p.barrier = header.Position
	}
	return d.finish(header, p.currentDecoder())
}

// CanPropose reports whether this replica's lane, and the logs of enough peers, have room
// for another batch. Whether its own log has is for the owner to say, with Fits.
func (p *proposer) CanPropose() bool {
	if !p.self.Member() || !p.hasRoom(p.lanes.find(p.ownLane())) {
		return false
	}
	return p.health.majorityWith(hasRoom)
}

// Propose sends the builder's commands as the next batch, and empties the builder.
// The caller has checked CanPropose.
func (p *proposer) Propose(d *BatchBuilder, stamp int64) *Batch {
	b := p.propose(d, Batch{Kind: Ordinary, Stamp: stamp})
	if p.cfg.Trace.On() {
		p.cfg.Trace.Print(tracelog.Proposed, slog.Any("batch", b))
	}
	return b
}

// ProposeBarrier proposes a barrier other than a Join, and returns its position. It returns
// zero if one of this replica's is still unsettled. It ignores the lane's cap, because a
// barrier is what frees room.
func (p *proposer) ProposeBarrier(kind BatchKind, stamp int64) (position uint64) {
	return p.proposeBarrier(Batch{Kind: kind, Stamp: stamp, era: p.base.eraStart, inEra: true})
}

// ProposeFormat is ProposeBarrier for a routine barrier that puts a later format in force,
// unless another barrier is passed before it.
func (p *proposer) ProposeFormat(f format.Number, stamp int64) (position uint64) {
	return p.proposeBarrier(Batch{Kind: Routine, Stamp: stamp, format: f, era: p.base.eraStart, inEra: true})
}

func (p *proposer) proposeBarrier(header Batch) (position uint64) {
	if !p.self.Member() || p.Settled() < p.barrier {
		return 0
	}
	return p.propose(&BatchBuilder{}, header).Position
}

// HoldsLateBarrier reports an unsettled barrier, in any lane, whose era has ended.
func (p *proposer) HoldsLateBarrier() bool {
	for s := range p.lanes.slots {
		if s.batch.inEra && s.batch.era < p.base.eraStart {
			return true
		}
	}
	return false
}

// Settled returns the last position of this replica's own lane that is in the base.
func (p *proposer) Settled() uint64 {
	if l := p.lanes.find(p.ownLane()); l != nil {
		return l.settled
	}
	return 0
}

// propose sends a batch before it is durable here. That is safe because a lane
// dies with its process, so no position is ever filled twice.
func (p *proposer) propose(d *BatchBuilder, header Batch) *Batch {
	own := p.lanes.open(p.ownLane())
	if p.base.judgesStamps() {
		header.distance = uint16(min(p.timing.distance.Milliseconds(), math.MaxUint16))
	}
	b := p.next(own, d, header)
	p.peers.broadcast(b.forPeers())
	p.receiver.take(own, b)
	own.slot(b.Position).own = true
	return b
}

// giveWord ends the fast path for this replica's batches through a position, and says which of their commands it has
// learned. Nobody else learns them fast, and a lane dies with its process, so the word need not be logged.
func (p *proposer) giveWord(to int, m *askWord) {
	l := p.lanes.find(m.lane)
	if m.lane != p.ownLane() || l == nil || m.through > l.taken() {
		return
	}
	p.cfg.Trace.Print("gave its word on a late batch")
	l.spokenThrough = max(l.spokenThrough, m.through)
	w := &word{lane: l.id, through: m.through}
	for position := l.settled + 1; position <= m.through; position++ {
		if s := l.slot(position); !s.answered.empty() {
			w.picks = append(w.picks, pick{position, s.answered})
		}
	}
	p.peers.send(to, w)
}
