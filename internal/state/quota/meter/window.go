package meter

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A window stores what has been used (amount) and when it is over (ends). The
// limit comes with each command, so a new one applies at once. So does a new
// period, whether or not there is room: the use so far counts in the window it defines.

func (m *Meter) waitForWindow(c *record.Cell) command.Time {
	switch {
	case m.N > m.Limit:
		return command.Never
	case WindowUse(m.Op, c) <= m.Limit-m.N:
		return 0
	}
	return m.windowReset(c)
}

// windowReset is how long until nothing counts as used.
func (m *Meter) windowReset(c *record.Cell) command.Time {
	if ends := useEnds(m.Op, c); ends > c.Now {
		return ends - c.Now
	}
	return m.periodEnds - c.Now
}

// WindowUse is what counts against the op's limit.
func WindowUse(op *command.Op, c *record.Cell) int64 {
	if useEnds(op, c) > c.Now {
		return c.Amount
	}
	return 0
}

// useWindow adds n, of either sign, to the use.
func (m *Meter) useWindow(c *record.Cell, n int64) {
	used := WindowUse(m.Op, c)
	if used == 0 {
		c.Since = 0 // a rewound window can outlast its use
	}
	if used += min(n, math.MaxInt64-used); used <= 0 {
		c.Value = record.Value{Last: c.Last}
		return
	}
	c.Become(record.KindWindow)
	if c.Amount = used; n > 0 || !record.IsRewound(c.Ends) {
		c.Ends = m.periodEnds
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
