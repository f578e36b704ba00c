package paxos

import (
	"errors"
	"hash/crc32"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// A virtual machine that is resumed from a snapshot has forgotten votes, and fills its lane's positions
// a second time. It cannot know that, and may soon have made as many syncs and batches as it has forgotten.
// So every frame reminds its receiver of things that it cannot make again, and that is checked before the rest is used.

// ErrRewound ends a process that has been put back to an earlier moment, memory and all.
var ErrRewound = errors.New("the other replicas remember more of this process than it does")

// memento is what a frame's sender remembers of the receiver's incarnation in Witness.Joined.
type memento struct {
	// heard is how far the receiver has known the sender to have got. It can learn that only from the sender.
	heard rejoin.Progress
	// position and sum are those of the last batch that the sender has of the receiver's lane.
	position uint64
	sum      uint32
}

func (m memento) write(w *wire.Writer) {
	m.heard.Write(w)
	w.Uint(m.position)
	w.Uint(uint64(m.sum))
}

func readMemento(r *wire.Reader) memento {
	return memento{rejoin.ReadProgress(r), r.Uint(), uint32(r.Uint())}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(batch []byte) uint32 { return crc32.Checksum(batch, castagnoli) }

// echo is the most that a peer's latest incarnation has said it knows of this replica's progress.
type echo struct {
	by    rejoin.Incarnation
	heard rejoin.Progress
}

func (e *echo) raise(by rejoin.Incarnation, heard rejoin.Progress) {
	if by > e.by || by == e.by && e.heard.Less(heard) {
		*e = echo{by, heard}
	}
}

func (g *sentry) mementoOf(id int) (m memento) {
	joined := g.base.joined[id]
	if e := g.peers.list[id].echo; e.by == joined {
		m.heard = e.heard
	}
	if l := g.lanes.find(LaneID{id, joined}); l != nil {
		m.position, m.sum = l.taken(), l.lastSum
	}
	return m
}

// hasForgotten reports that a frame's memento is of this incarnation, and yet is news to it.
func (g *sentry) hasForgotten(from int, f *Frame) bool {
	own, m := g.lanes.find(g.ownLane()), f.memento
	if own == nil || f.witness.Joined != own.id.Incarnation {
		return false
	}
	s := own.slot(m.position)
	return g.self.Seen(from).Less(m.heard) || m.position > own.taken() || s != nil && m.sum != 0 && m.sum != s.batch.sum
}

// isBehindItself goes by counts alone. Those outlast a restart of the peer, and need no Join.
func (g *sentry) isBehindItself(s *status) bool {
	own := g.ownLane()
	syncedMore := s.yours.Incarnation == own.Incarnation && s.yours.Syncs > g.log.progress.Syncs
	proposedMore := slices.ContainsFunc(s.taken, func(t lanePosition) bool { return t.lane == own && t.position > g.lanes.taken(own) })
	return syncedMore || proposedMore
}

// stopIfRewound stops this process if there is proof, and reports whether it has stopped.
func (g *sentry) stopIfRewound(proof bool) (stopped bool) {
	if proof && g.err == nil && g.self.Incarnation() != 0 {
		g.cfg.Trace.Print("found itself rewound")
		g.err = ErrRewound
	}
	return g.err != nil
}
