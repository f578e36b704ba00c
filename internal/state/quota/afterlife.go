package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// afterlife is for how long a hold's record outlasts its end, in three bytes: seconds beyond lapsedLife, or with the top bit hours.
type afterlife uint32

const (
	countsHours afterlife = 1 << 23
	hour                  = 3600 * command.Second
)

// afterlifeOf rounds up. It stops where the hold's end and its afterlife together could overflow.
func afterlifeOf(life, end command.Time) afterlife {
	life = min(life, command.Never-end-2*hour) - lapsedLife
	if seconds := (life + command.Second - 1) / command.Second; seconds < command.Time(countsHours) {
		return afterlife(seconds)
	}
	return countsHours | afterlife((life+hour-1)/hour)
}

func (a afterlife) span() command.Time {
	if a >= countsHours {
		return lapsedLife + command.Time(a-countsHours)*hour
	}
	return lapsedLife + command.Time(a)*command.Second
}
