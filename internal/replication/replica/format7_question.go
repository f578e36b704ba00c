package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// confirmation is for format 7, whose votes do not check a stamp. It keeps a command that goes by the time in the queue, until a majority has answered a question that
// was sent after it came. Otherwise this machine might have been frozen just before: see package clock.
// One question serves all the commands that wait. The others do not ask, and so keep their two message delays.
type confirmation struct {
	*life
	paxos   *paxos.Node
	beacons *beacon.Exchange
	sender  *sender
	queue   *admit.Queue

	// confirmed is the moment before which commands have their answer, and trip is how long the last took.
	confirmed, trip time.Duration
	askedAt         time.Duration
	// Until wantedUntil, commands are asked for before their turn, since some have lately had to be.
	wantedUntil time.Duration
}

// update comes before each batch, with its stamp.
func (c *confirmation) update(stamp command.Time) {
	if !c.needed() {
		return
	}
	if confirmed := c.beacons.Time.Peers().Confirmed(stamp, c.env.Now()); confirmed > c.confirmed {
		c.confirmed, c.trip = confirmed, max(0, c.now-confirmed)
	}
}

// holdsBack reports whether the queue's next command, which is valid or has a call, must wait.
func (c *confirmation) holdsBack(next *admit.Command, hasCall bool) bool {
	if !c.needed() {
		return false
	}
	// The news of a freeze comes in parts, and by the first a reserve would seem younger than it is. So a leap needs a new question.
	if c.leaptAt() >= c.confirmed && command.Command(next.Body).MayReserve() {
		c.wantedUntil = c.now + c.Protocol.Timeouts.Beacon()
		return true
	}
	// A calendar that has jumped may tell of a suspension, and then even a read could find a key that has ended.
	if jumpedAt := c.beacons.Time.JumpedAt(); (jumpedAt == 0 || jumpedAt < c.confirmed) && !hasCall && !quota.GoesByTime(next.Body) {
		return false
	}
	c.wantedUntil = c.now + c.Protocol.Timeouts.Beacon()
	return next.QueuedAt >= c.confirmed
}

func (c *confirmation) needed() bool {
	return c.Protocol.Replicas > 1 && c.paxos.Format() < format.Eight
}

func (c *confirmation) leaptAt() time.Duration { return c.Handover.leaps.LastAt() }

// ask sends a question if one is due, and returns when the next may be.
func (c *confirmation) ask() (next time.Duration) {
	newest := max(c.queue.QueuedAt(), c.leaptAt())
	if c.now >= c.wantedUntil {
		c.queue.Excuse(0, 0)
		return never
	}
	// The wait is no sign of overload, and commands that were refused for it would keep one going.
	distance := c.beacons.Distance(c.now)
	c.queue.Excuse(c.trip*3/2, distance*3/2)
	if c.queue.Len() == 0 || newest < c.confirmed {
		return never
	}
	now := c.env.Now()
	if due := c.due(newest, max(c.Protocol.Timeouts.Missing(), distance/8)); now < due {
		return due
	}
	c.askedAt = now
	c.sender.sendQuestion(c.beacons.Ask(now))
	return never
}

// due is when to ask for a command that has no answer yet. A question must be from a later
// moment than the command, or else it might be from before a freeze that came between them.
func (c *confirmation) due(queuedAt, again time.Duration) time.Duration {
	switch {
	case queuedAt < c.askedAt: // the question may have been lost
		return c.askedAt + again
	case c.askedAt > c.confirmed: // one is on its way
		return max(queuedAt+1, c.askedAt+min(c.trip/2, again))
	}
	return queuedAt + 1
}

// IsQuestion reports whether a frame asks for the time, or answers that.
func IsQuestion(frame []byte) bool { return len(frame) > 0 && frame[0] == kindQuestion }

func (s *sender) sendQuestion(q beacon.Question) {
	for to := range s.Protocol.Replicas {
		if to != s.Protocol.ID {
			s.sendQuestionTo(to, &q)
		}
	}
}

func (s *sender) sendQuestionTo(to int, q *beacon.Question) {
	w := s.begin(kindQuestion)
	q.Write(&w)
	s.env.Send(to, w, false)
}
