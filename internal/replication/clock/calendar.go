package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// worthTelling is the least jump that an operator hears of. A smaller one is gone in a hundred seconds.
const worthTelling = command.Second

// Calendar is a machine's calendar, as far as its process believes it.
//
// One that jumps ahead of the cluster's time is not followed, but approached, 1% fast. So even if
// all machines are set wrong at once, nothing ends before its time.
type Calendar struct {
	// Slept, if set, returns how long the machine has been suspended in all, which its steady clock leaves out.
	Slept func() time.Duration
	slept time.Duration

	// believed is the later of this calendar and the cluster's time, when the steady clock showed since.
	believed command.Time
	since    time.Duration
	held     bool
	// lag is taken off until there is something to believe.
	lag command.Time
	// wokeAt is when the steady clock last missed a suspension, or zero.
	wokeAt time.Duration
}

// Recall takes what an earlier process left: the Lag that it saved, and what
// its calendar would be believed to show now, or zero if the machine has rebooted.
func (c *Calendar) Recall(lag Lag, believed command.Time, now time.Duration) {
	if c.believed == 0 {
		c.newSleep()
		c.lag, c.believed, c.since = max(lag.By, 0), believed, now
	}
}

// ForgetLag undoes the Lag that was recalled.
func (c *Calendar) ForgetLag() { c.lag = 0 }

// JustWoke reports that the machine was suspended so lately that what it has heard of its peers may be from before.
func (c *Calendar) JustWoke(now time.Duration) bool {
	return c.wokeAt != 0 && now-c.wokeAt < timeouts.MoreClocks
}

// Read returns what to believe of a calendar that shows wall.
func (c *Calendar) Read(wall command.Time, now time.Duration) command.Time {
	if c.believed == 0 {
		return max(wall-c.lag, noCalendar)
	}
	if wall <= c.limit(now) {
		c.held = false
		return wall
	}
	// The two clocks that tell of a suspension are not read at one instant.
	if slept := c.newSleep(); slept > time.Duration(leeway) {
		c.believed, c.wokeAt = c.believed+command.Time(slept), now
	}
	c.held = c.held || wall > c.limit(now)+worthTelling
	return min(wall, c.limit(now))
}

// Follow takes what Read has just returned, less what has been conceded, and the cluster's time. A calendar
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
