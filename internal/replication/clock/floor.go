package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// While a majority's calendars are behind a floor, it loses one part in
	// slowness, so that they catch up with it in the end.
	slowness = 100
	// A steady clock gains at most one part in mostRacing, when a time service slews it.
	mostRacing = 8
	// floorSpread is how far the floors of machines that share a time may differ. It is far more than a message's delay.
	floorSpread = time.Second
)

// floor is a time that had been reached when the steady clock showed since.
// The zero value knows of none.
type floor struct {
	time  command.Time
	since time.Duration
	// ahead means that a majority's calendars were behind it then.
	ahead bool
}

func (f floor) at(now time.Duration) command.Time {
	elapsed := now - f.since
	if f.ahead {
		elapsed -= elapsed / slowness
	}
	return f.after(elapsed)
}

// seenFromAfar runs a peer's floor on only until its next Reading is due, and more slowly than
// any steady clock races. Floors raise each other, so the least gain here would add up.
func (f floor) seenFromAfar(now, readEvery time.Duration) command.Time {
	elapsed := min(now-f.since, readEvery)
	return f.after(elapsed - elapsed/mostRacing)
}

func (f floor) after(elapsed time.Duration) command.Time {
	if f.time == 0 {
		return 0
	}
	return f.time + command.Time(elapsed)
}
