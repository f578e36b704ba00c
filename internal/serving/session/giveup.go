package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// GiveUp answers every command at the next Flush, with the truth about whether it may have run, for a caller that
// cannot wait out an outage. Those that were never sent get the refusal. A persistent one that may have run goes on.
func (c *Client) GiveUp(now time.Duration, refusal command.Reply) {
	c.giveUpFlying(now, func(*Source) bool { return false })
	c.queue.RefuseAll(refusal)
}

// GiveUpHurried is GiveUp, but spares the deep pipelines that name no deadline.
func (c *Client) GiveUpHurried(now time.Duration, refusal command.Reply) {
	c.giveUpFlying(now, (*Source).Unhurried)
	c.queue.RefuseHurried(refusal)
}

// Outage is how long those wait while nothing at all is served.
func (c *Client) Outage() time.Duration { return c.queue.Outage() }

func (c *Client) giveUpFlying(now time.Duration, spared func(*Source) bool) {
	for _, r := range c.flying {
		if r.live() && !spared(r.command.source) && !(r.command.persistent && r.command.mayRun()) {
			c.giveUp(now, r.command)
		}
	}
}
