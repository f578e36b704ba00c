package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// onlySlowed reports whether a refusal must be kept from a command's caller. A deep
// pipeline is never refused for lack of time or room, for as long as its user is being served.
func (c *Client) onlySlowed(now time.Duration, cmd *pending) bool {
	return cmd.unhurried && now-cmd.holding.ServedAt < c.queue.Outage()
}

// awaitRoom takes a replica's word that it has no room for such a command. More copies
// would only crowd the others too, so those that are out get the time to be refused.
func (c *Client) awaitRoom(now time.Duration, cmd *pending) {
	cmd.holding.Calls.Restart()
	// A command that may have run keeps its number, and with it the room that it waits for. So its time must end.
	if !cmd.awaitsRoom {
		cmd.awaitsRoom, cmd.giveUpAt = true, now+c.config.Deadline
	}
	if cmd.retryAt = now + c.jitter(timeouts.LongestRetry); cmd.open > 0 {
		cmd.retryAt += c.config.Timeout
	}
}

// requeue lets the credit and the call limit decide when a command goes again. Every
// copy must have been refused, since it will have a new number.
func (c *Client) requeue(now time.Duration, cmd *pending) {
	if cmd.chain != nil {
		c.finish(cmd, command.ChainBroken)
		return
	}
	c.queue.Requeue(now, cmd.source, submit.Pack(nil).Append(cmd.tag, cmd.body), cmd.arrivedAt, cmd.date)
	c.forget(cmd)
}
