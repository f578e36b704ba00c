package quota

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// A window stores what has been used (amount) and when it is over (ends). The
// limit comes with each command, so a new one applies at once. So does a new
// period, whether or not there is room: the use so far counts in the window it defines.

func untilWindowEnds(op *command.Op, c *cell) command.Time {
	period := command.Time(op.PeriodMs) * command.Millisecond
	return period - c.now%period
}

// windowWait is how long until op.N fits: zero if it does, never if it cannot.
func windowWait(op *command.Op, c *cell) command.Time {
	switch {
	case op.N > op.Limit:
		return command.Never
	case c.amount <= op.Limit-op.N:
		return 0
	}
	return windowReset(op, c)
}

// windowReset is how long until nothing counts as used.
func windowReset(op *command.Op, c *cell) command.Time {
	if c.exists() {
		return c.ends - c.now
	}
	return untilWindowEnds(op, c)
}

// useWindow adds n, of either sign, to the use.
func useWindow(op *command.Op, c *cell, n int64) {
	used := c.amount + min(n, math.MaxInt64-c.amount)
	if used <= 0 {
		c.value = value{last: c.last}
		return
	}
	c.become(EntryWindow)
	c.amount, c.ends = used, c.now+untilWindowEnds(op, c)
}
