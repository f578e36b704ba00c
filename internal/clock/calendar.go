package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// worthTelling is the least jump that an operator hears of. A smaller one is gone in a hundred seconds.
const worthTelling = command.Second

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
	if c.believed == 0 || wall <= c.limit(now) {
		c.held = false
		return wall
	}
	c.believed += command.Time(c.newSleep())
	c.held = c.held || wall > c.limit(now)+worthTelling
	return min(wall, c.limit(now))
}

// Follow takes what Read has just returned, and the cluster's time. A calendar
// may always jump as far as that, so one that was slow can be put right.
func (c *Calendar) Follow(read, cluster command.Time, now time.Duration) {
	if c.believed == 0 {
		c.newSleep() // from before this process
	}
	c.believed, c.since = max(read, cluster), now
}

// Held reports whether the last Read held the calendar back from a jump that is worth telling of.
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
