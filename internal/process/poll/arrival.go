package poll

import (
	"sync/atomic"
	"time"
)

// Arrival says when the bytes of one read reached the machine. It holds through any pause of the process.
// On Linux the two are the same if those bytes came in one packet.
type Arrival struct{ Earliest, Latest time.Time }

// Doubt is how far apart the two are.
func (a Arrival) Doubt() time.Duration { return a.Latest.Sub(a.Earliest) }

const (
	// lookEvery is how often a socket that waits is seen to be empty. It limits no pause, only the doubt without one.
	lookEvery = 25 * time.Millisecond
	// closeLookEvery takes its place for closeWatch, after input that the kernel could not date.
	closeLookEvery = time.Millisecond
	closeWatch     = time.Minute
)

// vigil says how often to look at sockets. It keeps a close watch only
// while somebody needs one, since that wakes an idle process all the time.
type vigil struct{ closeUntil atomic.Int64 }

// note takes an arrival that somebody has asked for.
func (v *vigil) note(a Arrival) Arrival {
	if a.Doubt() > 0 {
		v.closeUntil.Store(int64(now() + closeWatch))
	}
	return a
}

func (v *vigil) interval() time.Duration {
	if now() < time.Duration(v.closeUntil.Load()) {
		return closeLookEvery
	}
	return lookEvery
}
