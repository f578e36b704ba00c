package propose

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

const (
	// turnCommands is how many ordinary commands, or their cost in others, one
	// source adds to a batch before the next source has its turn.
	turnCommands = 32
	// startingCredit is an edge's full pack.
	startingCredit = 512
)

var (
	replyLoading    = command.AppendError(nil, command.CodeLoading, "this replica is catching up")
	replyBehind     = command.AppendError(nil, command.CodeLoading, "this replica has fallen behind the others")
	replyNoMajority = command.AppendError(nil, command.CodeClusterDown, "this replica cannot reach a majority")
	replyDiffers    = command.AppendError(nil, command.CodeLoading, "this replica's state differs from another's")
	replyOldFormat  = command.AppendError(nil, command.CodeClusterDown, health.OldFormat.Explain())
	replyUnreleased = command.AppendError(nil, command.CodeClusterDown, health.Unreleased.Explain())
	replyFollowing  = command.AppendError(nil, command.CodeLoading, ErrFollower.Error())
	replyDraining   = command.AppendError(nil, command.CodeLoading, "this replica is shutting down")
	replyUnknown    = command.AppendError(nil, command.CodeUnknown, "no outcome in time; the command may still take effect, at most once")
)

// refusals holds the reply to a new command under each obstacle.
var refusals = map[health.Reason]command.Reply{
	health.Stopping:     replyDraining,
	health.Loading:      replyLoading,
	health.Joining:      replyLoading,
	health.Halted:       replyLoading,
	health.Behind:       replyBehind,
	health.NoMajority:   replyNoMajority,
	health.StateDiffers: replyDiffers,
	health.Unreleased:   replyUnreleased,
	health.OldFormat:    replyOldFormat,
	health.Following:    replyFollowing,
}

// Refusal is the reply to a new command under an obstacle.
func Refusal(obstacle health.Reason) command.Reply { return refusals[obstacle] }

// Source is one client connection. It may outlive a Node.
type Source struct {
	// Deliver receives the replies, as in submit.Backend.
	Deliver func(replies submit.Pack)

	source admit.Source
}

// Overloaded is as in submit.Source. Any goroutine may ask.
func (p *Source) Overloaded(within time.Duration) bool { return p.source.Overloaded(within) }

// Queued is as in submit.Reporter.
func (p *Source) Queued() time.Duration { return p.source.Queued() }

func (p *Source) submitTo(queue *admit.Queue, now time.Duration, commands submit.Pack, terms submit.Terms) {
	p.source.Owner = p
	queue.Submit(now, &p.source, commands, terms)
}

// clients owns the queue in which commands wait to be proposed, and replies to be
// delivered. The runner of scripts is one more client of that queue.
type clients struct {
	host     Host
	totals   *Totals
	handover *Handover
	queue    *admit.Queue
	runner   *script.Runner
	// refusedBefore is how many of the queue's refusals are in the totals.
	refusedBefore uint64
	// servingAt is when there was last no obstacle, or one that loaders wait out on the way to a fetched state.
	servingAt time.Duration
}

// newClients needs no host for scripts if every command will be refused.
func newClients(c Config, scripts script.Host) *clients {
	queue := admit.New(admit.Config{Deadline: c.Timeout, Bytes: c.Bounds.QueueBytes, Turn: turnCommands, StartingCredit: startingCredit})
	return &clients{
		host: c.Host, totals: c.Totals, handover: c.Handover,
		queue: queue, runner: script.NewRunner(scripts, queue, c.Bounds.QueueBytes, c.Trace),
	}
}

func (c *clients) submit(p *Source, commands submit.Pack, terms submit.Terms) {
	now := c.host.Now()
	c.handover.loaders.moveTo(c.queue, now)
	p.submitTo(c.queue, now, commands, terms)
}

func (c *clients) close(p *Source) {
	c.handover.loaders.moveTo(c.queue, c.host.Now())
	c.queue.Close(&p.source)
}

// isWaitedOut reports whether commands wait for the end of an obstacle, and are not refused for it.
func isWaitedOut(obstacle health.Reason) bool {
	return obstacle == health.None || obstacle == health.Behind || obstacle == health.NoMajority
}

// tend refuses the waiting commands that are late, or all if there is an obstacle that will last.
// catchingUp says that the replica is reading a peer's log or state.
func (c *clients) tend(obstacle health.Reason, catchingUp bool) {
	loaders := &c.handover.loaders
	loaders.moveTo(c.queue, c.host.TurnTime())
	if obstacle == health.None {
		c.servingAt = c.host.TurnTime()
		loaders.noteServing()
	} else if c.host.Fetching() {
		loaders.noteFetching(c.host.TurnTime())
	}
	switch {
	case obstacle == health.None:
		c.queue.Tend(c.host.TurnTime(), admit.Overloaded)
	case loaders.wait(c.host.TurnTime()) && c.comesOfFetching(obstacle):
		if catchingUp || c.host.Ended() {
			c.queue.Hold(c.host.TurnTime())
		}
		c.servingAt = c.host.TurnTime()
		c.queue.RefuseHurried(refusals[obstacle])
		c.queue.Tend(c.host.TurnTime(), refusals[obstacle])
	case obstacle == health.Behind && !catchingUp:
		// At the peak the slowest replica falls behind for moments. It catches up
		// once it stops proposing, so its commands wait as long as they are willing.
		c.queue.Tend(c.host.TurnTime(), replyBehind)
	case obstacle == health.Behind:
		// That takes longer, so all but loaders had better go elsewhere.
		c.queue.RefuseHurried(replyBehind)
		c.queue.Tend(c.host.TurnTime(), replyBehind)
	case obstacle == health.NoMajority:
		// In a bare majority one peer's stall looks like this, and it is soon over.
		c.queue.Tend(c.host.TurnTime(), replyNoMajority)
		c.queue.RefuseOutlasted(c.host.TurnTime()-c.servingAt, replyNoMajority)
	default:
		c.queue.RefuseAll(refusals[obstacle])
	}
}

// comesOfFetching reports whether an obstacle is one that a replica passes on its way to a fetched state.
func (c *clients) comesOfFetching(obstacle health.Reason) bool {
	return obstacle == health.Behind || obstacle == health.Joining || obstacle == health.Loading && c.host.Reopening()
}

// runCalls follows the delivery of replies, some of which are the runner's.
func (c *clients) runCalls(obstacle health.Reason) {
	var refusal command.Reply
	if !isWaitedOut(obstacle) {
		refusal = refusals[obstacle]
	}
	if replied := c.runner.Turn(c.host.TurnTime(), refusal); replied {
		c.deliver()
	}
	c.totals.Calls.Add(c.runner.TakeTotals())
}

func (c *clients) deliver() {
	c.queue.Deliver(func(s *admit.Source, replies submit.Pack) {
		if p, ok := s.Owner.(*Source); ok {
			p.Deliver(replies)
		} else {
			c.runner.Deliver(replies)
		}
	})
	refused := c.queue.Refused()
	c.totals.Shed, c.refusedBefore = c.totals.Shed+refused-c.refusedBefore, refused
}

// ErrFollower is the answer to whatever only a voter can do.
var ErrFollower = errors.New("this is a follower, whose copy may be out of date: ask a voter")
