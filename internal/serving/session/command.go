package session

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	never time.Duration = math.MaxInt64

	// commandOverhead is roughly what a command costs besides its bytes.
	commandOverhead = 200
	// A longer body is reused only while all such take less than a longShare of MaxBytes.
	shortBody, longShare = 256, 4
)

// pending is a command that has left the queue and is unanswered. Answered ones are kept for reuse.
type pending struct {
	body   []byte
	source *Source
	tag    uint64
	cost   int
	// holding is its user's.
	holding *admit.Holding
	next    *pending // among the spares
	life    uint64   // counts reuses

	arrivedAt, patientUntil time.Duration
	// unhurried and persistent are as in admit.Command.
	unhurried, persistent bool
	// inCallLimit means that it has a place in its user's admit.CallLimit.
	inCallLimit bool
	// runnerBytes is its length if it counts against its user's part of the links.
	runnerBytes int
	// hasID means that its reply may depend on its date, and misdated that the time has leapt since it got that.
	hasID, misdated bool
	sawLeap         bool      // on any link, though it may have left before that
	datedBy         time.Time // the clock at zero
	// date is as in submit.Terms if it may reserve, and otherwise zero.
	date command.Time

	// chain is nil unless it must keep its place, behind those in after.
	chain *chain
	after []predecessor

	attempts
}

// attempts is what a command gathers from its first sending on.
type attempts struct {
	session *session // nil for a read that is not chained, and for a command that came numbered
	number  uint64
	read    bool
	// sentFor is the guest who is named with a read, or with a lodger's write.
	sentFor command.Owner

	sends       int
	first, last *link  // where those copies went
	asked       uint64 // the links that were given a copy
	inFlight    bool   // it counts against the credit

	// A copy can have run, or still run, if it is open (no reply yet) or ended
	// in doubt (its link broke, or its replica said UNKNOWN).
	open     int
	doubtful bool
	refusal  []byte // the latest reply that refused a copy
	// awaitsRoom means that it goes back to the queue once every copy has been refused.
	awaitsRoom bool
	// withdrawing means that refusal is a verdict, and that withdrawals are sent in place of copies.
	withdrawing bool

	sentAt, retryAt, giveUpAt time.Duration
}

func (cmd *pending) mayRun() bool { return !cmd.read && (cmd.open > 0 || cmd.doubtful) }

// ref points at a command, and notices when that has been answered.
type ref struct {
	command *pending
	life    uint64
}

func (r ref) live() bool { return r.command.life == r.life }

func (c *Client) newCommand(queued admit.Command, runnerBytes int) *pending {
	cmd := c.spare
	if cmd == nil {
		cmd = new(pending)
	}
	c.spare, cmd.next = cmd.next, nil
	c.fetchSpares()
	cmd.source, cmd.tag, cmd.cost, cmd.holding, cmd.patientUntil = queued.Source, queued.Tag, queued.Cost, queued.Holding, queued.Deadline
	cmd.arrivedAt, cmd.unhurried = queued.ArrivedAt, queued.Unhurried
	cmd.persistent = queued.Persistent
	c.setBody(cmd, append(cmd.body, queued.Body...))
	c.date(cmd.body, queued.ArrivedAt)
	cmd.hasID, cmd.datedBy = command.Command(cmd.body).MayHaveID(), c.clockAtZero
	cmd.runnerBytes, cmd.date = runnerBytes, queued.Date
	c.hold(cmd, +1)
	return cmd
}

func (c *Client) setBody(cmd *pending, body []byte) {
	c.longBytes += max(0, cap(body)-shortBody) - max(0, cap(cmd.body)-shortBody)
	cmd.body = body
}

func (c *Client) hold(cmd *pending, sign int) {
	bytes := sign * (len(cmd.body) + commandOverhead)
	c.heldBytes, cmd.holding.Bytes = c.heldBytes+bytes, cmd.holding.Bytes+bytes
	c.runnerBytes, cmd.holding.RunnerBytes = c.runnerBytes+sign*cmd.runnerBytes, cmd.holding.RunnerBytes+sign*cmd.runnerBytes
}

func (c *Client) fly(cmd *pending, sign int) {
	cmd.inFlight, cmd.holding.Cost = sign > 0, cmd.holding.Cost+sign*cmd.cost
	c.queue.Fly(sign * cmd.cost)
}

// finish gives a command its one answer, and forgets it.
func (c *Client) finish(cmd *pending, reply []byte) {
	ch := cmd.chain
	if ch != nil && !cmd.provesItsPlace(reply) {
		c.breakChain(ch)
	}
	c.queue.Reply(cmd.source, cmd.tag, reply)
	if c.forget(cmd); ch != nil {
		c.trimChain(ch)
	}
}

// forget gives back all that a command holds.
func (c *Client) forget(cmd *pending) {
	c.releaseCredit(cmd)
	if cmd.inCallLimit {
		cmd.holding.Calls.Release()
	}
	if cmd.session != nil {
		cmd.session.acknowledge(cmd.number)
	}
	c.hold(cmd, -1)
	if cap(cmd.body) > shortBody && c.longBytes > c.config.MaxBytes/longShare {
		c.setBody(cmd, nil)
	}
	*cmd = pending{body: cmd.body[:0], after: cmd.after[:0], life: cmd.life + 1, next: c.spare}
	c.spare = cmd
}

// releaseCredit stops counting a command against the credit.
func (c *Client) releaseCredit(cmd *pending) {
	if cmd.inFlight {
		c.fly(cmd, -1)
	}
}
