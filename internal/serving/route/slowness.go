package route

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// slowness is what probes show of a round trip that has just grown. The session client's mean cannot: it
// follows slowly, and only replies that somebody waits for, and nobody does while the group is taken to be down.
type slowness struct {
	// last and before are the round trips of the last two probes, or zero for one that was quick or failed.
	last, before time.Duration
}

func (s *slowness) note(trip time.Duration, answered bool) {
	s.before = s.last
	s.last = 0
	if answered && trip > timeouts.GroupDown/2 {
		s.last = trip
	}
}

// isSuspected asks for another probe, which shows whether it lasts.
func (s *slowness) isSuspected() bool { return s.last > 0 }

// excuse is for how long the group may be silent. One slow probe excuses nothing, since it may have waited out a stall.
func (s *slowness) excuse() time.Duration { return 2 * min(s.last, s.before) }
