package paxos

// quorums are the four thresholds of the protocol.
//
//	replicas  majority  fast  first  rest
//	       1         1     1      1     1
//	       3         2     3      1     1
//	       5         3     4      2     3
//	       7         4     6      2     3
type quorums struct {
	// majority promises a ballot and chooses an extension.
	majority int
	// fast clean votes choose a command.
	fast int
	// first clean votes mean that a command may have been chosen fast: they
	// are all that any rest voters are sure to share with a fast quorum.
	first int
	// rest votes let the coordinator place a command. It never exceeds a
	// majority, or a majority alone could not make progress.
	rest int
}

func quorumsOf(replicas int) quorums {
	majority := replicas/2 + 1
	spare := (majority - 1) / 2 // how many replicas a fast quorum can do without
	return quorums{
		majority: majority,
		fast:     replicas - spare,
		first:    spare + 1,
		rest:     2*spare + 1,
	}
}
