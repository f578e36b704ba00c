package session

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// clock keeps the cluster's time, from the pongs of the links and the client's own steady clock.
type clock struct {
	links *links
	// leapt is told of a link whose time has leapt, and which tries that concerns.
	leapt func(l *link, concerns func(try command.Command, datedBy time.Time) bool)

	atZero   time.Time     // the cluster's time when now was 0
	withheld time.Duration // of the lead of the link that told it
	since    time.Duration // when that was first heard
	readings readings
	skews    Skews
}

// Clock is the cluster's time, or zero if no replica has been ready yet.
func (c *Client) Clock(now time.Duration) time.Time { return c.clock.at(now) }

func (c *clock) at(now time.Duration) time.Time {
	if c.atZero.IsZero() {
		return time.Time{}
	}
	return c.atZero.Add(now)
}

// nanosAt is at, for a clock that has been set.
func (c *clock) nanosAt(now time.Duration) command.Time {
	return command.Time(c.atZero.UnixNano()) + command.Time(now)
}

// set takes the time of a link's last pong, unless its delay explains why that is behind.
// Otherwise a pong that a partition had held up would date new commands before they were sent.
func (c *clock) set(l *link) {
	said, mostDelay := l.said.Clock.Add(-l.saidAt), l.distance.mostDelay(l.saidAt)
	c.letLeadIn(l, l.saidAt-l.latest.until)
	c.takeSkews(l)
	c.noteLeap(l, said, mostDelay)
	if lag := l.clockAtZero.Sub(said); lag < 0 || lag > mostDelay {
		l.clockAtZero = said
	}
	if behind := c.atZero.Sub(said); behind < 0 || behind > mostDelay {
		if c.atZero.IsZero() {
			c.since = l.saidAt
		} else {
			c.readings.add(reading{c.atZero, l.saidAt})
		}
		c.atZero, c.withheld = said, l.lead.withheld
	}
}

// succeed takes over the time of a parent's group, as far as that is safe.
func (c *clock) succeed(now time.Duration, parent *clock) {
	if c.atZero.IsZero() {
		c.atZero, c.readings, c.since = parent.atZero, slices.Clone(parent.readings), parent.since
	} else if !parent.atZero.IsZero() && c.atZero.Sub(parent.atZero) <= mostJitter && parent.gainSince(now-readingsKept) <= mostJitter {
		c.since = min(c.since, parent.since)
	}
}
