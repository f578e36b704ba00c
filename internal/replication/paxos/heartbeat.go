package paxos

import (
	"slices"
	"time"
)

// health is how well this replica is keeping up, which its heartbeats report.
type health struct {
	// roomAt is when the log last had room, and loggingAt when it last also had nothing to sync.
	roomAt, loggingAt time.Duration
	// The replica is trying to reach the base chasing, which its peers had at chasingSince. Its
	// own was then chasingFrom.
	caughtUp             bool
	chasing, chasingFrom uint64
	chasingSince         time.Duration
	// droppedAt is when a batch or an extension last came too early to be kept.
	droppedAt time.Duration
	// fetching means that it is so far behind that live traffic would be of no use.
	fetching bool
}

func (h *health) watchLog(now time.Duration, room, syncing bool) {
	if room {
		h.roomAt = now
	}
	if room && !syncing {
		h.loggingAt = now
	}
}

// watchLag decides whether the replica is caught up. Under load it is never quite level with
// its peers. So it notes their base, and counts as caught up for as long as it keeps reaching
// that within the allowed time.
func (h *health) watchLag(now time.Duration, base, target uint64, allowed time.Duration) {
	late := now-h.chasingSince > allowed
	if base >= min(h.chasing, target) {
		// A replica that was behind must have had some way to go, or being in time proves nothing.
		h.caughtUp = base >= target || !late && (h.caughtUp || h.chasing > h.chasingFrom)
		h.chasing, h.chasingFrom, h.chasingSince = target, base, now
	} else if late {
		h.caughtUp = false
	}
}

// stuck reports that the disk has taken nothing for so long that the others
// should stop counting on this replica.
func (n *Node) stuck() bool { return n.now-n.health.loggingAt > n.cfg.Timeouts.Stuck() }

// announce brings the next heartbeat forward.
func (n *Node) announce() { n.heartbeatAt = 0 }

// heartbeat tells every peer this replica's state. It repeats whatever a lost
// message would have said, or shows the receiver what to ask for.
func (n *Node) heartbeat() {
	n.heartbeatAt = n.now + n.cfg.Timeouts.Heartbeat
	s := status{
		voting: n.self.Voting() && !n.stuck(), eligible: n.eligible(), follows: n.election.following != nobody,
		impatient: n.election.patience.ended, room: n.room(), fetching: n.health.fetching, promised: n.acceptor.promised,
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
	if n.stopIfRewound(n.isBehindItself(s)) {
		return
	}
	p := &n.peers.list[by.id]
	p.status, p.needs = *s, by.needs
	p.echo.raise(by.incarnation, s.yours)
	n.self.CheckStale(s.yours)
	n.stepDownUnlessVoting()
	n.hearBase(s)
	if s.voting {
		n.yieldTo(s.promised)
	}
	for _, t := range s.taken {
		if l := n.lanes.open(t.lane); l != nil {
			l.hear(t.position, by.id)
		}
	}
}

// Lost says that a peer's connections have closed. It counts as dead until it is
// heard again, without the usual wait. A false alarm starts no election, since
// that takes a majority.
func (n *Node) Lost(id int) {
	n.peers.Lost(id)
	n.announce()
}

// Fetching says whether this replica is so far behind that batches, votes and
// extensions would be of no use to it. Peers then leave its link to the catch-up.
func (n *Node) Fetching(on bool) {
	if on != n.health.fetching {
		n.health.fetching = on
		n.announce()
	}
}

// HasMajority reports whether this replica votes and is in touch with enough
// other voters to make a majority.
func (n *Node) HasMajority() bool { return n.self.Voting() && n.majorityWith(anyStatus) }

// MajorityIsLed reports whether this replica makes a majority with voters that say they have a coordinator.
// That one then gets this replica's batches from them, if it cannot get them directly.
func (n *Node) MajorityIsLed() bool { return n.self.Voting() && n.majorityWith(isLed) }

// Listened is a clock that leaves out this replica's own stalls.
func (n *Node) Listened() time.Duration { return n.peers.Listened() }

// majorityWith reports whether this replica and the voters that pass a test make a majority.
func (n *Node) majorityWith(test func(*status) bool) bool {
	count := n.peers.voters(test)
	count.Add(n.cfg.ID, n.self.Needs())
	return count.Reaches(n.cfg.quorum().majority)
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

// FurthestBase returns the highest base among this replica and its live peers.
func (n *Node) FurthestBase() uint64 { return n.peers.furthestBase(n.base.length) }

// Dropping reports that some live traffic has lately come too early to be kept.
func (n *Node) Dropping() bool {
	return n.health.droppedAt != 0 && n.now-n.health.droppedAt < n.cfg.Timeouts.Heartbeat
}

// NextIsOnItsWay reports that whatever the next extension still needs may only be late.
// A link keeps its order, so it is lost only once its sender has said that it is further on.
func (n *Node) NextIsOnItsWay() bool {
	maySend := func(id int) bool { return n.peers.Punctual(id) && n.peers.list[id].status.base <= n.base.length }
	e := n.learner.proposal.extensions[n.base.length+1]
	if e == nil {
		return maySend(n.learner.proposal.ballot.owner.Replica)
	}
	return !slices.ContainsFunc(e.parts, func(p part) bool {
		return n.lanes.closed(p.lane) || p.last() > n.lanes.taken(p.lane) && !maySend(p.lane.Replica)
	})
}
