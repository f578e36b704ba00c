package poll

import "time"

// burst is how many rounds may follow each other without a rest. It is enough
// for one command's way through the protocol.
const burst = 16

// pacer limits a loop to one round in each pace, on average. Left alone, loops
// that send in each round speed each other up until the processors are full of wake-ups.
type pacer struct {
	pace time.Duration
	// earned is the time by which the rounds so far will have been paid for.
	earned time.Duration
}

// charge is called after each round, and returns how long to rest.
func (g *pacer) charge(now time.Duration) time.Duration {
	g.earned = max(g.earned, now-burst*g.pace) + g.pace
	return g.earned - now
}
