//go:build !race

package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

// runStarvedFounding has seven founders start at odd times, and each run only in short turns for a while.
func runStarvedFounding(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	s.replicas, s.strictStart, s.loss = 7, true, 0
	w := newWorld(s, rng, trace)
	w.unattended = true
	return w.run(seed, func() {
		until, longest := w.upTo(3*time.Second), pick(rng, 20*ms, 100*ms, 700*ms)
		for _, m := range w.machines {
			var turn func()
			turn = func() {
				if m.start(); w.err != nil {
					return
				}
				p := m.process
				if p.resume(); w.now < until {
					runs := w.upTo(pick(rng, 2*ms, 50*ms))
					w.after(runs, func() { p.paused = true })
					w.after(runs+w.upTo(longest), turn)
				}
			}
			w.after(w.upTo(pick(rng, 0, until)), turn)
		}
		w.runFor(until + longest + 50*ms)
		w.requireAnswers(w.machines)
		w.finish()
	})
}

func TestSevenStarvedFoundersComeToServe(t *testing.T) {
	t.Parallel()
	for _, err := range Campaign(runStarvedFounding, *firstSeed, max(*seedCount, 6), 5).Failures {
		t.Error(err)
	}
}

// runCrowdOfFollowers has seven begin to follow a lone voter with a small log, whose clients never rest.
func runCrowdOfFollowers(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	s.replicas, s.logBytes = 1, 64<<10
	c := newChanges(s, rng, trace)
	return c.run(seed, func() {
		c.heal(c.machines)
		c.clients = newClients(c.world)
		c.runFor(time.Second)
		c.settle()
		c.conclude()
	})
}

func TestSevenFollowersOfOneVoterGetReadyUnderLoad(t *testing.T) {
	t.Parallel()
	for _, err := range Campaign(runCrowdOfFollowers, *firstSeed, max(*seedCount, 6), 5).Failures {
		t.Error(err)
	}
}
