package admit

import "time"

// sideBacklog is a SideQueue's Config.StartingCredit: so many commands are a backlog, however quick they are.
const sideBacklog = 1024

// SideQueue puts the commands that wait in a queue of the owner's, such as a runner's, under the rules
// for overload. It has a verdict of its own, so that slow scripts get no other command refused.
type SideQueue struct {
	config   Config
	standing standing
	current  interval
	// waiting counts the hurried commands.
	waiting int
	// round is how long the latest command took once it had left. Any other may wait for one such.
	round time.Duration
}

// Waiter is one command's place in a SideQueue.
type Waiter struct {
	source *Source
	since  time.Duration
	// timeout is zero unless its caller waits for longer than the default.
	timeout time.Duration
	// counts means that it is still waiting, and was not patient when it came.
	counts bool
}

// NewSideQueue returns one for commands that have left this queue.
func (q *Queue) NewSideQueue() *SideQueue {
	return &SideQueue{config: Config{Deadline: q.config.Deadline, StartingCredit: sideBacklog}}
}

// Join takes a command that begins to wait. Serve or Drop must follow.
func (q *SideQueue) Join(now time.Duration, s *Source, deadline time.Duration) Waiter {
	w := Waiter{source: s, since: now, counts: !s.patient}
	if deadline-now > q.config.Deadline {
		w.timeout = deadline - now
	}
	if w.counts {
		q.waiting++
		q.standing.asked++
	}
	return w
}

// Serve takes a command whose wait ended at some time. It does nothing for one that has left already.
func (q *SideQueue) Serve(at time.Duration, w *Waiter) {
	q.current.answered++
	if hurried := q.leave(w); hurried {
		q.standing.note(1, q.waited(at, w), w.timeout, q.config.Deadline)
		q.standing.taken++
	}
}

// Drop takes a command that is refused. It does nothing for one that has left already.
func (q *SideQueue) Drop(now time.Duration, w *Waiter) {
	if hurried := q.leave(w); !hurried {
		return
	}
	q.standing.dropped++
	if w.source.closed || isOverdue(now-w.since, w.timeout, q.config.Deadline) {
		q.standing.noteMissed(1, now-w.since)
	}
}

func (q *SideQueue) leave(w *Waiter) (hurried bool) {
	if !w.counts {
		return false
	}
	w.counts = false
	q.waiting--
	return !w.source.patient
}

// Timed takes the time from when a command left until it had its outcome.
func (q *SideQueue) Timed(round time.Duration) { q.round = round }

func (q *SideQueue) waited(now time.Duration, w *Waiter) time.Duration {
	return max(now-w.since-q.round, 0)
}

// Overstays reports that a command has waited longer than one may in an overload, if its user asks for too much.
func (q *SideQueue) Overstays(now time.Duration, w *Waiter) bool {
	return q.standing.overloaded && w.counts && !w.source.patient && q.waited(now, w) > mayWaitOverloaded(w.timeout)
}

// Tend keeps the verdict up to date. Call it in each turn.
func (q *SideQueue) Tend(now time.Duration) {
	w := &q.current
	if over := w.extend(now, max(intervalLength, min(q.round, longestUntold))); !over || w.answered == 0 && q.waiting > 0 {
		return
	}
	// What has come within the latest round is waiting only for that.
	behindRound := max(q.waiting-inTrip(w.perSecond(q.standing.taken), q.round), 0)
	q.standing.judge(w, &q.config, behindRound, 0)
	q.current = interval{began: now}
}
