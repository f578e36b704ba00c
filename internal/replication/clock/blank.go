package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A machine on a new disk takes the time from its peers, and so is behind by the delay of their messages.
// In a bare majority the others would concede to it, and time would lag although every clock is right.
// So it goes by its own calendar again, if that turns out to agree with a majority of the others.
// Its replica does not join the cluster before it has read so many.

// Verdict is what the peers' times say of a calendar.
type Verdict int

const (
	// Undecided means that the silent machines could tip it either way.
	Undecided Verdict = iota
	// Plausible means that a majority may have reached it, without this machine.
	Plausible
	// Ahead means that none has.
	Ahead
)

// Judge compares what this machine's calendar shows with the most that the others can vouch for.
func (c *Clock) Judge(shown command.Time, now time.Duration) Verdict {
	most := func(p *peer) command.Time { return p.atMost(now, c.readEvery) }
	switch {
	case !c.known:
		return Undecided
	case shown <= min(c.byMajority(now, 0, 0, most), c.anchored(0, now).most).Plus(leeway):
		return Plausible
	case shown > c.byMajority(now, 0, command.Never, most).Plus(leeway):
		return Ahead
	}
	return Undecided
}
