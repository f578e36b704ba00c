package admit

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Run is what is left of one submission.
type Run struct {
	Source   *Source
	Commands submit.Pack
	Count    int
	// Turn is the cost that may be taken before it is somebody else's turn.
	Turn int
	// These are as in Command.
	ArrivedAt, Deadline, Earliest time.Duration
	Date                          command.Time
	Patient, Persistent           bool
	For                           command.Owner
	Holding                       *Holding
}

// Lend is Submit for commands that stay where they are until Keep.
func (q *Queue) Lend(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	q.Submit(now, s, commands, terms)
}

// Keep copies what still waits of the commands that were lent.
func (q *Queue) Keep() {}

// NextRun returns the run whose turn it is, or nil, and leaves it in the queue.
func (q *Queue) NextRun(now time.Duration) *Run {
	c, ok := q.Next(now)
	if !ok {
		return nil
	}
	s, a, turn := c.Source, c.Source.oldest(), math.MaxInt32
	if q.queued > s.queued {
		turn = q.config.Turn
	}
	q.head = Run{s, s.commands[s.taken:a.end], a.count, turn, c.ArrivedAt, c.Deadline, c.Earliest, c.Date, c.Unhurried, c.Persistent, c.For, c.Holding}
	return &q.head
}

// TakeRun removes the first commands of the run that NextRun has just returned.
func (q *Queue) TakeRun(count, bytes, cost int) {
	q.headBytes, q.headCost = bytes, cost
	q.take(count)
}

// Replies is Reply for several commands of one source.
func (q *Queue) Replies(s *Source, replies submit.Pack) {
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		q.Reply(s, tag, reply)
	}
}

// Waits reports whether any of the source's commands are in the queue.
func (s *Source) Waits() bool { return !s.empty() }
