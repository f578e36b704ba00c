package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// startingCredit is two full packs, and a few milliseconds of a cluster's work.
	startingCredit = 2 * fullPackCommands
	// turnCost is how much a source sends before the next one does.
	turnCost = 16
)

// Source is one conversation, whose zero value is ready for use with one client.
type Source struct {
	// Owner is for the caller, to find its way back from an Answer.
	Owner any

	// ordered means that it has asked for order. The next three are then for order.go.
	ordered bool
	// line has its unanswered commands, unless there is only the lone one.
	line *line
	lone entryRef
	// conflictsUntil is a while after one of its commands last had a predecessor.
	conflictsUntil time.Duration
	// lackedRoomAt is when one of its chained commands last got OOM.
	lackedRoomAt time.Duration

	// acknowledges is the session for which the client itself has made this source.
	acknowledges *session

	queued admit.Source
}

func sourceOf(queued *admit.Source) *Source { return queued.Owner.(*Source) }

// Overloaded is as in submit.Source, and any goroutine may call it.
func (s *Source) Overloaded(within time.Duration) bool { return s.queued.Overloaded(within) }

// Queued is as in submit.Reporter.
func (s *Source) Queued() time.Duration { return s.queued.Queued() }

// User is the name under which its latest commands were submitted.
func (s *Source) User() string { return s.queued.User() }

// KeepsOrder reports whether it has commands here that its later ones may have to follow.
func (s *Source) KeepsOrder() bool {
	return s.ordered && (s.line != nil || s.lone.pack != nil || s.queued.Waits())
}

// Submit copies valid commands. Each gets exactly one answer under its tag.
func (c *Client) Submit(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	s.prepare(&terms)
	c.queue.Submit(now, &s.queued, commands, terms)
}

// Lend is Submit for commands that stay where they are until the next Flush, which copies only those that must wait.
func (c *Client) Lend(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	s.prepare(&terms)
	c.queue.Lend(now, &s.queued, commands, terms)
}

func (s *Source) prepare(terms *submit.Terms) {
	terms.Timeout = min(terms.Timeout, timeouts.LongestDeadline)
	s.queued.Owner, s.ordered = s, s.ordered || terms.Ordered
}

// Close drops a source's queued commands, and the answers to those already sent.
func (c *Client) Close(s *Source) { c.queue.Close(&s.queued) }

// tendQueue refuses the commands that have waited too long.
func (c *Client) tendQueue(now time.Duration) {
	if c.Ready() {
		c.queue.Tend(now, admit.Overloaded)
		return
	}
	c.queue.Tend(now, replyNoReplica)
	if outage := now - c.links.readyAt; outage > c.config.Timeout {
		c.queue.RefuseOutlasted(outage, replyNoReplica)
		if c.retrier.leaving {
			c.queue.RefuseAll(replyNoReplica)
		}
	}
}

// The replies that the client makes itself.
var (
	replyNoAnswer  = command.AppendError(nil, command.CodeTryAgain, "no replica answered the read in time")
	replyNoSession = command.AppendError(nil, command.CodeTryAgain, "the client session expired; the command did not run")
	replyNoReplica = command.AppendError(nil, command.CodeClusterDown, "no replica is ready; the command did not run")
	replyMisdated  = command.AppendError(nil, command.CodeUnknown, "the clock leapt, so the reply may be that of an id which has ended; the command takes effect at most once")
	replyUnknown   = command.AppendError(nil, command.CodeUnknown, "no outcome in time; the command takes effect at most once")
)
