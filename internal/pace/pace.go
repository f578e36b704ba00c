// Package pace keeps a busy event loop from turning for every event.
//
// Waking a thread costs more than twenty commands do, and each turn of a
// replica's loop sends frames that wake four other replicas. Left alone, the
// loops speed each other up until the processors are full of wake-ups. A loop
// that rests between turns finds several events waiting, and nobody has to wake
// it. A quiet loop never rests, so a lone request loses nothing.
package pace

import "time"

// burst is how many turns may follow each other without a rest. It is enough
// for one command's way through the protocol.
const burst = 16

// Governor limits a loop to one turn in each Interval, on average.
type Governor struct {
	Interval time.Duration
	// earned is the time by which the turns so far will have been paid for.
	earned time.Duration
}

// Rest is called after each turn, and sleeps if the turns come too fast.
func (g *Governor) Rest(now time.Duration) {
	if wait := g.Charge(now); wait > 0 {
		sleep(wait)
	}
}

// Charge is Rest for a loop that does its own waiting.
func (g *Governor) Charge(now time.Duration) (wait time.Duration) {
	g.earned = max(g.earned, now-burst*g.Interval) + g.Interval
	return g.earned - now
}
