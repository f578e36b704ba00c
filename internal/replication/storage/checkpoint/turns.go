package checkpoint

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// All replicas cut at the same barriers, so the same work falls due on all of them at once. A command needs only
// most of their disks, so they take turns at it, a few milliseconds each:
//
//	replica 0  ██········██········██········
//	replica 1  ··██········██········██······
//	replica 2  ····██········██········██····
//
// Each goes by a clock of its own, which stands still in the others' turns and makes that up in its own.
// Work that the traffic has made due, and that does not fit in a turn, goes on after it. Whether work is late is judged by the real time, so turns
// have no part in keeping the bounds.

// Seat is a replica's place in that round.
type Seat struct {
	// Place counts from zero, among so many replicas. With one or none, it is always this replica's turn.
	Place, Among int
	// Time is one that the replicas share. If theirs differ, their turns overlap.
	Time time.Duration
}

func (s Seat) hasTurn() bool {
	return int(uint64(s.Time/timeouts.CleanupTurn)%uint64(s.Among)) == s.Place
}

// ownClock is never more than a round from the real time, whatever the shared time does.
type ownClock struct {
	now, real time.Duration
	running   bool
}

func (c *ownClock) advance(real time.Duration, s Seat) {
	passed, round := real-c.real, time.Duration(s.Among)*timeouts.CleanupTurn
	c.real, c.running = real, s.Among <= 1 || s.hasTurn()
	switch {
	case s.Among <= 1:
		c.now = real
	case c.running:
		c.now = min(max(c.now+passed*time.Duration(s.Among), real-round), real+round)
	default:
		c.now = max(c.now, real-round)
	}
}

// paceSince is how much faster than the real time it has run since an earlier reading.
func (c ownClock) paceSince(then ownClock) float64 {
	if c.real == then.real {
		return 1
	}
	return float64(c.now-then.now) / float64(c.real-then.real)
}
