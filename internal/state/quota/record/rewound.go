package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// A restore that puts the time back moves a window's end off the calendar. It cannot move it to
// the right place, since only commands know the period. So it leaves them what they need: the
// window's use belongs to the period in which the backup was taken, and to no later one.
//
// Every other window ends on a whole millisecond. A rewound one ends just before, and the
// nanoseconds in between say how much life it had left: lifeSteps for each doubling of the unit, and
// then so many units. That is exact up to 16 seconds, and otherwise up to one part in 8,192 too long.
const lifeSteps = 1 << 14

func IsRewound(ends command.Time) bool { return ends%command.Millisecond != 0 }

// MarkRewound is for an end that has been put back, as has the time now.
func MarkRewound(end, now command.Time) command.Time {
	if end-now < command.Millisecond || IsRewound(end) {
		return end
	}
	units, doublings := CeilMs(end-now), int64(0)
	for ; units >= lifeSteps; doublings++ {
		units = (units + 1) / 2
	}
	return end - command.Time(doublings*lifeSteps+units)
}

// EndForPeriod is the end itself, unless that is rewound.
func EndForPeriod(end command.Time, periodMs int64) command.Time {
	if !IsRewound(end) || periodMs == 0 {
		return end
	}
	return rewoundEnd(end, periodMs)
}

func rewoundEnd(end command.Time, periodMs int64) command.Time {
	mark := command.Millisecond - end%command.Millisecond
	takenAt := max(end+mark-(mark%lifeSteps)<<(mark/lifeSteps)*command.Millisecond, 0)
	period := command.Time(periodMs) * command.Millisecond
	return min(end, takenAt-takenAt%period+period)
}
