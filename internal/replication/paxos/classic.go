package paxos

// This file is one classic ballot from start to end, as it passes between the roles.

// watchCoordinator works out whom this replica follows, and campaigns if that is nobody.
func (n *Node) watchCoordinator() {
	e, eligible := &n.election, n.eligible()
	if !eligible {
		n.stepDown()
	}
	following := n.cfg.ID
	if !n.coordinator.leads() {
		following = e.findCoordinator(n.acceptor.promised)
	}
	if following != e.following {
		e.following = following
		n.announce()
	}
	n.watchProgress()
	if e.watch(n.now, eligible && n.majorityWith(wantsElection)) {
		n.campaign()
	}
	if c := e.campaign; c != nil && c.resend.Attempt(n.now, n.cfg.Timeouts.Heartbeat) {
		n.peers.broadcast(&prepare{c.ballot})
	}
}

// eligible reports whether this replica could do a coordinator's job.
func (n *Node) eligible() bool {
	// A replica whose log has long been full leaves the job to others, if a majority of them have room.
	crowdedOut := n.now-n.health.roomAt > n.cfg.Timeouts.Dead && n.peers.voters(hasRoom).Reaches(n.cfg.quorum().majority)
	// The others' promises can elect a replica whose own disk has hung, but it
	// cannot serve them the history that they lack, nor be part of a majority
	// that could choose anything.
	return !n.election.resigned && n.health.caughtUp && !crowdedOut && !n.stuck() && n.HasMajority() && !n.capacity.Replacing
}

// campaign is phase 1a.
func (n *Node) campaign() {
	m := n.election.begin(max(n.acceptor.promised.round, n.learner.proposal.ballot.round), n.ownLane())
	n.peers.broadcast(m)
	n.hearPrepare(n.cfg.ID, m)
}

func (n *Node) hearPrepare(from int, m *prepare) {
	if !n.self.Voting() || m.ballot.less(n.acceptor.promised) {
		return
	}
	if m.ballot != n.acceptor.promised {
		n.election.giveTime(n.now, m.ballot.owner.Replica)
		n.promise(m.ballot)
	}
	n.acceptor.owesPromise[from] = m.ballot
}

func (n *Node) promise(b ballot) {
	if n.acceptor.promise(b) {
		n.yieldTo(b)
	}
}

// sendPromises is phase 1b.
func (n *Node) sendPromises() {
	for id := range n.cfg.Replicas {
		if m := n.acceptor.takePromise(id); m != nil {
			n.tell(id, m)
		}
	}
}

// countPromises makes this replica the coordinator, if phase 1 has ended.
func (n *Node) countPromises() {
	e := &n.election
	if e.campaign == nil {
		return
	}
	adopted, won := e.count(n.base, n.gatherTail)
	if !won {
		return
	}
	if len(adopted) > 0 {
		n.cfg.Trace.Print("adopted an unchosen tail")
	}
	opening := n.coordinator.begin(e.campaign.ballot, adopted)
	e.campaign, e.following, e.won = nil, n.cfg.ID, e.won+1
	n.publish(opening)
	n.announce()
}

// publish is phase 2a.
func (n *Node) publish(m *extend) {
	n.peers.broadcast(m)
	n.hearExtend(m)
}

func (n *Node) hearExtend(m *extend) {
	if m.ballot.less(n.learner.proposal.ballot) {
		return
	}
	n.yieldTo(m.ballot)
	if kept := n.learner.hearExtend(m); !kept {
		n.health.droppedAt = n.now
	}
}

// accept is phase 2b. It takes as much of the proposal as it can, in order. An extension only
// names its commands, so it waits until their batches are in the log: what is chosen must be on
// a majority's disks.
func (n *Node) accept() {
	p := &n.learner.proposal
	if p.ballot.less(n.acceptor.promised) || n.capacity.Replacing {
		return
	}
	var run []*extension
	for e := n.acceptor.next(p, run); e != nil && n.gather(e, p.ballot.owner.Replica); e = n.acceptor.next(p, run) {
		if n.stopIfSuperseded(e) {
			return
		}
		run = append(run, e)
	}
	if len(run) > 0 && run[len(run)-1].index >= p.whole {
		n.promise(p.ballot)
		n.acceptor.accept(p.ballot, run)
	}
}

// sendAcceptance tells every learner how much is durably accepted here.
func (n *Node) sendAcceptance(again bool) {
	if a, ok := n.acceptor.takeAcceptance(again); ok {
		n.learner.hearAcceptance(n.sender(), a)
		n.peers.broadcast(&a)
	}
}

// refetchProposal asks the coordinator for extensions that were lost on the way.
func (n *Node) refetchProposal() {
	p, coordinator := &n.learner.proposal, n.election.following
	if coordinator == nobody || coordinator == n.cfg.ID {
		return
	}
	leads, from := n.peers.list[coordinator].status.leads, n.base.length+1
	for leads.ballot == p.ballot && p.extensions[from] != nil {
		from++
	}
	if from > leads.length {
		p.refetch.Reset()
	} else if p.refetch.Attempt(n.now, n.cfg.Timeouts.Missing()) {
		n.peers.send(coordinator, &fetchProposal{from})
	}
}

func (n *Node) serveProposal(to int, m *fetchProposal) {
	if !n.coordinator.leads() {
		return
	}
	var run []*extension
	p := &n.learner.proposal
	for i := max(m.from, n.base.length+1); p.extensions[i] != nil; i++ {
		run = append(run, p.extensions[i])
	}
	n.peers.send(to, &extend{p.ballot, p.whole, run})
}

// yieldTo abandons any ballot of this replica's that is lower than b.
func (n *Node) yieldTo(b ballot) {
	lead, campaign := n.coordinator.lead, n.election.campaign
	if lead != nil && lead.ballot.less(b) {
		// A near peer may tell of the ballot before its far owner can. Standing again at once would begin a duel.
		n.election.giveTime(n.now, b.owner.Replica)
	}
	if lead != nil && lead.ballot.less(b) || campaign != nil && campaign.ballot.less(b) {
		n.stepDown()
	}
}

func (n *Node) stepDown() { n.coordinator.lead, n.election.campaign = nil, nil }

// Resign makes this replica give up coordinating for good, before it stops.
func (n *Node) Resign() {
	n.election.resigned = true
	n.stepDown()
}
