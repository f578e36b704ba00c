package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Leaps notes when the cluster's time gains on the steady clock all at once, as it does after a freeze.
// Whatever was waiting then may be older by that much than the steady clock says.
type Leaps struct {
	// offset is the most that the time was beyond the steady clock at the last look, or zero.
	offset command.Time
	// gained is the sum of a run of leaps, of which the last was seen at lastAt.
	gained, lastAt time.Duration
	// earlier is the sum of the runs before that, of which the last ended at earlierAt.
	earlier, earlierAt time.Duration
	// landing is the first stamp after the last leap.
	landing command.Time
}

// Look takes a stamp that was made between two moments. Call it every few milliseconds.
func (l *Leaps) Look(stamp command.Time, before, after time.Duration) {
	if gain := stamp - command.Time(after) - l.offset; l.offset != 0 && gain > mostJump {
		// The news of a freeze may come in parts: first a barrier, and then the peers' clocks.
		if after-l.lastAt > freshFor {
			l.earlier, l.earlierAt, l.gained = l.earlier+l.gained, l.lastAt, 0
		}
		l.gained, l.lastAt = l.gained+time.Duration(gain), after
		l.landing = stamp
	}
	l.offset = stamp - command.Time(before)
}

// Landing returns the first stamp after the last leap, or zero. An earlier one may be from a frozen clock.
func (l *Leaps) Landing() command.Time { return l.landing }

// Since returns how much time the steady clock may have missed since a moment.
func (l *Leaps) Since(moment time.Duration) time.Duration {
	switch {
	case moment > l.lastAt:
		return 0
	case moment > l.earlierAt:
		return l.gained
	}
	return l.earlier + l.gained
}
