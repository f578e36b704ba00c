package paxos

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// quorums are the four thresholds of the protocol.
//
//	replicas  majority  fast  maybeChosen  place
//	       1         1     1            1      1
//	       3         2     3            1      1
//	       5         3     4            2      3
//	       7         4     6            2      3
type quorums struct {
	// majority promises a ballot and chooses an extension.
	majority int
	// fast clean votes choose a command.
	fast int
	// maybeChosen clean votes mean that a command may have been chosen fast. A fast quorum
	// is sure to share only so many members with those whose votes let a command be placed.
	maybeChosen int
	// place votes, clean or not, let the coordinator place a command. That is never more
	// than a majority, or a majority alone could not make progress.
	place int
}

func quorumsOf(replicas int) quorums {
	majority := quorum.Majority(replicas)
	spare := (majority - 1) / 2 // how many replicas a fast quorum can do without
	return quorums{
		majority:    majority,
		fast:        replicas - spare,
		maybeChosen: spare + 1,
		place:       2*spare + 1,
	}
}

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
