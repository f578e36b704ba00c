//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Replicas 2 and 3 never hear of replica 4's first disk, which acknowledges a write with 0 and 1.
func TestInitOnALostDiskThatThePeersNeverMetLosesNothing(t *testing.T) {
	for seed := range uint64(5) {
		s := plainShape(5)
		s.strictStart = true
		w := newWorld(s, rand.New(rand.NewPCG(seed, 0)), nil)
		m := w.machines
		w.heal(m[:4])
		w.requireAnswers(m[:4])
		m[2].kill()
		m[3].kill()
		first := []*machine{m[0], m[1], m[4]}
		m[4].attended = true
		w.heal(first)
		w.requireAnswers(first)
		m[0].kill()
		m[1].kill()
		m[4].attended = false
		w.formatForFounder(m[4])
		w.heal(m[2:])
		if w.runUntil(3*time.Second, func() bool { return slices.ContainsFunc(m[2:], (*machine).ready) }) {
			t.Fatalf("seed %d: three replicas serve, and none of them has the last writes", seed)
		}
		if w.healAll(); w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
	}
}

// To replicas 3 and 4, one that is left of an older cluster looks like one of a cluster that was founded without waiting for them.
func TestFoundersMeetAnOlderClusterThatNeverKnewTheirIDs(t *testing.T) {
	for _, headStart := range []time.Duration{0, time.Second} {
		w := newWorld(strictShape(), rand.New(rand.NewPCG(1, 0)), nil)
		w.heal(w.machines[:3])
		w.requireAnswers(w.machines[:3])
		older := w.name
		for _, m := range w.machines[1:] {
			w.formatForFounder(m)
		}
		w.heal([]*machine{w.machines[0], w.machines[3], w.machines[4]})
		w.runForked(headStart)
		w.heal(w.machines)
		w.runForked(time.Second)
		for _, m := range w.machines[1:] {
			if !m.ready() || m.process.node.Name() == older {
				t.Errorf("founder %d is in the older cluster, or in none:%s", m.id, w.describe())
			}
		}
	}
}

// The one replica that is left may also be of their own cluster.
func TestLateFoundersJoinAMinorityOnAnOperatorsWord(t *testing.T) {
	for name, goOn := range map[string]func(*world){
		"vouch": func(w *world) { w.vouchFor(w.machines[3:]) },
		"empty": func(w *world) {
			w.machines[1].wipe()
			w.machines[2].wipe()
			w.heal(w.machines)
			w.runFor(time.Second)
			w.vouchFor(w.machines[3:])
		},
	} {
		w := newWorld(strictShape(), rand.New(rand.NewPCG(1, 0)), nil)
		w.heal(w.machines[:3])
		w.requireAnswers(w.machines[:3])
		w.machines[1].kill()
		w.machines[2].kill()
		left := []*machine{w.machines[0], w.machines[3], w.machines[4]}
		w.heal(left)
		if w.runFor(time.Second); w.machines[3].process.node.NotReady() != health.Unverified {
			t.Errorf("%s: a late founder does not say what it waits for", name)
		}
		goOn(w)
		if w.requireAnswers(left); w.err != nil {
			t.Errorf("%s: %v", name, w.err)
		}
	}
}

// The others wait for its disk, and it waits for them to vote before it takes their name.
func TestInitOnALostDiskDoesNotHoldUpAColdStart(t *testing.T) {
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash *")
		s.formatForFounder(s.machines[4])
		s.do("start *", "until ready 4", "wait 50ms", "crash *")
		s.formatForFounder(s.machines[3])
		s.formatForFounder(s.machines[4])
		s.do("start *", "vouch 012", "until ready 4")
	})
}

// The others hear of the lost disk by a detour through replica 0. That has no detour itself, and must go by the founder's beacons.
func TestAColdStartServesThoughOnlyOneReplicaReachesAFounder(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash *")
		s.formatForFounder(s.machines[4])
		s.do("cut 4 <> 123", "start *", "until ready 0", "ask via 0 GET k")
	})
	requireLastLine(t, s, `GET k via 0: "1"`)
}

// No operator helps here, so this fails if a founder that was needed for the founding is taken for a late one.
func TestFoundersThatStartOneAfterAnotherNeedNoVouching(t *testing.T) {
	longtest.Mark(t)
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		s := plainShape(pick(r, 3, 5, 5, 7))
		s.strictStart, s.jitter, s.diskTime, s.loss = true, pick(r, 0, 6*ms), pick(r, 100*us, 5*ms), pick(r, 0, 0.1)
		w := newWorld(s, r, nil)
		var started []*machine
		for _, id := range r.Perm(s.replicas)[:s.replicas/2+1+r.IntN(s.replicas/2+1)] {
			w.runFor(w.upTo(pick(r, 5*ms, 200*ms, time.Second)))
			started = append(started, w.machines[id])
			w.heal(started)
		}
		if w.requireAnswers(started); w.err != nil {
			t.Errorf("seed %d, %d of %d: %v", seed, len(started), s.replicas, w.err)
		}
	}
}

// A label gets the cluster's format before its name, so founders that have no name may come back in different formats.
func TestAnyMajorityServesAfterAPowerCutAtEveryDiskOperationOfAFounding(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.diskTime = 500 * us
	for first := range shape.replicas {
		for _, second := range []int{(first + 1) % 3, (first + 2) % 3} {
			for operation := 1; ; operation++ {
				w := newWorld(shape, rand.New(rand.NewPCG(1, 0)), nil)
				w.heal(w.machines)
				victim := w.machines[first]
				victim.disk.FailAfter(operation)
				w.runUntil(time.Second, func() bool { return victim.process == nil || victim.ready() })
				if victim.process != nil {
					if operation < 10 {
						t.Errorf("the founding cannot have been done in %d operations", operation)
					}
					break
				}
				for _, m := range w.machines {
					m.crash()
				}
				majority := []*machine{victim, w.machines[second]}
				w.heal(majority)
				w.requireAnswers(majority)
				if w.healAll(); w.err != nil {
					t.Fatalf("replica %d failed at operation %d, and came back with %d: %v", first, operation, second, w.err)
				}
			}
		}
	}
}
