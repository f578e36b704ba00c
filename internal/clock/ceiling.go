package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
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
func (c *Clock) ceilingAt(wall command.Time, now time.Duration) command.Time {
	latest := c.latestWall(command.Never, now, 0)
	if kept := c.ceiling.at(now); kept < latest && kept >= c.vouched(wall, now, 0) {
		return kept
	}
	return latest
}
