package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Afterlife is for how long a hold's record outlasts its end, in three bytes: seconds beyond LapsedLife, or with the top bit hours.
type Afterlife uint32

const (
	countsHours Afterlife = 1 << 23
	hour                  = 3600 * command.Second
)

// AfterlifeOf rounds up. It stops where the hold's end and its afterlife together could overflow.
func AfterlifeOf(life, end command.Time) Afterlife {
	life = min(life, command.Never-end-2*hour) - LapsedLife
	if seconds := (life + command.Second - 1) / command.Second; seconds < command.Time(countsHours) {
		return Afterlife(seconds)
	}
	return countsHours | Afterlife((life+hour-1)/hour)
}

func (a Afterlife) Span() command.Time {
	if a >= countsHours {
		return LapsedLife + command.Time(a-countsHours)*hour
	}
	return LapsedLife + command.Time(a)*command.Second
}
