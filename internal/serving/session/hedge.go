package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

const (
	// A hedge is not free: a write's duplicate conflicts with it, so both take
	// the classic path. Hedges and retries together may add a tenth to the
	// load. The savings cover all that one replica has in flight.
	budgetShare       = 0.1
	budgetMost        = 4096
	budgetRefillEvery = 20 * time.Millisecond

	// Three copies get past two frozen replicas, and five can lose no more.
	mostHedgedCopies = 3
)

// roundTrip smooths the time that replicas take to answer, as TCP does.
type roundTrip struct{ mean, deviation time.Duration }

func (r *roundTrip) observe(sample time.Duration) {
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 16
	r.mean += (sample - r.mean) / 16
}

// suspectAfter is how long a replica may go without answering before it gets no
// new commands. That costs nothing, so it is short, and often a false alarm.
func (c *Client) suspectAfter() time.Duration {
	usual := max(2*c.trip.mean, c.trip.mean+4*c.trip.deviation)
	// The cap gives way if it would make every replica late every time.
	return max(c.config.MinHedgeDelay*2/5, min(usual, timeouts.LongestSuspicion), c.trip.mean*3/2)
}

// hedgeDelay is how long a command waits at such a replica before a copy goes
// to another. By then most false alarms are over.
func (c *Client) hedgeDelay() time.Duration {
	suspect := c.suspectAfter()
	return max(c.config.MinHedgeDelay, suspect+min(suspect*3/2, timeouts.LongestGrace))
}

// pingTimeout is how long a replica that is suspected may ignore its ping. The
// answer needs no disk and no other replica, so it is due long before a command's.
func (c *Client) pingTimeout(l *link) time.Duration {
	return max(c.config.MinHedgeDelay/4, 2*l.distance.trip)
}

// hedge judges replicas, not commands: only the copies at a replica that has
// fallen behind are candidates.
func (c *Client) hedge(now time.Duration) {
	delay := c.suspectAfter()
	// Every link is judged before any is chosen as a target, so that a stall
	// of the whole cluster, or of this process, leaves no target at all.
	for i := range c.links {
		l := &c.links[i]
		if since, ok := l.waitingSince(); ok && now-since >= delay {
			c.suspect(now, l)
		}
	}
	for i := range c.links {
		l := &c.links[i]
		c.hedgeLate(now, l)
		if l.silent && !l.failedOver {
			c.failOver(now, l)
		}
		l.trim()
	}
}

func (c *Client) suspect(now time.Duration, l *link) {
	c.stats.Suspicions++
	l.judged = l.copies.end
	if !l.silent {
		l.silent, l.suspectedAt, l.failOverAt = true, now, never
		l.pingAt, l.pingGap = now, timeouts.FirstPing
	}
	l.failedOver = false
	c.rest(now, l, Slow)
	l.beginProbation()
}

// hedgeLate sends elsewhere the copies that made a link suspect, for as
// long as there is a prompt replica to take them and budget to pay.
func (c *Client) hedgeLate(now time.Duration, l *link) {
	l.hedgeAt = never
	for l.hedged = max(l.hedged, l.front, l.copies.first); l.hedged < l.judged; l.hedged++ {
		sent := l.copies.at(l.hedged)
		if !sent.reliedOn(l) || c.saturated() || sent.command.sends >= mostHedgedCopies {
			continue
		}
		if due := sent.sentAt + c.hedgeDelay(); now < due {
			l.hedgeAt = due
			return
		}
		target := c.pick(now, l.bit()|c.stalling(now), Healthy)
		if target == nil || !c.budget.take(now) {
			return
		}
		c.stats.Hedges++
		c.send(now, sent.command, target)
	}
}

// saturated reports that a hedge would only take the place of a new command.
func (c *Client) saturated() bool {
	return c.queue.Len()+c.queue.InFlight() > c.queue.Limit()
}

// stalling names the links that are well on the way to being suspected themselves.
func (c *Client) stalling(now time.Duration) (links uint64) {
	for i := range c.links {
		l := &c.links[i]
		if since, ok := l.waitingSince(); ok && now-max(since, l.answeredAt) > c.suspectAfter()/2 {
			links |= l.bit()
		}
	}
	return links
}

// failOver treats a replica as lost, and moves even its overtaken copies. It
// is outside the budget, and cannot feed a storm: it needs a replica that
// ignores pings while another answers, and happens once for each silence.
func (c *Client) failOver(now time.Duration, l *link) {
	var unheard uint64
	for i := range c.links {
		if c.links[i].heardAt <= l.suspectedAt {
			unheard |= c.links[i].bit()
		}
	}
	target := c.pick(now, unheard, Slow)
	if target == nil {
		return
	}
	// The wait starts only now. After a stall of the whole cluster one replica
	// is the first to be heard, and must not be given the backlog of all five.
	if l.failOverAt = min(l.failOverAt, now+c.pingTimeout(l)); now < l.failOverAt {
		return
	}
	l.failedOver = true
	for tag := l.copies.first; tag < l.copies.end; tag++ {
		if sent := l.copies.at(tag); sent.reliedOn(l) {
			c.stats.Reroutes++
			c.send(now, sent.command, target)
		}
	}
}

// reliedOn reports whether this copy, on l, is its command's latest hope.
func (s *sentCopy) reliedOn(l *link) bool {
	return s.open && s.live() && s.command.last == l
}
