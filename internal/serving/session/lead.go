package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// An edge tells its clients the time, and they take each move forward for a freeze (dates.go). So when a replica
// returns that is ahead of the others, its lead is let in little by little. A freeze also shows as such a lead, and
// must not be hidden. So the replica is not used until another, a witness, has told the time anew.

const (
	// witnessWait is how long a replica may be left unused for that. Without a witness, the time leaps.
	witnessWait = 100 * time.Millisecond
	// mostLead is more than replicas that agree on the time can differ by.
	mostLead = time.Second
	// leadPart is what driftPart leaves beside a time service's twelfth.
	leadPart = 60
)

// lead is how far a link's time is ahead of what an edge tells.
type lead struct {
	withheld time.Duration
	// A witness is awaited from returnedAt on, if isInDoubt.
	isInDoubt  bool
	returnedAt time.Duration
}

// LatestClock is the cluster's time by the ready replica that is furthest ahead. It is what an edge tells its clients.
// Clock moves to and fro between replicas that differ, and they would take each move forward for a leap.
func (c *Client) LatestClock(now time.Duration) time.Time { return c.clock.latest(now) }

func (c *clock) latest(now time.Duration) time.Time {
	latest := c.at(now - c.withheld)
	for i := range c.links.all {
		if l := &c.links.all[i]; l.up && l.ready && l.clockAtZero.Add(now-l.lead.withheld).After(latest) {
			latest = l.clockAtZero.Add(now - l.lead.withheld)
		}
	}
	return latest
}

// measureLead is for a link that is about to become ready. It reports false if that must wait for its next pong.
func (c *clock) measureLead(now time.Duration, l *link) bool {
	ahead := l.said.Clock.Sub(c.latest(l.saidAt))
	witness := c.witness(now)
	switch {
	case witness == nil || ahead <= mostJitter/2 || ahead > mostLead:
		l.lead = lead{}
	case !l.lead.isInDoubt:
		l.lead, witness.pingAt = lead{withheld: ahead, isInDoubt: true, returnedAt: now}, now
	case witness.timeAskedAt >= l.lead.returnedAt:
		l.lead = lead{withheld: min(ahead, l.lead.withheld)} // any more may be a freeze since the witness spoke
	case now-l.lead.returnedAt >= witnessWait:
		l.lead = lead{}
	}
	if l.lead.isInDoubt {
		l.pingAt = min(l.pingAt, now+timeouts.FirstPing)
	}
	return !l.lead.isInDoubt
}

// witness returns the link that has last told the time, of those that answer and whose time is told in full. It may be nil.
func (c *clock) witness(now time.Duration) (witness *link) {
	for i := range c.links.all {
		if l := &c.links.all[i]; l.health(now) < Silent && l.lead.withheld == 0 && (witness == nil || l.timeAskedAt > witness.timeAskedAt) {
			witness = l
		}
	}
	return witness
}

// letLeadIn follows a link's pong, which came so long after its last.
func (c *clock) letLeadIn(l *link, after time.Duration) {
	if l.lead.withheld > 0 && c.witness(l.saidAt) == nil {
		l.lead.withheld = 0 // no replica keeps the earlier time any more
	}
	l.lead.withheld -= min(l.lead.withheld, after/leadPart, mostJitter/2)
}
