package paxos

// This file passes a classic ballot between the roles, from its promises on. campaign.go begins it.

// sendPromises is phase 1b.
func (n *Node) sendPromises() {
	for id := range n.cfg.Replicas {
		if m := n.acceptor.takePromise(id); m != nil {
			n.tell(id, m)
		}
	}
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
	n.election.yieldTo(m.ballot)
	if kept := n.learner.hearExtend(m); !kept {
		n.health.droppedAt = n.timing.now
	}
}

// accept is phase 2b. It takes as much of the proposal as it can, in order. An extension only
// names its commands, so it waits until their batches are in the log: what is chosen must be on
// a majority's disks.
func (n *Node) accept() {
	p := &n.learner.proposal
	if p.ballot.less(n.acceptor.promised) || n.recorder.capacity.Replacing {
		return
	}
	var run []*extension
	for e := n.acceptor.next(p, run); e != nil && n.receiver.gather(e, p.ballot.owner.Replica); e = n.acceptor.next(p, run) {
		if n.sentry.stopIfSuperseded(e) {
			return
		}
		run = append(run, e)
	}
	if len(run) > 0 && run[len(run)-1].index >= p.whole {
		n.election.promise(p.ballot)
		n.acceptor.accept(p.ballot, run)
	}
}

// sendAcceptance tells every learner how much is durably accepted here.
func (n *Node) sendAcceptance(again bool) {
	if a, ok := n.acceptor.takeAcceptance(again); ok {
		n.learner.hearAcceptance(n.sender(), a)
		n.peers.broadcast(&acceptance{a.ballot, a.length}) // a copy, so that only news is put on the heap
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
	} else if p.refetch.Attempt(n.timing.now, n.cfg.Timeouts.Missing()) {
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
