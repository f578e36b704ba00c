package quota

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A window stores what has been used (amount) and when it is over (ends). The
// limit comes with each command, so a new one applies at once. So does a new
// period, whether or not there is room: the use so far counts in the window it defines.
type windowMeter struct{}

func (windowMeter) adopt(op *command.Op, c *cell) {
	if c.ends != c.now+untilWindowEnds(op, c) {
		useWindow(op, c, 0)
	}
}

func (windowMeter) charge(op *command.Op, c *cell, n int64) { useWindow(op, c, n) }

func (windowMeter) report(dst command.Reply, op *command.Op, c *cell, v verdict) command.Reply {
	return appendLimitVerdict(dst, v, max(op.Limit-windowUse(op, c), 0), windowReset(op, c))
}

func untilWindowEnds(op *command.Op, c *cell) command.Time { return untilPeriodEnds(op, c.now) }

func untilPeriodEnds(op *command.Op, now command.Time) command.Time {
	period := command.Time(op.PeriodMs) * command.Millisecond
	return period - now%period
}

func (windowMeter) wait(op *command.Op, c *cell) command.Time {
	switch {
	case op.N > op.Limit:
		return command.Never
	case windowUse(op, c) <= op.Limit-op.N:
		return 0
	}
	return windowReset(op, c)
}

// windowReset is how long until nothing counts as used.
func windowReset(op *command.Op, c *cell) command.Time {
	if ends := useEnds(op, c); ends > c.now {
		return ends - c.now
	}
	return untilWindowEnds(op, c)
}

// windowUse is what counts against the op's limit.
func windowUse(op *command.Op, c *cell) int64 {
	if useEnds(op, c) > c.now {
		return c.amount
	}
	return 0
}

// useWindow adds n, of either sign, to the use.
func useWindow(op *command.Op, c *cell, n int64) {
	used := windowUse(op, c)
	if used == 0 {
		c.since = 0 // a rewound window can outlast its use
	}
	if used += min(n, math.MaxInt64-used); used <= 0 {
		c.value = value{last: c.last}
		return
	}
	c.become(EntryWindow)
	if c.amount = used; n > 0 || !isRewound(c.ends) {
		c.ends = c.now + untilWindowEnds(op, c)
	}
}
