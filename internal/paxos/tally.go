package paxos

// ripen queues a slot for learnFast once it has enough durable votes.
func (n *Node) ripen(s *slot) {
	durable := 0
	for i := range s.votes {
		if s.votes[i].durable {
			durable++
		}
	}
	if durable >= n.quorum.fast && !s.queued {
		s.queued = true
		n.ripe = append(n.ripe, s)
	}
}

// learnFast applies the commands that have a fast quorum of clean votes.
func (n *Node) learnFast() {
	waiting := n.ripe[:0]
	for _, s := range n.ripe {
		if s.queued = !s.gone && (!n.host.MayApply(true) || n.tally(s)); s.queued {
			waiting = append(waiting, s)
		}
	}
	clear(n.ripe[len(waiting):])
	n.ripe = waiting
}

// tally counts a slot's votes, and reports whether some must wait for the base.
func (n *Node) tally(s *slot) (again bool) {
	var clean counter
	for i := range n.peers {
		switch v := &s.votes[i]; {
		case !v.durable:
		case v.base > n.base:
			// The vote may be clean only because a conflicting command had
			// been settled, which must be applied here first.
			again = true
		case v.base < n.eraStart:
			// A Join may have released that voter from its vote.
		default:
			clean.add(v.clean)
		}
	}
	n.apply(s, clean[n.quorum.fast], true)
	return again
}
