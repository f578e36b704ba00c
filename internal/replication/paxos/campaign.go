package paxos

// This file begins and ends this replica's own ballots. election.go says when.

// watchCoordinator works out whom this replica follows, and campaigns if that is nobody.
func (e *election) watchCoordinator() {
	eligible := e.eligible()
	if !eligible {
		e.stepDown()
	}
	following := e.cfg.ID
	if !e.coordinator.leads() {
		following = e.findCoordinator(e.acceptor.promised)
	}
	if following != e.following {
		e.following = following
		e.health.announce()
	}
	e.watchProgress()
	if e.watch(e.timing.now, eligible && e.health.majorityWith(wantsElection)) {
		e.stand()
	}
	if c := e.campaign; c != nil && c.resend.Attempt(e.timing.now, e.cfg.Timeouts.Heartbeat) {
		e.peers.broadcast(&prepare{c.ballot})
	}
}

// eligible reports whether this replica could do a coordinator's job.
func (e *election) eligible() bool {
	// A replica whose log has long been full leaves the job to others, if a majority of them have room.
	crowdedOut := e.timing.now-e.health.roomAt > e.cfg.Timeouts.Dead && e.peers.voters(hasRoom).Reaches(e.cfg.quorum().majority)
	// The others' promises can elect a replica whose own disk has hung, but it
	// cannot serve them the history that they lack, nor be part of a majority
	// that could choose anything.
	return !e.resigned && e.health.caughtUp && !crowdedOut && !e.health.stuck() && e.health.HasMajority() && !e.recorder.capacity.Replacing
}

// stand is phase 1a.
func (e *election) stand() {
	m := e.begin(max(e.acceptor.promised.round, e.learner.proposal.ballot.round), e.ownLane())
	e.peers.broadcast(m)
	e.hearPrepare(e.cfg.ID, m)
}

func (e *election) hearPrepare(from int, m *prepare) {
	if !e.self.Voting() || m.ballot.less(e.acceptor.promised) {
		return
	}
	if m.ballot != e.acceptor.promised {
		e.giveTime(e.timing.now, m.ballot.owner.Replica)
		e.promise(m.ballot)
	}
	e.acceptor.owesPromise[from] = m.ballot
}

func (e *election) promise(b ballot) {
	if e.acceptor.promise(b) {
		e.yieldTo(b)
	}
}

// countPromises makes this replica the coordinator, if phase 1 has ended, and then returns its first phase 2a.
func (e *election) countPromises() (opening *extend) {
	if e.campaign == nil {
		return nil
	}
	adopted, won := e.count(e.base, e.receiver.gatherTail)
	if !won {
		return nil
	}
	if len(adopted) > 0 {
		e.cfg.Trace.Print("adopted an unchosen tail")
	}
	opening = e.coordinator.begin(e.campaign.ballot, adopted)
	e.campaign, e.following, e.won = nil, e.cfg.ID, e.won+1
	e.health.announce()
	return opening
}

// yieldTo abandons any ballot of this replica's that is lower than b.
func (e *election) yieldTo(b ballot) {
	lead, campaign := e.coordinator.lead, e.campaign
	if lead != nil && lead.ballot.less(b) {
		// A near peer may tell of the ballot before its far owner can. Standing again at once would begin a duel.
		e.giveTime(e.timing.now, b.owner.Replica)
	}
	if lead != nil && lead.ballot.less(b) || campaign != nil && campaign.ballot.less(b) {
		e.stepDown()
	}
}

func (e *election) stepDown() { e.coordinator.lead, e.campaign = nil, nil }

// Resign makes this replica give up coordinating for good, before it stops.
func (e *election) Resign() {
	e.resigned = true
	e.stepDown()
}

func (e *election) stepDownUnlessVoting() {
	if !e.self.Voting() {
		e.stepDown()
	}
}

// MayCoordinate reports whether this replica leads a ballot or stands for one, and so needs Time.Cluster.
func (e *election) MayCoordinate() bool { return e.coordinator.leads() || e.campaign != nil }
