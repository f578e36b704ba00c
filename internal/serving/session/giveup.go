package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// GiveUp answers every command at the next Flush, with the truth about whether it may have run, for a caller that
// cannot wait out an outage. Those that were never sent get the refusal. A persistent one that may have run goes on.
func (c *Client) GiveUp(now time.Duration, refusal command.Reply) {
	c.GiveUpUnless(now, func(*Source) bool { return false }, refusal)
}

// GiveUpUnless is GiveUp, but spares some sources.
func (c *Client) GiveUpUnless(now time.Duration, spared func(*Source) bool, refusal command.Reply) {
	for _, r := range c.flying {
		if r.live() && !spared(r.command.source) && !(r.command.persistent && r.command.mayRun()) {
			c.giveUp(now, r.command)
		}
	}
	c.queue.RefuseUnless(spared, refusal)
}

// Outage is how long a deep pipeline waits while nothing at all is served.
func (c *Client) Outage() time.Duration { return c.queue.Outage() }
