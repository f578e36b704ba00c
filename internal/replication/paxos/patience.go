package paxos

import "time"

// A coordinator can be heard on time and still be of no use. Its links may have long queues, or
// the majority that it reaches may include a replica that accepts nothing. So each replica
// also watches what it is there for: that batches get settled.
//
// Settling may also be slow without ever being overdue. The votes show whose fault that is, since they
// need no coordinator, and take the same links and disks: see probe.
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
	probe     probe
}

// probe times one batch after another, from its votes to its settling. With a sound coordinator
// that takes about twice what the votes did, however slow the cluster is.
type probe struct {
	slot *slot
	// votedAt is when a majority had voted on it, once voted is set.
	votedAt     time.Duration
	voted, late bool
	// The last lateInARow were late, from firstLateAt to lastLateAt.
	lateInARow              int
	firstLateAt, lastLateAt time.Duration
}

const (
	// A batch is late if it waits for its coordinator so many times as long as for its votes.
	lateTimesVotes = 4
	// A stall makes one or two late.
	leastLateInARow = 3
)

// consider takes a new batch, if the last one is settled.
func (p *probe) consider(s *slot) {
	if p.slot != nil && !p.slot.gone {
		return
	}
	if !p.late {
		p.lateInARow = 0
	}
	p.slot, p.voted, p.late = s, false, false
}

func (p *probe) countVotes(now time.Duration, majority int) {
	if p.slot != nil && !p.voted && p.slot.durableVotes() >= majority {
		p.voted, p.votedAt = true, now
	}
}

// lag is how long the batch has waited for the coordinator, or zero as long as its votes would explain that.
// A batch from another site arrives together with that site's votes, so they count as taking at least the distance.
func (p *probe) lag(now, distance time.Duration) time.Duration {
	if !p.voted || p.slot.gone || now-p.votedAt <= lateTimesVotes*max(p.votedAt-p.slot.takenAt, distance) {
		return 0
	}
	return now - p.votedAt
}

func (p *probe) markLate(now time.Duration) {
	if p.late {
		return
	}
	if p.lateInARow == 0 {
		p.firstLateAt = now
	}
	p.late, p.lateInARow, p.lastLateAt = true, p.lateInARow+1, now
}

func (p *probe) lateThroughout(span time.Duration) bool {
	return p.lateInARow >= leastLateInARow && p.lastLateAt-p.firstLateAt >= span
}

// watchProgress works out whether batches wait too long for the present coordinator.
func (e *election) watchProgress() {
	p, now, least := &e.patience, e.peers.Listened(), max(e.cfg.Timeouts.Unsettled(), lateTimesVotes*e.timing.distance)
	if b := e.followedBallot(); b.round > 0 && b != p.ballot {
		p.beginWith(b, now)
	}
	oldest, lag := e.lanes.oldestTakenAt(now), p.probe.lag(now, e.timing.distance)
	waitsForOthers := e.learner.next() == nil // or else the delay is this replica's own
	if lag > e.cfg.Timeouts.Lagging()<<p.doublings && waitsForOthers {
		p.probe.markLate(now)
	}
	if now-oldest > least/2 || lag > e.cfg.Timeouts.Lagging() {
		p.slowAt = now
	} else if now-p.slowAt > least<<maxPatienceDoublings {
		p.doublings = 0
	}
	switch {
	case now-max(p.since, oldest) <= least<<p.doublings && !p.probe.lateThroughout(2*least):
		p.ended = false
	case !p.ended && e.following != nobody && waitsForOthers:
		e.cfg.Trace.Print("lost patience with a coordinator")
		p.ended, p.hasEnded = true, true
	}
}

func (p *patience) beginWith(b ballot, now time.Duration) {
	if p.hasEnded {
		p.doublings = min(p.doublings+1, maxPatienceDoublings)
	}
	p.ballot, p.since, p.ended, p.hasEnded = b, now, false, false
	p.probe = probe{}
}

// followedBallot is zero while there is no coordinator.
func (e *election) followedBallot() ballot {
	switch following := e.following; {
	case e.coordinator.leads():
		return e.coordinator.lead.ballot
	case following == nobody:
		return ballot{}
	default:
		return e.peers.list[following].status.leads.ballot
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
