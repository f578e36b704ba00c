package session

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// home returns the replica that should run a call, or nil for any other command.
//
// Replicas that run calls on one key at once fail each other's commits. So every
// client ranks the replicas in the same way for each key, and takes the first that
// answers at all. Only speed depends on their agreeing.
func (c *Client) home(now time.Duration, cmd *pending) (home *link) {
	body := command.Command(cmd.body)
	if !body.HasCall() {
		return nil
	}
	for first := range body.Ops() {
		var highest uint64
		for i := range c.links {
			l := &c.links[i]
			if rank := xxh3.HashSeed(first.Key, l.name); rank >= highest && l.health(now) < Silent {
				home, highest = l, rank
			}
		}
		break
	}
	return home
}
