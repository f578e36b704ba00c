package admit

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Overloaded is the reply to a command that is refused for lack of time or room.
var Overloaded = command.AppendError(nil, command.CodeTryAgain, "overloaded; the command did not run")

const (
	// shortShare is the part of a named deadline that an overloaded user's commands may
	// always wait. A queue so short drains soon after the overload.
	shortShare = 16
	// margin is kept in hand before a named deadline, for the slowest round trips.
	margin = 30 * time.Millisecond
	// outageDeadlines is how many default deadlines a patient caller waits while
	// nothing at all leaves the queue. That is an outage, and not an overload.
	outageDeadlines = 4
)

// MayWait is how old a command may be when it is sent on, if its caller has named
// that timeout and is to have the answer in time.
func MayWait(timeout time.Duration) time.Duration { return timeout - min(margin, timeout/2) }

func mayWaitOverloaded(timeout time.Duration) time.Duration {
	return max(timeouts.OverloadedWait, timeout/shortShare)
}

// Overstayed reports whether a command has waited for longer than it may in an overload, if its caller has named that timeout.
func Overstayed(waited, timeout time.Duration) bool { return waited > mayWaitOverloaded(timeout) }

// deadline is when a run's caller stops waiting.
func (q *Queue) deadline(r *queuedRun) time.Duration {
	if r.isPatient() {
		return max(r.queuedAt, q.movedAt) + q.Outage()
	}
	return r.ArrivedAt + cmp.Or(r.timeout, q.config.Deadline)
}

// refuseLate refuses a source's first runs, for as long as they have waited too long.
func (q *Queue) refuseLate(now time.Duration, s *Source, refusal command.Reply) {
	for r := s.first; r != nil; r = s.first {
		if !r.isPatient() && now-r.ArrivedAt > standingAge+r.timeout/shortShare {
			s.user.demand.keepWaiting(now)
		}
		missed := now > q.deadline(r)-(r.timeout-MayWait(r.timeout))
		if !missed && !r.overstays(now) {
			return
		}
		if missed && !r.isPatient() {
			q.standing.noteMissed(r.Count, now-r.ArrivedAt)
		}
		s.user.demand.keepWaiting(now)
		q.refuseFirst(s, refusal)
	}
}

// overstays reports that a run has waited longer than an overloaded user's may. That leaves out time in
// a socket. Otherwise a process that is slow to read would refuse everything, and leave the cluster idle.
func (r *queuedRun) overstays(now time.Duration) bool {
	return r.Source.user.overloaded && !r.isPatient() && now-r.queuedAt > mayWaitOverloaded(r.timeout)
}

// Outage is how long a patient caller waits while nothing at all is served.
func (q *Queue) Outage() time.Duration { return outageDeadlines * q.config.Deadline }

// Hold says that the time up to now was no outage, though nothing may have been served.
func (q *Queue) Hold(now time.Duration) { q.movedAt = now }

// Extend renews the deadline of a command that has left the queue and is still waiting, if its source is by now patient.
func (q *Queue) Extend(now time.Duration, s *Source, deadline time.Duration) time.Duration {
	if s.patient {
		return max(deadline, now+q.Outage())
	}
	return deadline
}

// RefuseOutlasted is for an outage that has lasted so long. One that has outlasted a caller's patience
// once will likely do so again, and the caller has better things to do than wait. No outage that is
// shorter than the default deadline is taken to last.
func (q *Queue) RefuseOutlasted(lasted time.Duration, refusal command.Reply) {
	if lasted <= q.config.Deadline {
		return
	}
	q.refuseWhile(refusal, func(r *queuedRun) bool {
		if r.isPatient() {
			return lasted > q.Outage()
		}
		return lasted > r.timeout
	})
}

// RefuseAll empties the queue.
func (q *Queue) RefuseAll(refusal command.Reply) {
	q.sweep(func(s *Source) { q.clear(s, refusal) })
}

// RefuseUnless is RefuseAll, but spares some sources.
func (q *Queue) RefuseUnless(spared func(*Source) bool, refusal command.Reply) {
	q.refuseWhile(refusal, func(r *queuedRun) bool { return !spared(r.Source) })
}

// RefuseHurried is RefuseAll, but spares the patient.
func (q *Queue) RefuseHurried(refusal command.Reply) {
	q.refuseWhile(refusal, func(r *queuedRun) bool { return !r.isPatient() })
}

// refuseWhile refuses each source's runs, up to the first that is not doomed.
func (q *Queue) refuseWhile(refusal command.Reply, doomed func(*queuedRun) bool) {
	q.sweep(func(s *Source) {
		for !s.empty() && doomed(s.first) {
			q.refuseFirst(s, refusal)
		}
	})
}

func (q *Queue) clear(s *Source, refusal command.Reply) {
	for !s.empty() {
		q.refuseFirst(s, refusal)
	}
}

func (q *Queue) refuseFirst(s *Source, refusal command.Reply) {
	r := s.first
	q.standing.dropped += r.Count
	q.refuse(s, r.Commands, refusal)
	q.remove(s, r.Count, len(r.Commands))
}

func (q *Queue) refuse(s *Source, commands submit.Pack, refusal command.Reply) {
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		q.refused++
		q.Reply(s, tag, refusal)
	}
}
