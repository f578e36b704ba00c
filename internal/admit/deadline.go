package admit

import "time"

// shortShare is the part of a named deadline that may be spent waiting under overload.
const shortShare = 8

// mayWait is how old a command may be when it is sent on, if its caller is to
// have the answer in time. Round trips can only be measured by sending, so
// however long they seem, half the patience is left for waiting.
func mayWait(patience, trip time.Duration) time.Duration {
	return patience - min(trip*3/2, patience/2)
}

// deadline is when the caller of a source's first command stops waiting.
func (q *Queue) deadline(s *Source) time.Duration {
	switch a := &s.arrivals[s.first]; {
	case a.patience > 0:
		return a.at + a.patience
	case s.bulk.Load():
		// A loader waits for as long as the queue moves, and through a long stall.
		return max(a.queuedAt, q.movedAt) + 4*q.config.Deadline
	default:
		return a.at + q.config.Deadline
	}
}

// late reports whether a source's first command must be refused.
func (q *Queue) late(now time.Duration, u *user, s *Source) bool {
	a := &s.arrivals[s.first]
	if a.patience > 0 && now-a.at > mayWait(a.patience, q.credit.lately) || now > q.deadline(s) {
		return true
	}
	if !q.Overloaded() || s.bulk.Load() {
		return false
	}
	// The short deadline. It spares a user that keeps within its share, so by
	// itself a slow cluster refuses nothing, and cannot keep overload going.
	named := a.patience / shortShare
	return u.queued > q.share() && (now-a.queuedAt > max(q.credit.aim()/4, named) || a.queuedAt-a.at > q.credit.aim()+named)
}

// share is how many commands one user may have waiting under overload: enough to
// take up the free credit, and a quarter of the rest as it comes back.
func (q *Queue) share() int { return max(q.credit.free(), 0) + q.credit.limit/4 }

// stale is the age at which, under overload, a socket has a backlog to be rid of.
func (q *Queue) stale() time.Duration { return 2 * q.credit.aim() }
