package paxos

import (
	"cmp"
	"slices"
)

// inDoubt reports that what this replica says may rest on a disk that was
// rolled back unnoticed. Peers cannot be relied on to notice: those who knew
// better may have lost that with their own power. So under a strict start, a
// quorum must still be one without any single member that is in doubt.
func (n *Node) inDoubt() bool { return n.cfg.StrictStart && !n.member && n.cfg.Replicas > 1 }

// outdated reports a vote that a coordinator must not count as clean. A disk that
// was rolled back across a Join offers the votes of an earlier life, which the
// later one was free to contradict. Nothing is lost by leaving them out: what
// they helped to choose lies before the barrier that ended their era.
func (n *Node) outdated(voter int, v *heardVote) bool {
	return n.peers[voter].view.doubted && v.base < n.lead.eraStart
}

// headcount counts toward a quorum, and leaves out one member that is in doubt.
type headcount struct {
	heads   int
	doubted bool
}

func (h *headcount) add(doubted bool) {
	if !doubted || h.doubted {
		h.heads++
	}
	h.doubted = h.doubted || doubted
}

// claim is how far one replica says that it has got.
type claim struct {
	through uint64
	doubted bool
}

// reachedBy returns how far a quorum of the given size has got.
func reachedBy(size int, claims []claim) uint64 {
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.through, a.through) })
	var count headcount
	for _, c := range claims {
		if count.add(c.doubted); count.heads >= size {
			return c.through
		}
	}
	return 0
}
