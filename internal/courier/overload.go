package courier

import (
	"math"
	"time"
)

const (
	// overloadPatience is all that a command may wait in the queue under overload,
	// besides its wait for the next pack.
	overloadPatience = time.Millisecond
	// Overload begins when drops have gone on for this long. It ends when for as
	// long there has been less than one for each fewDrops answers: under the tight
	// limit every hiccup drops a few, so waiting for none could take for ever.
	overloadSpell, fewDrops = 250 * time.Millisecond, 32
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

	// While it is on: this spell's start, and its counts.
	spellAt         time.Duration
	drops, answered int

	backlog int // at the end of the last rate period
	growth  int // how much it has gained lately: see watch
}

// dropped records commands lost to the queue. A grave loss needs no second
// opinion: the queue was full, kept growing, or outlasted the default
// patience.
func (o *overload) dropped(now time.Duration, commands int, grave bool) {
	if !o.dropping {
		o.dropping, o.firstDropAt = true, now
	}
	o.lastDropAt = now
	o.drops += commands
	if !o.on && (grave || now-o.firstDropAt >= overloadSpell) {
		o.on, o.spellAt, o.drops, o.answered = true, now, 0, 0
	}
}

func (o *overload) endIfOver(now time.Duration) {
	over := now-o.lastDropAt >= overloadSpell
	if o.on && now-o.spellAt >= overloadSpell {
		over = over || o.drops*fewDrops < o.answered
		o.spellAt, o.drops, o.answered = now, 0, 0
	}
	if over {
		o.on, o.dropping = false, false
	}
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
		o.dropped(now, 0, true)
	}
}

// measure ends the rate period, if that is due, and overload, if that has passed.
func (c *Courier) measure(now time.Duration) {
	c.overload.endIfOver(now)
	if c.surging(now) {
		c.overload.dropped(now, 0, true)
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

// room lets the queue hold enough to replace a quarter of what is in flight.
// Whatever stood behind that would outwait overloadPatience.
func (c *Courier) room() int {
	if !c.overload.on {
		return Unbounded
	}
	return max(0, c.limit.allowed(true)*5/4-c.limit.inFlight-c.queued)
}

// TurnedAway counts commands that the caller has refused for lack of Room.
func (c *Courier) TurnedAway(now time.Duration, commands int) {
	if commands > 0 {
		c.stats.Commands += uint64(commands)
		c.stats.Shed += uint64(commands)
		c.overload.dropped(now, commands, false)
	}
}
