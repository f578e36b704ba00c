package paxos

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Under a strict start, a replica that votes from its disk is unverified until its Join
// (rejoin.Replica.Unverified), and says so in every frame. Every quorum is a rejoin.Headcount, so
// that it is still a quorum if some such disks turn out to have been rolled back.

// Verify says, straight after Start, that the disk is known not to have been rolled back.
func (n *Node) Verify() {
	n.self.Verify()
	n.log.durable.unverified = false
}

// Doubt takes that back.
func (n *Node) Doubt() { n.self.Doubt() }

// Distrust says, straight after Start, that it is known to have been.
func (n *Node) Distrust() { n.self.Distrust() }

// LastVoted returns the last incarnation that has voted, in the log as far as it is sealed or replayed.
func (n *Node) LastVoted() rejoin.Incarnation { return n.log.progress.Incarnation }

// NoteLost takes a peer's own word on whether its disk is empty, damaged or old.
func (n *Node) NoteLost(id int, lost bool) { n.self.NoteLost(id, lost) }

// AwaitsMore reports that this replica is unverified, and has too few others around it to make up for that.
func (n *Node) AwaitsMore() bool { return n.State().Unverified && !n.majorityWith(anyStatus) }

// Absent returns the replicas that this one is not in touch with, unless they have said that they are lost.
func (n *Node) Absent() (absent rejoin.Set) {
	for id := range n.cfg.Replicas {
		absent.Put(id, id != n.cfg.ID && !n.self.Lost().Has(id) && !n.peers.connected(id))
	}
	return absent
}

// LostDisks returns the peers that have said that their disks are empty, damaged or old.
func (n *Node) LostDisks() rejoin.Set { return n.self.Lost() }

// claim is how far one replica says that it has got, and whom it needs.
type claim struct {
	id      int
	through uint64
	needs   rejoin.Set
}

// reachedBy returns how far a quorum has got.
func reachedBy(majority int, claims []claim) uint64 {
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.through, a.through) })
	var count rejoin.Headcount
	for _, c := range claims {
		if count.Add(c.id, c.needs); count.Reaches(majority) {
			return c.through
		}
	}
	return 0
}
