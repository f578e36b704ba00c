package session

import "time"

// A replica answers a command only once it has applied all that was chosen before. So one whose executor is a few
// milliseconds behind makes each of its answers that much later, though another would have had it at once. Its slow
// replies would also shrink the credit for all. Such a replica lags, and gets only probes until it has caught up.
//
// Packs are compared by the order of their answers, and not by their round trips. So what delays all replicas makes none lag.

const (
	// A pack may be passed by leastLag, or by a lagShare'th of a round trip. A line pays for leaving
	// its link with the wait for what it has there, so it is better to leave early (journal/10200).
	leastLag = 1500 * time.Microsecond
	lagShare = 4
)

// dueOrder is the order in which packs would be answered if the replicas were equally prompt.
func (l *link) dueOrder(sentAt time.Duration) time.Duration { return sentAt + l.distance.trip }

// lagOf is how much later than a pack another was due, that has already been answered.
func (ls *links) lagOf(l *link, sentAt time.Duration) time.Duration {
	return ls.answeredUpTo - l.dueOrder(sentAt)
}

func (ls *links) mostLag() time.Duration { return max(leastLag, ls.trip.mean/lagShare) }

// noteAnswer takes a pack's first outcome.
func (ls *links) noteAnswer(p *pack) {
	ls.answeredUpTo = max(ls.answeredUpTo, p.link.dueOrder(p.sentAt))
	if ls.lagOf(p.link, p.sentAt) <= ls.mostLag()/2 {
		p.link.lags = false
	}
}

// findLaggards goes by the packs that still wait.
func (ls *links) findLaggards() {
	for i := range ls.all {
		l := &ls.all[i]
		sentAt, waits := l.waitingSince()
		if waits && ls.lagOf(l, sentAt) > ls.mostLag() {
			l.lags = true
		}
	}
}
