package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// leastJump is far more than a calendar and a steady clock differ by between two looks.
const leastJump = command.Second

// Calendar is a machine's calendar, as far as its process believes it.
//
// One that jumps ahead of the cluster's time is not followed, but approached, 1% fast. So even if
// all machines are set wrong at once, nothing ends before its time. A process that starts has
// nothing to compare with, so a restart is how an operator says that a jump was right.
type Calendar struct {
	// Slept, if set, returns how long the machine has been suspended in all, which its steady clock leaves out.
	Slept func() time.Duration
	slept time.Duration

	// believed is the later of this calendar and the cluster's time, when the steady clock showed since.
	believed command.Time
	since    time.Duration
	held     bool
}

// Read returns what to believe of a calendar that shows wall.
func (c *Calendar) Read(wall command.Time, now time.Duration) command.Time {
	if c.believed == 0 || !c.held && wall <= c.limit(now)+leastJump {
		return wall
	}
	c.believed += command.Time(c.newSleep())
	c.held = wall > c.limit(now) && (c.held || wall > c.limit(now)+leastJump)
	if c.held {
		return c.limit(now)
	}
	return wall
}

// Follow takes what Read has just returned, and the cluster's time. A calendar
// may always jump as far as that, so one that was slow can be put right.
func (c *Calendar) Follow(read, cluster command.Time, now time.Duration) {
	if c.believed == 0 {
		c.newSleep() // from before this process
	}
	c.believed, c.since = max(read, cluster), now
}

// Held reports whether the last Read held the calendar back.
func (c *Calendar) Held() bool { return c.held }

func (c *Calendar) limit(now time.Duration) command.Time {
	elapsed := now - c.since
	return c.believed + command.Time(elapsed+elapsed/slowness)
}

func (c *Calendar) newSleep() time.Duration {
	if c.Slept == nil {
		return 0
	}
	before := c.slept
	c.slept = max(before, c.Slept())
	return c.slept - before
}
