package paxos

// This file passes the fast ballot's votes between the roles. receiver.go has them cast.

// sendVotes sends each replica, this one included, the votes that are new to it.
func (n *Node) sendVotes(again bool) {
	m := &n.peers.scratchVotes
	m.member = n.self.Member()
	if n.base.judgesStamps() {
		m.time = n.timing.ofVoter()
	}
	for id := range n.cfg.Replicas {
		if n.acceptor.takeVotes(m, id, id == n.election.following, again) {
			n.tell(id, m)
		}
	}
}

func (n *Node) hearVotes(by sender, m *votes) {
	if !n.self.Voting() {
		return
	}
	if request := n.fastLearner.hearVotes(n.timing.now, by, m); request != nil {
		n.peers.send(by.id, request)
	}
}
