package session

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// learnedLinks is how many links a client can have beyond those that it was given. That allows
// for the voters, those who are planned to be next, and those before, whose links may not have closed yet.
const learnedLinks = 21

// Room returns how many links the client can have.
func (c *Client) Room() int { return cap(c.links.all) }

// Repoint gives a link that is down another address. The link may be one beyond the last, within the Room.
func (c *Client) Repoint(replica int, address string) {
	c.links.all = c.links.all[:max(len(c.links.all), replica+1)]
	l := &c.links.all[replica]
	l.replica, l.name = replica, xxh3.HashString(address)
	l.said, l.sent, l.listed = Pong{Cluster: c.cluster.name}, 0, false
}

// List says which links lead to the voters. From then on only those have a say in which cluster
// is used, since a machine that has been retired may be put to any use.
// A voter that has given no name yet counts for the cluster that has listed it.
func (c *Client) List(isVoter func(replica int) bool) {
	for i := range c.links.all {
		l := &c.links.all[i]
		if l.listed = isVoter(i); l.listed && l.said.Cluster == 0 {
			l.said.Cluster, l.said.Ready = c.cluster.name, false
		}
	}
}

// AskAgain has a link pinged at once, since its replica may have become a voter or ceased to be one.
func (c *Client) AskAgain(now time.Duration, replica int) {
	c.links.all[replica].pingAt, c.links.all[replica].pingGap = now, timeouts.NewGroupPing
	c.links.newbornUntil = now + timeouts.GroupProbe
}

// PingAll has every replica asked for a pong.
func (c *Client) PingAll(now time.Duration) {
	for i := range c.links.all {
		c.links.all[i].pingAt = min(c.links.all[i].pingAt, now)
	}
}
