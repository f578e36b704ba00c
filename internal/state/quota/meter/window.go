package meter

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A window stores what has been used (amount) and when it is over (ends). The
// limit comes with each command, so a new one applies at once. So does a new
// period, whether or not there is room: the use so far counts in the window it defines.
type windowMeter struct{}

func (windowMeter) adopt(op *command.Op, c *record.Cell) {
	if c.Ends != c.Now+untilWindowEnds(op, c) {
		useWindow(op, c, 0)
	}
}

func (windowMeter) charge(op *command.Op, c *record.Cell, n int64) { useWindow(op, c, n) }

func (windowMeter) Report(dst command.Reply, op *command.Op, c *record.Cell, v Verdict) command.Reply {
	return AppendLimitVerdict(dst, v, max(op.Limit-WindowUse(op, c), 0), windowReset(op, c))
}

func untilWindowEnds(op *command.Op, c *record.Cell) command.Time { return UntilPeriodEnds(op, c.Now) }

func UntilPeriodEnds(op *command.Op, now command.Time) command.Time {
	period := command.Time(op.PeriodMs) * command.Millisecond
	return period - now%period
}

func (windowMeter) Wait(op *command.Op, c *record.Cell) command.Time {
	switch {
	case op.N > op.Limit:
		return command.Never
	case WindowUse(op, c) <= op.Limit-op.N:
		return 0
	}
	return windowReset(op, c)
}

// windowReset is how long until nothing counts as used.
func windowReset(op *command.Op, c *record.Cell) command.Time {
	if ends := useEnds(op, c); ends > c.Now {
		return ends - c.Now
	}
	return untilWindowEnds(op, c)
}

// WindowUse is what counts against the op's limit.
func WindowUse(op *command.Op, c *record.Cell) int64 {
	if useEnds(op, c) > c.Now {
		return c.Amount
	}
	return 0
}

// useWindow adds n, of either sign, to the use.
func useWindow(op *command.Op, c *record.Cell, n int64) {
	used := WindowUse(op, c)
	if used == 0 {
		c.Since = 0 // a rewound window can outlast its use
	}
	if used += min(n, math.MaxInt64-used); used <= 0 {
		c.Value = record.Value{Last: c.Last}
		return
	}
	c.Become(record.KindWindow)
	if c.Amount = used; n > 0 || !record.IsRewound(c.Ends) {
		c.Ends = c.Now + untilWindowEnds(op, c)
	}
}

// useEnds is when a window's use stops counting for the op.
func useEnds(op *command.Op, c *record.Cell) command.Time {
	return record.EndForPeriod(c.Ends, op.PeriodMs)
}

// CountsInRewoundWindow reports that a draw was made before a rewind, and that the use of that time
// still counts. The window's end cannot show that, since the first grant puts it back on the calendar.
func CountsInRewoundWindow(d *record.Draw, op *command.Op, c *record.Cell) bool {
	return c.Kind == record.KindWindow && record.IsRewound(d.At) && c.Now < record.EndForPeriod(d.At, op.PeriodMs)
}
