package session

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// startingCredit is two full packs, and a few milliseconds of a cluster's work.
const startingCredit = 2 * fullPackCommands

// Port is a source of commands. Its zero value is ready for use with one client.
type Source = admit.Source

// Submit copies valid commands. Each gets exactly one answer under its tag.
func (c *Client) Submit(now time.Duration, source *Source, commands submit.Pack, terms submit.Terms) {
	terms.Timeout = min(terms.Timeout, timeouts.LongestDeadline)
	noteChain(source, terms.Chain)
	c.queue.Submit(now, source, commands, terms)
}

// Close drops a source's queued commands, and the answers to those already sent.
func (c *Client) Close(source *Source) { c.queue.Close(source) }

// tendQueue refuses the commands that have waited too long.
func (c *Client) tendQueue(now time.Duration) {
	c.queue.Tend(now, c.refusal())
	if now-c.readyAt > c.config.Timeout && !c.Ready() {
		c.queue.RefuseOutlasted(now-c.readyAt, replyNoReplica)
		if c.leaving {
			c.queue.RefuseAll(replyNoReplica)
		}
	}
}

// refusal is the reply to a command that was never sent.
func (c *Client) refusal() command.Reply {
	if c.Ready() {
		return admit.Overloaded
	}
	return replyNoReplica
}

// credit is the cost of the commands that may leave now.
func (c *Client) credit() int {
	if c.heldBytes >= c.config.MaxBytes/2 {
		return 0
	}
	return c.queue.RequestCredit()
}

// maySend reports whether a command may leave, with that much credit left.
func (c *Client) maySend(credit int) bool {
	return credit > 0 || c.queue.Favour(admit.Holding{Cost: math.MaxInt, Bytes: c.config.MaxBytes / 2})
}

// nextQueued takes the command whose turn it is, or returns nil if none is left.
// It passes over the sources whose commands must wait. turn is the link whose pack is being filled.
func (c *Client) nextQueued(now time.Duration, turn *link) *pending {
	for next, ok := c.queue.Next(now); ok; next, ok = c.queue.Next(now) {
		ch := chainOf(next.Source)
		if ch != nil && ch.broken {
			c.refuseQueued(&next, command.ChainBroken)
			continue
		}
		if next.ArrivedAt < c.succeededAt && command.Command(next.Body).Kind() == command.KindNumbered {
			c.refuseQueued(&next, replyNoReplica) // another copy may have run in the cluster that its client meant
			continue
		}
		undatable := c.cameBeforeTheTime(next.Body, next.ArrivedAt)
		next.Date, ok = c.dateOfReserve(now, next)
		if undatable || !ok {
			c.refuseQueued(&next, command.HeldUp)
			continue
		}
		hasCall, runnerBytes := command.Command(next.Body).HasCall(), 0
		if hasCall || len(next.Body) > shortBody && command.Command(next.Body).MayNeedRunner() {
			runnerBytes = len(next.Body) + commandOverhead
		}
		crowdsLodging := next.Holding.Guest != command.Nobody && !c.lodgerHasRoom(now, next.Holding, next.Body, ch != nil)
		if crowdsLodging || runnerBytes > 0 && !c.linksHaveRoom(next.Holding) || ch != nil && !c.findPlace(now, ch, &next, turn) {
			c.queue.Postpone()
			continue
		}
		inCallLimit := next.Unhurried && hasCall
		if inCallLimit && !next.Holding.Calls.Take(now) {
			c.queue.Pass()
			continue
		}
		cmd := c.newCommand(next, runnerBytes)
		if cmd.inCallLimit = inCallLimit; ch != nil {
			c.join(ch, cmd)
		}
		if cmd.holding.Bytes > littleBytes {
			c.makeGuest(cmd)
		} else if hasCall {
			c.invite(cmd)
		}
		c.queue.Take()
		return cmd
	}
	return nil
}

func (c *Client) refuseQueued(next *admit.Command, refusal command.Reply) {
	c.queue.Reply(next.Source, next.Tag, refusal)
	c.queue.Served(next.Cost)
	c.queue.Take()
}
