package session

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

// One of a client's addresses may lead to another cluster, by a typing error or because a host
// name has moved. Commands that went to both would be judged against two different states. So
// a client uses only the cluster that most of its addresses lead to, and never simply the first
// to answer. A link that is down still counts for the cluster that it last led to.
//
// Half will not do. With two addresses, one down and one wrong looks just like one down and one
// right. A client that must start then has to be told its cluster's name, or have its owner vouch for one.

// cluster chooses the one to use.
type cluster struct {
	config *Config
	links  *links
	random dice
	// believe has the client act on a link's last pong again, and leave give up all that was sent to the cluster in use.
	believe func(now time.Duration, l *link)
	leave   func(now time.Duration)

	// name is that of the one in use, and heardName means that some link has named one.
	name      uint64
	heardName bool
	// vouched is the last that was vouched for while it was ready.
	vouched uint64
	copies  []*storeCopy
	// succeededAt is when another last took the place of the first.
	first       uint64
	succeededAt time.Duration
}

// Cluster returns the name of the cluster in use, or zero if there is none.
func (c *Client) Cluster() uint64 { return c.cluster.name }

// Format returns the newest format that any link of the cluster has told of.
func (c *Client) Format() format.Number {
	newest := format.First
	for i := range c.links.all {
		if l := &c.links.all[i]; l.said.Cluster == c.cluster.name {
			newest = max(newest, l.said.Format)
		}
	}
	return newest
}

// Foreign reports whether a link is known to lead to another cluster than the one in use.
func (c *Client) Foreign(replica int) bool {
	theirs := c.links.all[replica].said.Cluster
	return theirs != 0 && c.cluster.name != 0 && theirs != c.cluster.name
}

// Outvoted reports that a link's replica is ready, and would be used if more links led to its cluster.
func (c *Client) Outvoted(replica int) bool {
	l := &c.links.all[replica]
	return l.up && l.said.Ready && !c.cluster.usable(l)
}

// usable reports whether a link's replica says that it is ready, and is of the cluster in use.
// Servers that name no cluster are used only while no other does.
func (c *cluster) usable(l *link) bool {
	return l.said.Ready && l.said.Cluster == c.name && (c.name != 0 || !c.heardName && c.config.Cluster == 0)
}

// hear keeps the name that a link gave earlier, if it gives none now.
func (c *cluster) hear(now time.Duration, l *link, pong Pong) {
	before := l.said.Cluster
	if l.said, l.saidAt = pong, now; pong.Cluster == 0 && before != 0 {
		l.said.Cluster, l.said.Ready = before, false
	}
	isNewlyVouched := pong.Vouched && pong.Ready && pong.Cluster != c.vouched
	if isNewlyVouched {
		c.vouched = pong.Cluster
	}
	if l.said.Cluster != before || isNewlyVouched {
		c.heardName = true
		c.choose(now)
	}
}

func (c *cluster) choose(now time.Duration) {
	chosen := c.commonName()
	if given := c.config.Cluster; given != 0 && !c.isCopyOf(chosen, given) {
		chosen = c.byNameAlone(given)
	}
	if chosen == 0 && c.isUnrivalled(c.vouched) {
		chosen = c.vouched
	}
	if chosen == c.name {
		return
	}
	if c.name != 0 {
		c.leave(now)
	}
	c.name, c.first = chosen, cmp.Or(c.first, chosen)
	if chosen != c.first {
		c.succeededAt = now + 1
	}
	for i := range c.links.all {
		if l := &c.links.all[i]; l.up {
			c.believe(now, l)
		}
	}
}

// isUnrivalled reports that no link has led to another cluster.
func (c *cluster) isUnrivalled(name uint64) bool {
	for i := range c.links.all {
		if theirs := c.links.all[i].said.Cluster; theirs != 0 && theirs != name {
			return false
		}
	}
	return true
}

// commonName returns the name that more than half of the listed links hold.
func (c *cluster) commonName() uint64 {
	for i := range c.links.all {
		name, lead := c.links.all[i].said.Cluster, 0
		for j := range c.links.all {
			if l := &c.links.all[j]; l.listed && l.said.Cluster == name {
				lead++
			} else if l.listed {
				lead--
			}
		}
		if name != 0 && lead > 0 {
			return name
		}
	}
	return 0
}
