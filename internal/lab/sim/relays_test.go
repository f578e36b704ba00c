//go:build !race

package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

func TestANewDiskJoinsThoughALinkWasBrokenAllAlong(t *testing.T) {
	t.Parallel()
	for _, cut := range []string{"cut 0 <> 2", "cut 0 > 2", "cut 2 > 0"} {
		shape := plainShape(3)
		shape.strictStart = true
		s := newStory(shape)
		s.play(t, func() {
			s.do("ask via 0 INCRBY k 1", "wipe 0", cut, "start 0", "wait 5s", "until ready 0", "kill 2", "wait 3s", "ask via 0 GET k")
		})
		requireLastLine(t, s, `GET k via 0: "1"`)
	}
}

func TestANewDiskRelaysTheLinkBetweenTheOtherTwo(t *testing.T) {
	t.Parallel()
	for _, harm := range [][]string{{"wipe 2"}, {"kill 2", "unshelve 2"}} {
		shape := plainShape(3)
		shape.strictStart = true
		s := newStory(shape)
		s.play(t, func() {
			s.do("shelve 2", "ask via 2 INCRBY k 1", "wait 200ms", "cut 0 <> 1")
			s.do(harm...)
			s.do("start 2", "wait 5s", "until ready 2", "ask via 2 GET k")
		})
		requireLastLine(t, s, `GET k via 2: "1"`)
	}
}

// runRelayedStart cuts the power after a bare majority has gone on alone, and may put one of its disks back or lose it.
// Three links are then broken, so that nobody reaches all the others.
func runRelayedStart(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	shape := randomShape(rng)
	shape.replicas, shape.strictStart, shape.loss = 5, true, 0
	w := newWorld(shape, rng, trace)
	return w.run(seed, func() {
		s, order := w.rollBackEach(), rng.Perm(w.replicas)
		victim := w.machines[order[4]]
		side, old := s.bareMajorityWith(victim), victim.disk.Clone()
		s.cutAlso(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
		s.collide(victim)
		w.runFor(w.upTo(200 * ms))
		for _, m := range w.machines {
			m.crash()
			w.after(w.upTo(time.Second), m.start)
		}
		if old.Crash(rng); w.chance(0.4) {
			victim.disk, victim.damaged, victim.spoiled = old, true, true
		} else if w.chance(0.5) {
			victim.wipe()
		}
		w.eachLink(w.mend)
		for _, pair := range [][2]int{{0, 3}, {1, 3}, {2, 4}} {
			from, to := order[pair[0]], order[pair[1]]
			w.links[from][to].cut, w.links[to][from].cut = true, true
		}
		w.unattended = true
		w.requireAnswers([]*machine{w.machines[order[0]], w.machines[order[1]], w.machines[order[2]]})
		w.unattended = false
		s.endRollbacks()
	})
}

func TestColdStartsByRelays(t *testing.T) {
	t.Parallel()
	result := Campaign(runRelayedStart, *firstSeed, max(*seedCount, 12), 5)
	for _, err := range result.Failures {
		t.Error(err)
	}
	if result.Reached["heard a peer by a relay"] == 0 {
		t.Error("no relay was used, so this proves nothing")
	}
}

func TestAColdStartInFormat8ThoughNobodyReachesAll(t *testing.T) {
	t.Parallel()
	shape := strictShape()
	shape.foundedIn = format.Eight
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash *", "cut 01 <> 3", "cut 2 <> 4")
		s.installThisRelease()
		s.do("start *", "wait 5s")
		s.do(fmt.Sprint("activate via ", s.coordinator().id), "until ready 2", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "1"`)
}
