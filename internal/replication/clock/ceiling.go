package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// ceiling is a time that the peers' calendars had not passed when the steady clock showed since,
// or too few of them to make a majority with this machine's. The zero value knows of none.
type ceiling struct {
	time  command.Time
	since time.Duration
}

// at runs it on a little fast, so that it stays above right clocks whichever way ours drifts.
func (c ceiling) at(now time.Duration) command.Time {
	if c.time == 0 {
		return command.Never
	}
	elapsed := now - c.since
	return c.time.Plus(command.Time(elapsed + elapsed/slowness))
}

// ceilingAt is the latest that this machine's calendar may show and be believed. Slow echoes, as from
// peers that have just started, do not undo what quick ones have shown. Only a majority that is past it does.
//
// That holds both ways: a calendar that was believed stays so when the links grow very slow.
func (c *Clock) ceilingAt(wall command.Time, now time.Duration) command.Time {
	if kept := c.ceiling.at(now); kept != command.Never && kept >= c.vouched(wall, now, 0) {
		return min(kept, c.top(now))
	}
	return c.latestWall(command.Never, now, 0)
}

// top is the most that the peers' calendars can show, however slow the links are.
func (c *Clock) top(now time.Duration) command.Time {
	return c.byMajority(now, command.Never, 0, func(p *peer) command.Time { return p.wall.top(now) })
}

// mayLagFar reports that stamps come from the peers' readings, and that those may be over a second old.
// What was made at such a time would end that much early once the links were quick again.
func (c *Clock) mayLagFar(wall command.Time, now time.Duration) bool {
	// Only delays widen a bracket, so wrong calendars alone never make this true.
	width := c.byMajority(now, 0, command.Never, func(p *peer) command.Time { return p.wall.top(now) - p.wall.earliest(now) })
	if width <= command.Time(freshFor) || width == command.Never {
		return false
	}
	stamp := c.Stamp(c.agreed, wall, now)
	return stamp > wall.Plus(mostJump) || wall > stamp.Plus(mostJump)
}
