package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Retention is for how long a hold's record outlasts its end, in three bytes: seconds beyond LapsedLife, or with the top bit hours.
type Retention uint32

const (
	countsHours Retention = 1 << 23
	// marksHeavy is for the record of a heavy hold, beside countsHours. No number of hours reaches that bit.
	marksHeavy Retention = 1 << 22
	hour                 = 3600 * command.Second
)

// RetentionOf rounds up. It stops where the hold's end and its retention together could overflow.
func RetentionOf(life, end command.Time) Retention {
	life = min(life, command.Never-end-2*hour) - LapsedLife
	if seconds := (life + command.Second - 1) / command.Second; seconds < command.Time(countsHours) {
		return Retention(seconds)
	}
	return countsHours | Retention((life+hour-1)/hour)
}

const _ = uint(command.Time(marksHeavy) - command.Never/hour)

// Heavy returns the same for a heavy hold, rounded up to hours. See price/closing.go.
func (a Retention) Heavy() Retention {
	return countsHours | marksHeavy | Retention((a.Span()-LapsedLife+hour-1)/hour)
}

func (a Retention) isHeavy() bool { return a >= countsHours|marksHeavy }

func (a Retention) Span() command.Time {
	if a >= countsHours {
		return LapsedLife + command.Time(a%marksHeavy)*hour
	}
	return LapsedLife + command.Time(a)*command.Second
}
