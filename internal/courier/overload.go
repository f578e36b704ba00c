package courier

import "time"

const (
	// overloadPatience is all that a command may wait in the queue under overload.
	overloadPatience = 5 * time.Millisecond
	// Overload begins when drops have gone on for this long, and ends when they
	// have stopped for as long.
	overloadSpell = 250 * time.Millisecond
)

// overload tells a queue that will drain from one that will not, in the manner
// of CoDel. The first kind follows an election or a burst, and is worth
// waiting in. The second only makes every answer late, so while it lasts the
// courier refuses early whatever it cannot send at once.
type overload struct {
	on                      bool
	dropping                bool
	firstDropAt, lastDropAt time.Duration

	queued  int // at the end of the last rate period
	growing int // for how many periods in a row
}

// dropped records a command lost to the queue. A grave loss needs no second
// opinion: the queue was full, runaway, or longer than the default patience.
func (o *overload) dropped(now time.Duration, grave bool) {
	if !o.dropping {
		o.dropping, o.firstDropAt = true, now
	}
	o.lastDropAt = now
	o.on = o.on || grave || now-o.firstDropAt >= overloadSpell
}

// watch sees overload coming before anything is dropped: period after period,
// the cluster works at full speed and still the queue grows by a good part of
// what it answers. A stalled cluster does not answer, and the queue of callers
// that wait for their replies does not grow.
func (o *overload) watch(now time.Duration, queued, answered int, fullSpeed bool) {
	if o.growing++; !fullSpeed || queued-o.queued <= answered/4 {
		o.growing = 0
	}
	o.queued = queued
	if time.Duration(o.growing)*ratePeriod >= overloadSpell {
		o.dropped(now, true)
	}
}

// measure ends the rate period, if that is due, and overload, if that has passed.
func (c *Courier) measure(now time.Duration) {
	if now-c.overload.lastDropAt >= overloadSpell {
		c.overload.on, c.overload.dropping = false, false
	}
	if answered := c.limit.answered; now-c.limit.periodStart >= ratePeriod {
		rate := c.limit.endPeriod(now, c.overload.on)
		c.overload.watch(now, c.queued, answered, rate > c.limit.bestRate/2)
	}
}
