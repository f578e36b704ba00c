package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// A restore that puts the time back moves a window's end off the calendar. It cannot move it to
// the right place, since only commands know the period. So it leaves them what they need: the
// window's use belongs to the period in which the backup was taken, and to no later one.
//
// Every other window ends on a whole millisecond. A rewound one ends just before, and the
// nanoseconds in between say how much life it had left: lifeSteps for each doubling of the unit, and
// then so many units. That is exact up to 16 seconds, and otherwise up to one part in 8,192 too long.
const lifeSteps = 1 << 14

func isRewound(ends command.Time) bool { return ends%command.Millisecond != 0 }

// MarkRewound is for an entry whose times have been put back, as has the backup's clock.
func (e *Entry) MarkRewound(clock command.Time) {
	life := e.Deadline - max(clock, e.Time)
	if e.Kind != EntryWindow || life < command.Millisecond || isRewound(e.Deadline) {
		return
	}
	units, doublings := ceilMs(life), int64(0)
	for ; units >= lifeSteps; doublings++ {
		units = (units + 1) / 2
	}
	e.Deadline -= command.Time(doublings*lifeSteps + units)
}

// useEnds is when a window's use stops counting for the op.
func useEnds(op *command.Op, c *cell) command.Time {
	if !isRewound(c.ends) || op.PeriodMs == 0 {
		return c.ends
	}
	mark := command.Millisecond - c.ends%command.Millisecond
	takenAt := max(c.ends+mark-(mark%lifeSteps)<<(mark/lifeSteps)*command.Millisecond, 0)
	period := command.Time(op.PeriodMs) * command.Millisecond
	return min(c.ends, takenAt-takenAt%period+period)
}
