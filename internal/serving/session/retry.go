package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	sweepEvery = admit.SweepEvery
)

// overdueAfter is how long to wait for a reply to a command's latest copy,
// when nothing else is wrong with the replica that has it.
func (c *Client) overdueAfter(sends int) time.Duration {
	return c.jitter(max(timeouts.LeastResend, 2*c.hedgeDelay()) * time.Duration(1+sends/4))
}

// reroute finds another way for a command whose copy on from has failed.
func (c *Client) reroute(now time.Duration, cmd *pending, from *link) {
	if cmd.persistent && cmd.doubtful && cmd.session != nil {
		cmd.session.waitFor(cmd.number)
	}
	if cmd.open > 0 && cmd.last != from {
		return
	}
	if c.waitOutOutage(now, cmd); !cmd.mayRun() && cmd.refusal != nil && now > cmd.patientUntil {
		c.giveUp(now, cmd)
	} else if !c.offerElsewhere(now, cmd) {
		cmd.retryAt = now + c.jitter(min(timeouts.FirstRetry<<min(cmd.sends, 16), timeouts.LongestRetry))
	}
}

// offerElsewhere gives a command to a replica that was not asked yet, at once and free: this copy replaces one, and adds no load.
func (c *Client) offerElsewhere(now time.Duration, cmd *pending) bool {
	target := c.pick(now, cmd.asked, Slow)
	if target != nil {
		c.stats.Reroutes++
		c.send(now, cmd, target)
	}
	return target != nil
}

// sweep looks at every unanswered command now and then, which is cheaper than
// a timer for each when nearly all are answered before the next look.
func (c *Client) sweep(now time.Duration) {
	if now < c.sweptAt+sweepEvery {
		return
	}
	c.sweptAt = now
	c.measureGathering(now)
	c.tendSessions(now, &c.own)
	c.tendGuests(now)
	if now >= c.reviewAt || len(c.flying) >= c.reviewAtLength {
		c.reviewAll(now)
	}
	c.giveBack(now)
}

// reviewAll also drops those that are answered, and works out when it is next needed.
func (c *Client) reviewAll(now time.Duration) {
	const leastLength = 1 << 14
	unanswered := c.flying[:0]
	c.reviewAt = never
	for _, r := range c.flying {
		if r.live() {
			c.review(now, r.command)
		}
		if cmd := r.command; r.live() {
			if unanswered, c.reviewAt = append(unanswered, r), min(c.reviewAt, cmd.retryAt, cmd.giveUpAt); cmd.open == 0 {
				c.reviewAt = now
			}
		}
	}
	c.flying, c.reviewAtLength, c.wayOpened = unanswered, max(leastLength, 4*len(unanswered)), false
}

func (c *Client) review(now time.Duration, cmd *pending) {
	c.waitOutOutage(now, cmd)
	c.persist(now, cmd)
	refusedAllRound := cmd.open == 0 && !cmd.mayRun()
	switch {
	case cmd.source.Closed() && cmd.runnerBytes > 0 && cmd.open > 0 && now < cmd.giveUpAt:
		// A replica still holds it, so to hang up must not make room for another.
	case cmd.source.Closed() && now >= cmd.retryAt:
		c.finish(cmd, nil) // nobody is waiting, so it is worth no retry
	case refusedAllRound && cmd.awaitsRoom:
		if now >= cmd.retryAt {
			c.requeue(now, cmd)
		}
	case now >= cmd.giveUpAt, refusedAllRound && now > cmd.patientUntil:
		c.giveUp(now, cmd)
	case c.wayOpened && cmd.open == 0 && cmd.last.health(now) >= NotReady && c.offerElsewhere(now, cmd):
	case now >= cmd.retryAt:
		c.retry(now, cmd)
	}
}

// waitOutOutage gives a command that no replica could take as long as its caller has. An overload does
// not count, since a command that keeps its number holds back the acknowledgement of all that follow.
func (c *Client) waitOutOutage(now time.Duration, cmd *pending) {
	if cmd.open > 0 || cmd.mayRun() || cmd.patientUntil <= cmd.giveUpAt || c.leaving || command.Command(cmd.body).MayReserve() {
		return
	}
	if code := command.Reply(cmd.refusal).Code(); !c.Ready() || code == command.CodeClusterDown || code == command.CodeLoading {
		cmd.giveUpAt = max(cmd.giveUpAt, min(now+c.config.Deadline, cmd.patientUntil))
	}
}

// persist gives a persistent command that may have run more time, for as long as the replicas can know its session.
// A later copy is safe, since a session that they have forgotten is refused by its birth.
func (c *Client) persist(now time.Duration, cmd *pending) {
	if !cmd.persistent || now < cmd.giveUpAt || !cmd.mayRun() || c.leaving || now-cmd.sentAt > command.DefaultSessionHorizon {
		return
	}
	if refusal := command.Reply(cmd.refusal); !c.Ready() {
		cmd.noteRefusal(nil) // there may be room when the outage ends
	} else if refusal.Code() == command.CodeOOM && !cmd.withdrawing {
		return // its number holds back its session's acknowledgements, and so the very room that it may be waiting for
	} else if refusal.IsCrowded() {
		cmd.withdrawing = true // no write needs less room, so none is refused that could run without it
	}
	cmd.giveUpAt = now + c.config.Deadline
	c.releaseCredit(cmd) // or new commands would wait behind it when the outage ends
	// The outage has spent the budget, which alone would take minutes over thousands of these. One copy in each such time is no storm.
	c.budget.earn(1)
	cmd.retryAt = now
}

// retry sends another copy if the budget allows. If not, the next sweep tries again.
func (c *Client) retry(now time.Duration, cmd *pending) {
	target := c.pick(now, cmd.last.bit(), Shedding)
	if target == nil {
		target = c.pick(now, 0, Silent)
	}
	if target != nil && c.budget.take(now) {
		c.stats.Retries++
		c.send(now, cmd, target)
	}
}

// giveUp answers a command that has no outcome, with the truth about whether
// it may have one.
func (c *Client) giveUp(now time.Duration, cmd *pending) {
	if cmd.open == 0 && !cmd.doubtful && command.Reply(cmd.refusal).Code() == command.CodeTryAgain && c.onlySlowed(now, cmd) {
		c.requeue(now, cmd)
		return
	}
	if cmd.session != nil && !cmd.isCrowdedGuest() {
		c.failures.add(now, whyFailed(cmd))
	}
	if cmd.mayRun() && command.Command(cmd.body).IsRead() {
		cmd.refusal = nil // it is chained, and a refusal might have it repeated behind its followers
	} else if cmd.mayRun() {
		c.stats.Unknown++
		c.finish(cmd, replyUnknown)
		return
	}
	c.stats.Shed++
	if cmd.refusal == nil {
		// A read that got no reply. It changes nothing, so it is safe to repeat.
		cmd.refusal = replyNoAnswer
	}
	c.finish(cmd, cmd.refusal)
}

// Leave says that the process is ending. From now on no command waits out an outage for longer than one that names no deadline.
func (c *Client) Leave() { c.leaving = true }

// Abandon answers every command at the next Flush, for a caller that is about
// to stop. All links are taken to be down.
func (c *Client) Abandon(now time.Duration) {
	for i := range c.links {
		c.links[i].up = false
		c.links[i].emptyOutgoing()
	}
	for _, r := range c.flying {
		if r.live() {
			c.giveUp(now, r.command)
		}
	}
	c.queue.RefuseAll(replyNoReplica)
}
