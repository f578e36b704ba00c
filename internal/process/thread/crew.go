package thread

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// MostParts is how many parts a Crew can share out at once.
const MostParts = 64

// patience is how long the caller of Run spins for the last parts before it sleeps. A part
// takes about half of that, and sleeping and waking again would cost as much.
const patience = 100 * time.Microsecond

// Crew shares out work that takes a fraction of a millisecond, between its caller and some helpers.
//
// Whoever is free takes any part that nobody has begun. So the caller never waits for a helper to wake,
// and on crowded cores it simply does most of the work itself. Helpers never spin.
type Crew struct {
	helpers []*bell
	// shares has, for the caller and each helper, the parts that it takes first. So a part's memory tends to stay in one core's cache.
	shares []uint64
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

// StartCrew starts all but one of so many threads, since the caller of Run works too.
func StartCrew(threads int) *Crew {
	c := &Crew{shares: make([]uint64, threads), joined: newBell()}
	for part := range MostParts {
		c.shares[part%threads] |= 1 << part
	}
	for _, share := range c.shares[1:] {
		b := newBell()
		c.helpers = append(c.helpers, b)
		go c.help(b, share)
	}
	return c
}

// Run does the work of each part whose load is not zero, and returns when all of it has ended.
// Work must not panic. Calls must not overlap.
func (c *Crew) Run(loads []int, work func(part int)) {
	var open uint64
	for part, load := range loads {
		if load != 0 {
			c.loads[part].Store(int32(load))
			open |= 1 << part
		}
	}
	parts := bits.OnesCount64(open)
	c.work = work
	c.unfinished.Store(int32(parts))
	c.open.Store(open)
	for i := range min(len(c.helpers), parts-1) {
		c.helpers[i].ring()
	}
	c.takeParts(c.shares[0])
	c.join()
	c.work = nil
}

func (c *Crew) help(b *bell, share uint64) {
	for b.wait(); !c.closed.Load(); b.wait() {
		c.takeParts(share)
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

// join gives up its core if a part takes long, since that part's helper may be waiting for one.
func (c *Crew) join() {
	for began := time.Now(); c.unfinished.Load() > 0; {
		if time.Since(began) > patience {
			c.joined.wait() // it may have rung for an earlier Run
		}
	}
}

// Close ends the helpers. After that the caller of Run does everything.
func (c *Crew) Close() {
	c.closed.Store(true)
	for _, b := range c.helpers {
		b.ring()
	}
}
