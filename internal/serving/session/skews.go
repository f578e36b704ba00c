package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// An edge with groups tells their median time, but each group judges a date by its own. So the edge also tells which groups differ.

// Skew is how far the time of a group is ahead of that in an edge's pong.
type Skew struct {
	Slots slot.Set
	Ahead time.Duration
}

// Skews has those of the groups that differ.
type Skews struct {
	Store  *slot.Store
	Groups []Skew
}

// aheadFor returns the skew of a command's group.
func (all Skews) aheadFor(body command.Command) time.Duration {
	if len(all.Groups) == 0 || all.Store == nil {
		return 0
	}
	at := all.Store.Of(body)
	for _, s := range all.Groups {
		if at < slot.Count && s.Slots.Has(at) {
			return s.Ahead
		}
	}
	return 0
}

// takeSkews takes those of a link's last pong. One that has grown is a leap for the tries that are on their way to that group.
// Each edge counts from a median of its own, so a link is compared only with itself.
func (c *clock) takeSkews(l *link) {
	before := l.skews
	c.skews, l.skews = l.said.Skews, l.said.Skews
	if l.latest.clockAtZero.IsZero() || len(before.Groups)+len(l.skews.Groups) == 0 {
		return
	}
	c.leapt(l, func(try command.Command, _ time.Time) bool {
		return l.skews.aheadFor(try)-before.aheadFor(try) > mostJitter
	})
}

func (c *clock) hasSkews() bool { return len(c.skews.Groups) > 0 }

// SlowestClock is LatestClock for the group that is furthest behind, if the links lead to edges of a store with groups.
func (c *Client) SlowestClock(now time.Duration) time.Time {
	var behind time.Duration
	for _, s := range c.clock.skews.Groups {
		behind = max(behind, -s.Ahead)
	}
	return c.LatestClock(now).Add(-behind)
}
