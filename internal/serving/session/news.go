package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
)

// This file takes the news of the links to all the parts that it concerns.

// LinkUp reports a new connection to a replica.
func (c *Client) LinkUp(now time.Duration, replica int, pong Pong) {
	c.LinkDown(now, replica)
	l := &c.links.all[replica]
	l.up, l.ready, l.lead, l.queued = true, false, lead{}, admit.Untold
	l.pingAt, l.pingGap = now+timeouts.FirstPing, timeouts.FirstPing
	l.suspicions, l.restUntil, l.distance = 0, 0, distance{}
	l.lags = false
	l.beginProbation()
	c.Pong(now, replica, pong)
}

// Pong reports the answer to a ping.
func (c *Client) Pong(now time.Duration, replica int, pong Pong) {
	l := &c.links.all[replica]
	l.hear(now)
	c.cluster.hear(now, l, pong)
	c.believe(now, l)
	l.distance.answered(now)
	c.links.compareDistances()
}

// LinkDown reports that a connection is lost, and every reply due on it.
func (c *Client) LinkDown(now time.Duration, replica int) {
	c.links.noteReady(now)
	l := &c.links.all[replica]
	l.up, l.carriesID, l.unsent = false, false, l.packs.end
	for l.packs.len() > 0 {
		if p := l.packs.pop(); p != nil {
			for cmd := range c.strays.takePack(p) {
				c.settler.lose(now, cmd, l)
			}
		}
	}
}

// believe acts on a link's last pong.
func (c *Client) believe(now time.Duration, l *link) {
	usable, was := c.cluster.usable(l), l.ready
	if usable && !was {
		usable = c.clock.measureLead(now, l)
	} else {
		l.lead.isInDoubt = false
	}
	if !c.Ready() {
		c.ledger.failures = failures{} // they must not outlast the outage that explains them
	}
	if c.links.setReady(now, l, usable); usable {
		c.clock.set(l) // only a replica in touch with a majority knows the time
	}
	if usable && !was {
		c.retrier.wayOpened, c.strays.reviewAt, c.sweptAt = true, now, now-sweepEvery
	}
}

// leaveCluster sends nothing to the next cluster that may have run in this one.
func (c *Client) leaveCluster(now time.Duration) {
	for cmd := range c.strays.takeAll {
		c.retrier.giveUp(now, cmd)
	}
	c.links.dropUnsent()
	c.accounts.forgetAll()
	c.ledger.failures = failures{}
}
