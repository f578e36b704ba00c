package paxos

// heartbeat tells every peer this replica's state. It repeats whatever a lost
// message would have said, or shows the receiver what to ask for.
func (n *Node) heartbeat() {
	n.health.heartbeatAt = n.timing.now + n.cfg.Timeouts.Heartbeat
	s := status{
		voting: n.self.Voting() && !n.health.stuck(), eligible: n.election.eligible(), follows: n.election.following != nobody,
		impatient: n.election.patience.ended, room: n.recorder.room(), fetching: n.health.fetching, promised: n.acceptor.promised,
		base: n.base.length, baseOrigin: n.base.origin, chosenIn: n.base.chosenIn, loggedBase: n.log.durable.base,
	}
	if lead := n.coordinator.lead; lead != nil {
		s.leads = acceptance{lead.ballot, lead.length}
	}
	for _, l := range n.lanes.all {
		s.taken = append(s.taken, lanePosition{l.id, l.taken()})
	}
	for id := range n.cfg.Replicas {
		if n.peers.Alive(id) {
			s.hears |= 1 << id
		}
	}
	n.peers.Decay()
	for id := range n.cfg.Replicas {
		s.yours = n.self.Seen(id)
		n.peers.send(id, &s)
	}
}

func (n *Node) hearStatus(by sender, s *status) {
	if n.sentry.stopIfRewound(n.sentry.isBehindItself(s)) {
		return
	}
	p := &n.peers.list[by.id]
	p.status, p.needs = *s, by.needs
	p.echo.raise(by.incarnation, s.yours)
	n.self.CheckStale(s.yours)
	n.election.stepDownUnlessVoting()
	n.receiver.hearBase(s)
	if s.voting {
		n.election.yieldTo(s.promised)
	}
	for _, t := range s.taken {
		if l := n.lanes.open(t.lane); l != nil {
			l.hear(t.position, by.id)
		}
	}
}

// Peer is what a Node's owner may know of another replica.
type Peer struct {
	Connected, Voting, Coordinator, Fetching bool
	Base                                     uint64
}

// Peer describes another replica.
func (n *Node) Peer(id int) Peer {
	s := &n.peers.list[id].status
	return Peer{n.peers.connected(id), s.voting, n.election.following == id, s.fetching, s.base}
}
