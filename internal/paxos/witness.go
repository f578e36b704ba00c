package paxos

import (
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// Copies of a cluster's folders that are run somewhere else keep its name, and go on with another
// history. If one of them comes back, its longer history must not pass for news. A member can
// tell, because its own Join is at a known place in the true history, and no later one of its own can be.

// Witness is what a sender's base says of the receiver.
type Witness struct {
	// Joined is the receiver's last incarnation to have joined within Base extensions.
	Joined rejoin.Incarnation
	Base   uint64
}

// Write encodes it.
func (s Witness) Write(w *wire.Writer) {
	w.Uint(uint64(s.Joined))
	w.Uint(s.Base)
}

// ReadWitness reads what Write wrote.
func ReadWitness(r *wire.Reader) Witness { return Witness{rejoin.Incarnation(r.Uint()), r.Uint()} }

// Knows returns what this replica's base says of a peer, the last incarnation that the peer has
// reserved, and whether this replica's disk is trusted to remember that.
func (n *Node) Knows(id int) (s Witness, reserved rejoin.Incarnation, trusted bool) {
	record := n.self.Record()
	return n.witness(id), record.Reserved[id], record.Trusted
}

func (n *Node) witness(id int) Witness { return Witness{n.base.joined[id], n.base.length} }

// Contradicts reports that a peer's history lacks this replica's last Join, or that this is a
// member and it has a later one from a copy of its folder. Nothing that such a peer says may be believed.
func (n *Node) Contradicts(s Witness) bool {
	own, last := n.self.Incarnation(), n.base.joined[n.cfg.ID]
	switch {
	case s.Joined == last || own != 0 && s.Joined == own:
		return false
	case !n.self.Member():
		// A later Join proves nothing here, since this disk may be the one that is out of date.
		return s.Base > n.base.length && s.Joined.Count() <= last.Count()
	case s.Joined > own:
		return s.Joined.OnDisk(n.cfg.Disk)
	}
	return s.Base > n.joinedAt
}

// HearWitness stops a member that has been replaced, since it may never be sent its successor's
// Join. If that came from a copy of its own folder, only a majority can say which history is the cluster's.
func (n *Node) HearWitness(from int, s Witness) {
	n.knowSuccessor &^= 1 << from
	if n.err != nil || !n.self.Member() || s.Joined <= n.self.Incarnation() {
		return
	}
	n.knowSuccessor |= 1 << from
	if !n.Contradicts(s) || bits.OnesCount8(n.knowSuccessor) >= n.cfg.quorum().majority {
		n.cfg.Trace.Print("was told that it is superseded")
		n.err = ErrSuperseded
	}
}
