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
// right. A client that must start then has to be told its cluster's name.

// Cluster returns the name of the cluster in use, or zero if there is none.
func (c *Client) Cluster() uint64 { return c.cluster }

// Format returns the newest format that any link of the cluster has told of.
func (c *Client) Format() format.Number {
	newest := format.First
	for i := range c.links {
		if l := &c.links[i]; l.said.Cluster == c.cluster {
			newest = max(newest, l.said.Format)
		}
	}
	return newest
}

// Foreign reports whether a link is known to lead to another cluster than the one in use.
func (c *Client) Foreign(replica int) bool {
	theirs := c.links[replica].said.Cluster
	return theirs != 0 && c.cluster != 0 && theirs != c.cluster
}

// Outvoted reports that a link's replica is ready, and would be used if more links led to its cluster.
func (c *Client) Outvoted(replica int) bool {
	l := &c.links[replica]
	return l.up && l.said.Ready && !c.usable(l)
}

// usable reports whether a link's replica says that it is ready, and is of the cluster in use.
// Servers that name no cluster are used only while no other does.
func (c *Client) usable(l *link) bool {
	return l.said.Ready && l.said.Cluster == c.cluster && (c.cluster != 0 || !c.heardName && c.config.Cluster == 0)
}

// hearPong keeps the name that a link gave earlier, if it gives none now.
func (c *Client) hearPong(now time.Duration, l *link, pong Pong) {
	before := l.said.Cluster
	if l.said, l.saidAt = pong, now; pong.Cluster == 0 && before != 0 {
		l.said.Cluster, l.said.Ready = before, false
	}
	if l.said.Cluster != before {
		c.heardName = true
		c.chooseCluster(now)
	}
	c.believe(now, l)
}

// believe acts on a link's last pong.
func (c *Client) believe(now time.Duration, l *link) {
	usable, was := c.usable(l), l.ready
	if usable && !was {
		usable = c.measureLead(now, l)
	} else {
		l.lead.isInDoubt = false
	}
	if c.setReady(now, l, usable); usable {
		c.setClock(l) // only a replica in touch with a majority knows the time
	}
	if usable && !was {
		c.wayOpened, c.sweptAt, c.reviewAt = true, now-sweepEvery, now
	}
}

// setClock takes the time of a link's last pong, unless its delay explains why that is behind.
// Otherwise a pong that a partition had held up would date new commands before they were sent.
func (c *Client) setClock(l *link) {
	said, mostDelay := l.said.Clock.Add(-l.saidAt), l.distance.mostDelay(l.saidAt)
	c.letLeadIn(l, l.saidAt-l.latest.until)
	c.takeSkews(l)
	c.noteLeap(l, said, mostDelay)
	if lag := l.clockAtZero.Sub(said); lag < 0 || lag > mostDelay {
		l.clockAtZero = said
	}
	if behind := c.clockAtZero.Sub(said); behind < 0 || behind > mostDelay {
		if c.clockAtZero.IsZero() {
			c.clockSince = l.saidAt
		} else {
			c.readings.add(reading{c.clockAtZero, l.saidAt})
		}
		c.clockAtZero, c.withheld = said, l.lead.withheld
	}
}

func (c *Client) chooseCluster(now time.Duration) {
	chosen := c.commonCluster()
	if given := c.config.Cluster; given != 0 && !c.isCopyOf(chosen, given) {
		chosen = c.byNameAlone(given)
	}
	if chosen == c.cluster {
		return
	}
	if c.cluster != 0 {
		c.leaveCluster(now)
	}
	c.cluster, c.firstCluster = chosen, cmp.Or(c.firstCluster, chosen)
	if chosen != c.firstCluster {
		c.succeededAt = now + 1
	}
	for i := range c.links {
		if l := &c.links[i]; l.up {
			c.believe(now, l)
		}
	}
}

// commonCluster returns the name that more than half of the listed links hold.
func (c *Client) commonCluster() uint64 {
	for i := range c.links {
		name, lead := c.links[i].said.Cluster, 0
		for j := range c.links {
			if l := &c.links[j]; l.listed && l.said.Cluster == name {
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

// leaveCluster sends nothing to the next cluster that may have run in this one.
func (c *Client) leaveCluster(now time.Duration) {
	for i := range c.links {
		c.links[i].emptyOutgoing()
	}
	for _, r := range c.flying {
		if r.live() {
			c.giveUp(now, r.command)
		}
	}
	c.own.sessions, c.guests, c.failures = nil, guests{}, failures{}
}
