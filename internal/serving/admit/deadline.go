package admit

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// shortShare is the part of a named deadline that they may wait, if that is
	// longer. A queue so short drains soon after the overload.
	shortShare = 16
	// margin is kept in hand before a named deadline, for the slowest round trips.
	margin = 30 * time.Millisecond
	// outageDeadlines is how many default deadlines a deep pipeline waits while
	// nothing at all leaves the queue. That is an outage, and not an overload.
	outageDeadlines = 4
)

// MayWait is how old a command may be when it is sent on, if its caller has named
// that timeout and is to have the answer in time.
func MayWait(timeout time.Duration) time.Duration { return timeout - min(margin, timeout/2) }

func mayWaitOverloaded(timeout time.Duration) time.Duration {
	return max(timeouts.OverloadedWait, timeout/shortShare)
}

// deadline is when the caller of a source's first command stops waiting.
func (q *Queue) deadline(s *Source) time.Duration {
	switch a := s.oldest(); {
	case a.timeout >= q.config.Deadline: // which an edge names for a caller that names none
		return a.at + a.timeout
	case a.timeout > 0:
		return a.at + a.timeout
	case s.deep:
		return max(a.queuedAt, q.movedAt) + q.Outage()
	default:
		return a.at + q.config.Deadline
	}
}

// Outage is how long a deep pipeline waits while nothing at all is served.
func (q *Queue) Outage() time.Duration { return outageDeadlines * q.config.Deadline }

// Hold says that the time up to now was no outage, though nothing may have been served.
func (q *Queue) Hold(now time.Duration) { q.movedAt = now }

// RefuseOutlasted is for an outage that has lasted so long. One that has outlasted a caller's patience
// once will likely do so again, and the caller has better things to do than wait. No outage that is
// shorter than the default deadline is taken to last.
func (q *Queue) RefuseOutlasted(lasted time.Duration, refusal command.Reply) {
	if lasted <= q.config.Deadline {
		return
	}
	q.sweep(func(s *Source) {
		for !s.empty() && lasted > q.patience(s) {
			q.refuseOldest(s, refusal)
		}
	})
}

// patience is how long the caller of a source's first command waits in an outage.
func (q *Queue) patience(s *Source) time.Duration {
	if s.mayPass() {
		return q.Outage()
	}
	return cmp.Or(s.oldest().timeout, q.config.Deadline)
}

// Extend renews the deadline of a command that has left the queue and is still waiting, if
// its source is by now a deep pipeline that names none. Such a pipeline is only ever slowed.
func (q *Queue) Extend(now time.Duration, s *Source, deadline time.Duration) time.Duration {
	if s.unhurried {
		return max(deadline, now+q.Outage())
	}
	return deadline
}

// late reports whether a source's first command must be refused.
func (q *Queue) late(now time.Duration, s *Source) bool {
	a := s.oldest()
	if !s.user.demand.overloaded || s.deep && a.timeout == 0 {
		return now > q.deadline(s)-(a.timeout-MayWait(a.timeout))
	}
	// The short wait leaves out time in a socket. Otherwise a process that is slow
	// to read would refuse everything, and leave the cluster idle.
	return now > q.deadline(s)-a.timeout/2 || now-a.queuedAt > mayWaitOverloaded(a.timeout)
}
