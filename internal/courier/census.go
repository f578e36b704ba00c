package courier

import "time"

// stormPorts is more full pipelines than a bulk loader is likely to keep.
const stormPorts = 8

// census counts the ports whose pipelines are full, over one overloadSpell.
//
// Their backlog grows in sockets, out of sight, and to the queue they look like
// callers that wait for their replies. But once they hold more work than a
// caller waits for, the cluster only answers those that have gone.
type census struct {
	until        time.Duration
	ports, depth int
}

// Full reports that a port's caller takes no more from its client, because
// depth commands await their replies.
func (c *Courier) Full(now time.Duration, port *Port, depth int) {
	s := &c.census
	if now >= s.until {
		*s = census{until: now + overloadSpell}
	}
	if port.fullUntil != s.until {
		port.fullUntil = s.until
		s.ports++
		s.depth += depth
	}
	if s.ports >= stormPorts && s.depth > int(c.limit.bestRate*runawayGrowth.Seconds()) {
		c.overload.dropped(now, depth, false)
	}
}
