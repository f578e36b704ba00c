package session

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// When a split takes a slot away, the commands in flight for it stay with their session in the old group until that answers.
// It gives the reply of a copy that ran before the split, or else command.WrongGroup, which proves that none ran
// or will. Only then may a command get a number in another group's session.

// Moved is a command that its source must now send to another group. The client will not answer it.
type Moved struct {
	Source  *Source
	Command submit.Pack
	Terms   submit.Terms
}

// Run is a command for every group, which this one has answered. It may have run before a split or after it.
// A child that is sent it under the same number can tell, since it has inherited the session's replies.
type Run struct {
	Source   *Source
	Tag      uint64
	Numbered command.Command
}

// moves is what the client knows of splits.
type moves struct {
	list []Moved
	runs []Run
	// newbornUntil is a moment after its own group got its slots.
	newbornUntil time.Duration
}

func (c *Client) handBack(now time.Duration, cmd *pending) {
	c.queue.Served(cmd.cost)
	switch {
	case cmd.chain != nil:
		c.finish(cmd, command.ChainBroken)
	case cmd.sawLeap: // the next client would not know that its date may be old
		c.finish(cmd, command.HeldUp)
	default:
		terms := submit.Terms{User: cmd.source.User(), Age: now - cmd.arrivedAt, Date: cmd.date, Patient: cmd.unhurried, Persistent: cmd.persistent}
		if !cmd.unhurried {
			terms.Timeout = max(cmd.patientUntil, cmd.giveUpAt) - cmd.arrivedAt
		}
		c.moves.list = append(c.moves.list, Moved{cmd.source, submit.Pack(nil).Append(cmd.tag, cmd.body), terms})
		c.queue.Disown(cmd.source)
		c.forget(cmd)
	}
}

func (m *moves) noteRun(cmd *pending) {
	numbered := slices.Clone(cmd.body)
	if s := cmd.session; s != nil {
		numbered = command.AppendNumbered(nil, cmd.body, s.id, cmd.number, s.finished.first)
	}
	m.runs = append(m.runs, Run{cmd.source, cmd.tag, numbered})
}

// Succeed is for the client of a group that has just got slots from the parent's. Tries that
// come before its first pong are dated by the parent's time, with which the group begins.
func (c *Client) Succeed(now time.Duration, parent *Client) {
	if c.clockAtZero.IsZero() {
		c.clockAtZero, c.readings = parent.clockAtZero, slices.Clone(parent.readings)
		c.clockSince = parent.clockSince
	} else if !parent.clockAtZero.IsZero() && c.clockAtZero.Sub(parent.clockAtZero) <= mostJitter && parent.gainSince(now-readingsKept) <= mostJitter {
		c.clockSince = min(c.clockSince, parent.clockSince)
	}
	c.readyAt, c.moves.newbornUntil = now, now+timeouts.GroupProbe
	for i := range c.links {
		c.links[i].pingAt, c.links[i].pingGap = now, timeouts.NewGroupPing
	}
}

// strandedPing is how often to ping while commands wait for any replica to be ready.
func (m *moves) strandedPing(now time.Duration) time.Duration {
	if now < m.newbornUntil {
		return timeouts.NewGroupPing
	}
	return timeouts.FirstPing
}
