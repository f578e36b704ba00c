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
	// ended holds while a batch is overdue by either limit.
	ended bool
	// One limit is for any batch, from when it was taken. The other is for the probe, from when it had its votes.
	sinceTaken, sinceVoted limit
	probe                  probe
	// chosen is how much was known to be, at the last look.
	chosen uint64
}

// limit is a wait that doubles with each coordinator that has overrun it, until batches have been prompt for long.
// If the whole cluster is slow, another election is no help, and would only slow it more.
type limit struct {
	doublings int
	overrun   bool
	slowAt    time.Duration
}

// isPassed judges a wait. least is the limit before any doubling, and calm is how long it takes to get back to that.
func (l *limit) isPassed(now, wait, least, calm time.Duration) bool {
	if wait > least/2 {
		l.slowAt = now
	} else if now-l.slowAt > calm {
		l.doublings = 0
	}
	return wait > least<<l.doublings
}

func (l *limit) changeCoordinator() {
	if l.overrun {
		l.doublings, l.overrun = min(l.doublings+1, maxPatienceDoublings), false
	}
}

// probe times one batch after another, from its votes to its settling. With a sound coordinator
// that takes about twice what the votes did, however slow the cluster is.
type probe struct {
	slot *slot
	// Once voted is set, a majority's votes took so long, and the coordinator is to blame from blamedAt on.
	voted               bool
	votesTook, blamedAt time.Duration
}

// A batch is late if it waits for its coordinator so many times as long as for its votes.
const lateTimesVotes = 4

// consider takes a new batch, if the last one is settled.
func (p *probe) consider(s *slot) {
	if p.slot == nil || p.slot.gone {
		*p = probe{slot: s}
	}
}

func (p *probe) countVotes(now time.Duration, majority int) {
	if p.slot != nil && !p.voted && p.slot.durableVotes() >= majority {
		p.voted, p.votesTook, p.blamedAt = true, now-p.slot.takenAt, now
	}
}

// lag is how long the batch has waited for the coordinator, or zero as long as its votes would explain that.
// A batch from another site arrives together with that site's votes, so they count as taking at least the distance.
func (p *probe) lag(now, distance time.Duration) time.Duration {
	if !p.voted || p.slot.gone || now-p.blamedAt <= lateTimesVotes*max(p.votesTook, distance) {
		return 0
	}
	return now - p.blamedAt
}

// watchProgress works out whether batches wait too long for the present coordinator. One that
// lags gets no longer than one that is silent, since its successor must work off all that piles up meanwhile.
func (e *election) watchProgress() {
	p, now, distance := &e.patience, e.peers.Listened(), e.timing.distance
	if b := e.followedBallot(); b.round > 0 && b != p.ballot {
		p.beginWith(b, now)
	}
	unsettled, excused := max(e.cfg.Timeouts.Unsettled(), lateTimesVotes*distance), min(e.peers.Excused(distance), e.cfg.Timeouts.Lagging())
	waitsForOthers := e.waitsForOthers()
	diskStalls := e.log.syncing && e.timing.now-e.log.sealedAt > max(excused/2, p.probe.votesTook)
	if diskStalls || !waitsForOthers { // a disk that is shared holds up every acceptance
		p.probe.blamedAt = now
	}
	calm := unsettled << maxPatienceDoublings
	stuck := p.sinceTaken.isPassed(now, now-max(p.since, e.lanes.oldestTakenAt(now)), unsettled, calm)
	lags := p.sinceVoted.isPassed(now, p.probe.lag(now, distance), excused, calm)
	switch {
	case !stuck && !lags:
		e.setImpatient(false)
	case e.following != nobody && waitsForOthers:
		p.sinceTaken.overrun, p.sinceVoted.overrun = p.sinceTaken.overrun || stuck, p.sinceVoted.overrun || lags
		e.setImpatient(true)
	}
}

// waitsForOthers reports false if the delay is this replica's own: it has not learned all that was chosen by its last turn.
func (e *election) waitsForOthers() bool {
	unlearned := e.base.length < e.patience.chosen && e.learner.next() != nil
	e.patience.chosen = max(e.learner.chosenThrough(), e.base.length+uint64(len(e.learner.known)))
	return !unlearned
}

func (e *election) setImpatient(impatient bool) {
	if impatient == e.patience.ended {
		return
	}
	if e.patience.ended = impatient; impatient {
		e.cfg.Trace.Print("lost patience with a coordinator")
	}
	e.health.announce()
}

func (p *patience) beginWith(b ballot, now time.Duration) {
	p.sinceTaken.changeCoordinator()
	p.sinceVoted.changeCoordinator()
	p.ballot, p.since, p.ended, p.probe = b, now, false, probe{}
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
