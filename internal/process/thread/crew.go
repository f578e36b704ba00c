package thread

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// MostParts is how many parts a Crew can share out at once.
const MostParts = 64

const (
	// patience is how long the caller of Run spins for the last parts. To sleep and wake again would cost about as much.
	patience = 100 * time.Microsecond
	// nap is how long it then sleeps before it looks whether their helpers are running.
	nap = 200 * time.Microsecond
)

// Crew shares out work that takes a millisecond or less, between its caller and some helpers.
//
// Whoever is free takes any part that nobody has begun. So the caller never waits for a helper to wake, and on crowded
// cores it simply does most of the work itself. A helper that loses its core within a part is lent the caller's.
// Helpers neither spin nor claim cores, since both made answers later (journal/10101).
type Crew struct {
	helpers []*helper
	// share is the caller's.
	share  uint64
	joined *bell
	closed atomic.Bool

	// work may be read only by one who has taken a part, and has yet to finish it.
	work func(part int)
	// A helper that wakes late may read the loads while the next Run writes them.
	loads [MostParts]atomic.Int32
	// open has a bit for each part that nobody has taken.
	open       atomic.Uint64
	unfinished atomic.Int32
}

type helper struct {
	bell *bell
	// share is the parts that it takes first, so that a part's memory tends to stay in one core's cache.
	share uint64
	// thread is zero while it sleeps.
	thread atomic.Int64
	// loan belongs to the caller of Run.
	loan loan
}

// StartCrew starts all but one of so many threads, since the caller of Run works too.
func StartCrew(threads int) *Crew {
	shares := make([]uint64, threads)
	for part := range MostParts {
		shares[part%threads] |= 1 << part
	}
	c := &Crew{share: shares[0], joined: newBell()}
	for _, share := range shares[1:] {
		h := &helper{bell: newBell(), share: share}
		c.helpers = append(c.helpers, h)
		go c.help(h)
	}
	return c
}

// Run does the work of each part whose load is not zero, and returns when all of it has ended.
// Work must not panic. Calls must not overlap.
func (c *Crew) Run(loads []int, work func(part int)) {
	var parts uint64
	sum := 0
	for part, load := range loads {
		if load != 0 {
			c.loads[part].Store(int32(load))
			parts |= 1 << part
			sum += load
		}
	}
	if parts == 0 {
		return
	}
	// Nothing can end before the heaviest part, so that begins at once, and only so many wake as can do the rest meanwhile.
	first := c.heaviest(parts)
	wanted := (sum - 1) / loads[first]
	c.work = work
	c.unfinished.Store(int32(bits.OnesCount64(parts)))
	c.open.Store(parts &^ (1 << first))
	for _, h := range c.helpers[:min(len(c.helpers), wanted)] {
		h.bell.ring()
	}
	c.finish(first)
	c.takeParts(c.share)
	c.join()
	c.work = nil
}

func (c *Crew) help(h *helper) {
	for h.bell.wait(); !c.closed.Load(); h.bell.wait() {
		h.thread.Store(currentID())
		c.takeParts(h.share)
		h.thread.Store(0)
	}
}

// takeParts returns when none is open.
func (c *Crew) takeParts(share uint64) {
	for open := c.open.Load(); open != 0; open = c.open.Load() {
		choice := open & share
		if choice == 0 {
			choice = open
		}
		part := c.heaviest(choice)
		if taken := c.open.CompareAndSwap(open, open&^(1<<part)); taken {
			c.finish(part)
		}
	}
}

// heaviest leaves the light parts for the end, when all wait for the last.
func (c *Crew) heaviest(parts uint64) int {
	best := bits.TrailingZeros64(parts)
	for ; parts != 0; parts &= parts - 1 {
		if part := bits.TrailingZeros64(parts); c.loads[part].Load() > c.loads[best].Load() {
			best = part
		}
	}
	return best
}

func (c *Crew) finish(part int) {
	c.work(part)
	if left := c.unfinished.Add(-1); left == 0 {
		c.joined.ring()
	}
}

func (c *Crew) join() {
	began := time.Now()
	for c.unfinished.Load() > 0 && time.Since(began) < patience {
	}
	for c.unfinished.Load() > 0 {
		for _, h := range c.helpers {
			h.loan.review(h.thread.Load())
		}
		c.joined.waitAtMost(nap) // it may have rung for an earlier Run
	}
	for _, h := range c.helpers {
		h.loan.end()
	}
}

// Close ends the helpers. After that the caller of Run does everything.
func (c *Crew) Close() {
	c.closed.Store(true)
	for _, h := range c.helpers {
		h.bell.ring()
	}
}
