package session

import "time"

// A replica that was slow, frozen or away says that it is ready well before it
// is prompt. To find out with real commands would keep their callers waiting
// for a hedge, at every try. So it is on probation: it gets a spare copy of one
// command, and no others until it has answered such a copy in time.

// beginProbation is for a link that has been used, and now comes back.
func (l *link) beginProbation() {
	l.onProbation, l.suspectedBefore = l.sent > 0, l.copies.end
}

// probe gives a spare copy to each link whose probe is due.
func (c *Client) probe(now time.Duration, cmd *pending) {
	relied := cmd.last
	for i := range c.links {
		l := &c.links[i]
		due := l.onProbation && now >= l.restUntil && l.health(now) == Slow
		if _, waiting := l.waitingSince(); due && !waiting && l != relied {
			c.stats.Probes++
			c.appendCopy(now, cmd, l)
			// Whatever becomes of this copy, the next is not sent at once.
			l.restUntil, l.restingAs = now+c.suspectAfter(), Slow
		}
	}
	cmd.last, cmd.sends, cmd.asked = relied, 1, relied.bit()
}
