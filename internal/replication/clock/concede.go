package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A bare majority goes by its earliest machine. If the others kept their later time, they would be a
// majority with the next machine to return, and time would jump. So they concede: they give up what they
// have beyond the cluster's time. Commands wait until a majority has. Every later majority then
// includes a machine that has conceded, and time goes on from there.

const (
	// leeway is how far a machine may stay beyond the cluster's time. Calendars that approach need room to gain.
	leeway = 10 * command.Second / 1000
	// mostJump is the most by which the return of a silent machine may take time forward.
	mostJump = 3 * leeway
)

// Settled reports that the cluster's time is not about to jump, as it may when a silent machine returns
// or a late reading arrives. Until then, what is made at that time could end early.
func (c *Clock) Settled() bool { return !c.unsettled && !c.stale }

// FellIn reports that this machine has been at the cluster's time since it started. Until then another
// must not reboot, or the calendars that are wrong after those reboots could add up to a majority.
func (c *Clock) FellIn() bool { return c.fellIn }

// SetUnsaved says whether this machine has conceded time that it would have again after a reboot.
func (c *Clock) SetUnsaved(unsaved bool) { c.unsaved = unsaved }

// mayRelapse reports that what this machine has conceded could still count: after a reboot, or at
// a peer that is cut off, and goes by an earlier Reading.
func (c *Clock) mayRelapse(now time.Duration) bool { return c.unsaved || now < c.countsUntil }

func (c *Clock) judgeSettled(wall command.Time, now time.Duration) {
	own := max(wall, c.floor.at(now))
	if c.mayRelapse(now) {
		own = command.Never
	}
	couldReach := c.byMajority(now, own, command.Never, func(p *peer) command.Time {
		if p.said.MayRelapse {
			return command.Never
		}
		return p.vouches(now, c.readEvery)
	})
	utmost := c.utmost(wall, now)
	c.unsettled = max(couldReach, c.last) > utmost.Plus(mostJump)
	c.fellIn = c.fellIn || c.known && own <= utmost.Plus(agreement)
	// A peer's floor stands still while its readings are late, and stamps may rest on it.
	runOn := c.byMajority(now, max(wall, c.floor.at(now)), 0, func(p *peer) command.Time {
		return min(p.wall.earliest(now)+p.said.floorLead(), p.most+command.Time(now))
	})
	c.stale = runOn > c.Stamp(c.agreed, wall, now).Plus(mostJump) || c.mayLagFar(wall, now)
	// An anchor that was behind would hold the others back, and so never catch up.
	inStep := own <= utmost.Plus(agreement) && own.Plus(mostJump) >= c.reached(wall, now)
	c.anchoring.judge(max(wall, c.floor.at(now)), c.agreed, now, c.known && c.Fresh(now) && !c.unsettled && inStep)
}

func (r Reading) floorLead() command.Time { return max(0, r.Floor-r.Wall) }

// utmost is the latest that the cluster's time can be by the machines that are heard, whatever the delays.
func (c *Clock) utmost(wall command.Time, now time.Duration) command.Time {
	most := func(p *peer) command.Time { return p.atMost(now, c.readEvery) }
	return max(c.agreed, min(c.byMajority(now, max(wall, c.floor.at(now)), 0, most), c.anchored(wall, now).most))
}

// Concede gives up what this machine has beyond the cluster's time, and returns the most that its calendar
// may be believed to show. Call it before each Advance. That is slow to undo, so it is only done
// if mayServe says that the replicas have something to gain by it.
func (c *Clock) Concede(wall command.Time, now time.Duration, mayServe bool) (limit command.Time) {
	limit = c.utmost(wall, now).Plus(leeway)
	excess := max(wall, c.floor.at(now), c.last-command.Time(floorSpread)) - limit
	if excess <= 0 || !mayServe || !c.Fresh(now) {
		c.inStepAt = now
		return command.Never
	}
	// A machine that is silent, or has yet to borrow a floor, may show that this one is right.
	mayBeRight := excess > agreement && (c.unsettled || c.hearsStart(now))
	if !c.known || mayBeRight && now-c.inStepAt < timeouts.MoreClocks {
		return command.Never
	}
	if mayBeRight {
		c.countsUntil = now + freshFor
	}
	if c.floor.at(now) > limit {
		c.floor.time, c.floor.since = limit, now
		c.floorAtMost = floor{}
	}
	// Stamps that are a little ahead can wait for the others. These would stand still for too long.
	if c.last > limit+command.Time(floorSpread) {
		c.last = limit
	}
	c.inStepAt = now
	return limit
}
