package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// giveBack now and then lets go of all that is kept only for reuse.
func (c *Client) giveBack(now time.Duration) {
	if now-c.givenBackAt < timeouts.GiveBack {
		return
	}
	c.givenBackAt, c.flying = now, append([]ref(nil), c.flying...)
	c.linking = linking{}
	for c.spare != nil {
		cmd := c.spare
		c.setBody(cmd, nil)
		c.spare, cmd.next = cmd.next, nil // an old ref to one must not keep the rest
	}
	for i := range c.links {
		l := &c.links[i]
		l.copies.shrink()
		l.outgoing.Commands = append([]byte(nil), l.outgoing.Commands...)
	}
	c.own.shrink()
	for _, a := range c.guests.all {
		a.shrink()
	}
}

func (a *account) shrink() {
	for _, s := range a.sessions {
		s.finished.shrink()
	}
	if a.lodging != nil {
		a.lodging.shrink()
	}
}
