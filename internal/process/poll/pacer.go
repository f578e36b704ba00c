package poll

import "time"

// burst is how many looks that find input may follow each other without a rest.
const burst = 16

// pacer limits a thread to one such look in each pace, on average. Left alone, it
// would wake for every packet, and send a pack of one or two commands each time.
type pacer struct {
	pace time.Duration
	// earned is the time by which the looks so far will have been paid for.
	earned time.Duration
}

// charge is called after each, and returns how long to rest.
func (g *pacer) charge(now time.Duration) time.Duration {
	g.earned = max(g.earned, now-burst*g.pace) + g.pace
	return g.earned - now
}
