package paxos

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/rejoin"
)

// Under a strict start, a replica that votes from its disk is unverified until its Join
// (rejoin.Replica.Unverified), and says so in every frame. Every quorum is counted here, so
// that it is still a quorum if one such disk turns out to have been rolled back.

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

// AwaitsOneMore reports that this replica is unverified, and has too few others around it to make up for that.
func (n *Node) AwaitsOneMore() bool { return n.State().Unverified && !n.majorityWith(anyStatus) }

// headcount counts the members of a quorum. It leaves out the first that is unverified, and
// counts any others.
type headcount struct {
	heads      int
	unverified bool
}

func (h *headcount) add(unverified bool) {
	if !unverified || h.unverified {
		h.heads++
	}
	h.unverified = h.unverified || unverified
}

// claim is how far one replica says that it has got.
type claim struct {
	through    uint64
	unverified bool
}

// reachedBy returns how far a quorum of the given size has got.
func reachedBy(size int, claims []claim) uint64 {
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.through, a.through) })
	var count headcount
	for _, c := range claims {
		if count.add(c.unverified); count.heads >= size {
			return c.through
		}
	}
	return 0
}
