package session

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// When a split takes a slot away, the commands in flight for it stay with their session in the old group until that answers.
// It gives the reply of a copy that ran before the split, or else command.WrongGroup, which proves that none ran
// or will. Only then may a command get a number in another group's session.

// Moved is a command that its source must now send to another group. The client will not answer it.
// Those of a source that wants order come in their order on each key.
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
	// Ordered means that its source wants order.
	Ordered bool
}

// moves gathers both until the next Flush.
type moves struct {
	list []Moved
	runs []Run
}

func (m *moves) take() (list []Moved, runs []Run) {
	list, runs, *m = m.list, m.runs, moves{}
	return list, runs
}

func (st *settler) handBack(now time.Duration, cmd *stray, reply command.Reply) {
	if cmd.isMoved = !cmd.sawLeap; cmd.sawLeap { // the next client would not know that its date may be old
		reply = command.HeldUp
	}
	st.passRefusal(now, cmd, reply)
}

func (m *moves) add(now time.Duration, cmd *stray) {
	terms := submit.Terms{
		User: cmd.holding.User, Age: now - cmd.arrivedAt, Date: cmd.date,
		Patient: cmd.patient, Persistent: cmd.persistent, Ordered: cmd.source.ordered,
	}
	if !cmd.patient {
		terms.Timeout = max(cmd.patientUntil, cmd.giveUpAt) - cmd.arrivedAt
	}
	m.list = append(m.list, Moved{cmd.source, submit.Pack(nil).Append(cmd.tag, cmd.body), terms})
}

func (m *moves) noteRun(cmd *stray) {
	numbered := slices.Clone(cmd.body)
	if s := cmd.session; cmd.form.hasOurNumber() {
		numbered = command.AppendNumbered(nil, cmd.body, s.id, cmd.number, s.finished.first)
	}
	m.runs = append(m.runs, Run{cmd.source, cmd.tag, numbered, cmd.source.ordered})
}

// Succeed is for the client of a group that has just got slots from the parent's. Tries that
// come before its first pong are dated by the parent's time, with which the group begins.
func (c *Client) Succeed(now time.Duration, parent *Client) {
	c.clock.succeed(now, &parent.clock)
	c.links.readyAt = now
	for replica := range c.links.all {
		c.AskAgain(now, replica)
	}
}
