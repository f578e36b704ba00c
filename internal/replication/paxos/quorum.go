package paxos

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
	majority := replicas/2 + 1
	spare := (majority - 1) / 2 // how many replicas a fast quorum can do without
	return quorums{
		majority:    majority,
		fast:        replicas - spare,
		maybeChosen: spare + 1,
		place:       2*spare + 1,
	}
}
