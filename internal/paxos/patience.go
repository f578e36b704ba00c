package paxos

import "time"

// A coordinator can be heard on time and still be of no use. Its links may have long queues, or
// the majority that it reaches may include a replica that accepts nothing. So each replica
// also watches what it is there for: that batches get settled.
//
// A replica whose patience has ended goes on following. It only says so in its heartbeats, and
// counts as one without a coordinator in the pre-vote. So nothing happens unless a majority agrees.

// maxPatienceDoublings bounds the wait at sixteen times the first.
const maxPatienceDoublings = 4

// patience is how long this replica goes on waiting for one coordinator.
type patience struct {
	// The coordinator of this ballot has been followed since then, by the Listened clock.
	ballot ballot
	since  time.Duration
	// ended holds while a batch is overdue, and hasEnded until the next coordinator.
	ended, hasEnded bool
	// doublings counts the coordinators that were given up since batches were last prompt for long.
	// If the whole cluster is slow, another election is no help, and would only slow it more.
	doublings int
	slowAt    time.Duration
}

// watchProgress works out whether the oldest batch has waited too long for the present coordinator.
func (n *Node) watchProgress() {
	p, now, least := &n.election.patience, n.Listened(), n.cfg.Timeouts.Unsettled()
	if b := n.followedBallot(); b.round > 0 && b != p.ballot {
		p.beginWith(b, now)
	}
	oldest := n.lanes.oldestTakenAt(now)
	if now-oldest > least/2 {
		p.slowAt = now
	} else if now-p.slowAt > least<<maxPatienceDoublings {
		p.doublings = 0
	}
	switch {
	case now-max(p.since, oldest) <= least<<p.doublings:
		p.ended = false
	case !p.ended && n.election.following != nobody && n.learner.next() == nil: // or else the delay is this replica's own
		n.cfg.Trace.Print("lost patience with a coordinator")
		p.ended, p.hasEnded = true, true
	}
}

func (p *patience) beginWith(b ballot, now time.Duration) {
	if p.hasEnded {
		p.doublings = min(p.doublings+1, maxPatienceDoublings)
	}
	p.ballot, p.since, p.ended, p.hasEnded = b, now, false, false
}

// followedBallot is zero while there is no coordinator.
func (n *Node) followedBallot() ballot {
	switch following := n.election.following; {
	case n.coordinator.leads():
		return n.coordinator.lead.ballot
	case following == nobody:
		return ballot{}
	default:
		return n.peers.list[following].status.leads.ballot
	}
}

// oldestTakenAt returns when the oldest unsettled batch was taken, or now if there is none.
func (ls *lanes) oldestTakenAt(now time.Duration) time.Duration {
	oldest := now
	for _, l := range ls.all {
		if len(l.slots) > 0 {
			oldest = min(oldest, l.slots[0].takenAt)
		}
	}
	return oldest
}
