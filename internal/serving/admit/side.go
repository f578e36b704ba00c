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
	// It reached the machine at arrivedAt, and this queue at joinedAt.
	arrivedAt, joinedAt time.Duration
	// parts is how many commands it stands for. A front end joins those that wait for their connection.
	parts int
	// timeout is zero unless its caller waits for longer than the default.
	timeout time.Duration
	// counts means that it is still waiting, and was not patient when it came.
	counts bool
}

// NewSideQueue returns one for commands that have left this queue.
func (q *Queue) NewSideQueue() *SideQueue {
	return &SideQueue{config: Config{Deadline: q.config.Deadline, StartingCredit: sideBacklog}}
}

// Join takes a command of so many parts that begins to wait. Serve or Drop must follow.
func (q *SideQueue) Join(now time.Duration, c *Command, parts int) Waiter {
	w := Waiter{source: c.Source, arrivedAt: c.ArrivedAt, joinedAt: now, parts: parts, counts: !c.Source.patient}
	if c.Deadline-c.ArrivedAt > q.config.Deadline {
		w.timeout = c.Deadline - c.ArrivedAt
	}
	if w.counts {
		q.waiting += parts
		q.standing.asked += parts
	}
	return w
}

// Serve takes a command whose wait ended at some time. It does nothing for one that has left already.
func (q *SideQueue) Serve(at time.Duration, w *Waiter) {
	q.current.answered += w.parts
	if hurried := q.leave(w); hurried {
		q.standing.note(w.parts, max(at-w.arrivedAt-q.round, 0), w.timeout, q.config.Deadline)
		q.standing.taken += w.parts
	}
}

// Drop takes a command that is refused. It does nothing for one that has left already.
func (q *SideQueue) Drop(now time.Duration, w *Waiter) {
	if hurried := q.leave(w); !hurried {
		return
	}
	q.standing.dropped += w.parts
	if w.source.closed || isOverdue(now-w.arrivedAt, w.timeout, q.config.Deadline) {
		q.standing.noteMissed(w.parts, now-w.arrivedAt)
	}
}

func (q *SideQueue) leave(w *Waiter) (hurried bool) {
	if !w.counts {
		return false
	}
	w.counts = false
	q.waiting -= w.parts
	return !w.source.patient
}

// Timed takes the time from when a command left until it had its outcome.
func (q *SideQueue) Timed(round time.Duration) { q.round = round }

// Overstays reports that a command has waited longer than one may in an overload, if its user asks for too much.
func (q *SideQueue) Overstays(now time.Duration, w *Waiter) bool {
	return q.standing.overloaded && w.counts && !w.source.patient && now-w.joinedAt > q.round+mayWaitOverloaded(w.timeout)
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
