package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A floor that is borrowed has lost the delay of the messages that took it to the peers, and on to here. In a bare majority
// the peers would concede as much. So the borrower tells them how far it may be behind, and makes that up as its readings
// improve. It never vouches for more than it has heard, or two borrowers could put time ahead of every clock.

// beginDoubt follows a borrowing. It goes no further than most, nor than the peers' calendars can have got.
func (c *Clock) beginDoubt(most command.Time, now time.Duration) {
	theirs := c.byMajority(now, command.Never, 0, func(p *peer) command.Time {
		roundTrip := p.wall.latest(now) - p.wall.earliest(now)
		return min(c.floor.time+2*roundTrip, p.wall.latest(now))
	})
	c.floorAtMost = floor{time: min(theirs, most), since: now}
}

// narrowDoubt raises the floor to what the rest of a majority has certainly reached, within the doubt.
func (c *Clock) narrowDoubt(wall command.Time, now time.Duration) {
	if wall >= c.floor.at(now) { // the calendar has been set right
		c.floorAtMost = floor{}
	}
	if c.Doubt(now) == 0 || !c.Fresh(now) {
		return
	}
	least := c.byMajority(now, command.Never, 0, func(p *peer) command.Time { return p.vouches(now, c.readEvery) })
	most := min(c.floorAtMost.at(now), c.byMajority(now, command.Never, 0, func(p *peer) command.Time { return p.wall.latest(now) }))
	c.floor.time, c.floor.since = max(c.floor.at(now), min(least, most)), now
	if c.floorAtMost = (floor{time: most, since: now}); c.Doubt(now) <= leeway {
		c.floorAtMost = floor{}
	}
}

// Doubt is how far beyond its Reading this machine's time may be. Its echoes must allow for that.
func (c *Clock) Doubt(now time.Duration) command.Time {
	return max(c.floorAtMost.at(now)-c.floor.at(now), 0)
}
