package courier

import (
	"math"
	"time"
)

const (
	// overloadPatience is all that a command may wait in the queue under overload.
	overloadPatience = 5 * time.Millisecond
	// Overload begins when drops have gone on for this long, and ends when they
	// have stopped for as long.
	overloadSpell = 250 * time.Millisecond
	// It also begins when the backlog has gained this much work.
	runawayGrowth = 200 * time.Millisecond
)

// overload tells a queue that will drain from one that will not, in the manner
// of CoDel. The first kind follows an election or a burst, and is worth
// waiting in. The second only makes every answer late, so while it lasts the
// courier refuses early whatever it cannot send at once.
type overload struct {
	on                      bool
	dropping                bool
	firstDropAt, lastDropAt time.Duration

	backlog int // at the end of the last rate period
	growth  int // how much it has gained lately: see watch
}

// dropped records a command lost to the queue. A grave loss needs no second
// opinion: the queue was full, kept growing, or outlasted the default
// patience.
func (o *overload) dropped(now time.Duration, grave bool) {
	if !o.dropping {
		o.dropping, o.firstDropAt = true, now
	}
	o.lastDropAt = now
	o.on = o.on || grave || now-o.firstDropAt >= overloadSpell
}

// watch sees overload coming before anything is dropped, as a backlog that
// keeps growing while the cluster works. A period counts for no more than was
// answered in it, so that neither a stall nor one burst looks like overload;
// and the backlog of callers that wait for their replies does not grow.
func (o *overload) watch(now time.Duration, backlog, answered int, rate float64) {
	o.growth = max(0, o.growth+min(backlog-o.backlog, answered)-answered/32)
	o.backlog = backlog
	if o.growth > max(looseFloor, int(rate*runawayGrowth.Seconds())) {
		o.growth = 0
		o.dropped(now, true)
	}
}

// measure ends the rate period, if that is due, and overload, if that has passed.
func (c *Courier) measure(now time.Duration) {
	if now-c.overload.lastDropAt >= overloadSpell {
		c.overload.on, c.overload.dropping = false, false
	}
	if answered := c.limit.answered; now-c.limit.periodStart >= ratePeriod {
		c.limit.endPeriod(now, c.overload.on)
		c.reconsider(now)
		// A busy cluster answers in clumps. The backlog's rise between two would
		// count for nothing and its fall in full, which would hide any growth.
		if lull := answered < int(c.limit.rate*ratePeriod.Seconds())*3/4; !lull {
			c.overload.watch(now, c.queued+c.limit.inFlight, answered, c.limit.bestRate)
		}
	}
}

// Unbounded is the room of a courier that is not overloaded.
const Unbounded = math.MaxInt

// room lets the queue hold enough to replace all that is in flight. Whatever
// stood behind that would outwait overloadPatience.
func (c *Courier) room() int {
	if !c.overload.on {
		return Unbounded
	}
	return max(0, 2*c.limit.allowed(true)-c.limit.inFlight-c.queued)
}

// TurnedAway counts commands that the caller has refused for lack of Room.
func (c *Courier) TurnedAway(now time.Duration, commands int) {
	if commands > 0 {
		c.stats.Commands += uint64(commands)
		c.stats.Shed += uint64(commands)
		c.overload.dropped(now, false)
	}
}
