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

// markRewound is for an end that has been put back, as has the time now.
func markRewound(end, now command.Time) command.Time {
	if end-now < command.Millisecond || isRewound(end) {
		return end
	}
	units, doublings := ceilMs(end-now), int64(0)
	for ; units >= lifeSteps; doublings++ {
		units = (units + 1) / 2
	}
	return end - command.Time(doublings*lifeSteps+units)
}

// useEnds is when a window's use stops counting for the op.
func useEnds(op *command.Op, c *cell) command.Time { return endForPeriod(c.ends, op.PeriodMs) }

// endForPeriod is the end itself, unless that is rewound.
func endForPeriod(end command.Time, periodMs int64) command.Time {
	if !isRewound(end) || periodMs == 0 {
		return end
	}
	mark := command.Millisecond - end%command.Millisecond
	takenAt := max(end+mark-(mark%lifeSteps)<<(mark/lifeSteps)*command.Millisecond, 0)
	period := command.Time(periodMs) * command.Millisecond
	return min(end, takenAt-takenAt%period+period)
}

// countsInRewoundWindow reports that a draw was made before a rewind, and that the use of that time
// still counts. The window's end cannot show that, since the first grant puts it back on the calendar.
func (d *draw) countsInRewoundWindow(op *command.Op, c *cell) bool {
	return c.kind == EntryWindow && isRewound(d.at) && c.now < endForPeriod(d.at, op.PeriodMs)
}
