//go:build !race

package sim

import (
	"cmp"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// hintOutrun tells a process that its peers are far ahead, whether or not they are.
func hintOutrun(p *process) {
	if cover, err := paxos.ParseCover(checkpoint.HeadCover(p.disk, p.settings.Bounds.StoreOptions())); err == nil {
		p.settings.Handover.Outrun.Hear(lineage.Name{Cluster: cover.Identity.Cluster}, cover.Roster.Epoch, math.MaxUint64)
	}
}

func TestAReplicaThatIsFarBehindLoadsOnlyTheStateThatItFetches(t *testing.T) {
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("repeat 50 via 0 INCRBY k 1", "checkpoint 0", "wait 50ms", "crash 2", "repeat 50 via 1 INCRBY k 1", "checkpoint 0", "wait 50ms", "truncate 01")
		s.beforeOpen = hintOutrun
		s.do("start 2", "until ready 2", "ask via 2 GET k")
		if s.reached["left its state unloaded"] != 1 || s.reached["installed a snapshot"] != 1 || s.reached["loaded its state after all"] != 0 {
			s.failf("it took these paths: %v", s.reached)
		}
	})
	requireLastLine(t, s, `GET k via 2: "100"`)
}

func TestAHintedReplicaReadsTheLogIfItsPeersStillHaveIt(t *testing.T) {
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("repeat 50 via 0 INCRBY k 1", "checkpoint 0", "wait 50ms", "crash 2", "repeat 50 via 1 INCRBY k 1", "checkpoint 0", "wait 50ms")
		s.beforeOpen = hintOutrun
		s.do("start 2", "until ready 2", "ask via 2 GET k")
		if s.reached["left its state unloaded"] != 1 || s.reached["read a peer's log"] == 0 || s.reached["stored a bundle"] != 0 {
			s.failf("it took these paths: %v", s.reached)
		}
	})
	requireLastLine(t, s, `GET k via 2: "100"`)
}

// Replica 2 lacks nothing, so it has no proof. When replica 0 is lost, the cluster needs its state.
func TestAWrongHintCostsNoState(t *testing.T) {
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("repeat 50 via 0 INCRBY k 1", "checkpoint 0", "wait 50ms", "crash 2", "checkpoint 0", "wait 50ms", "crash 01")
		s.beforeOpen = hintOutrun
		s.do("start 2", "start 1", "until ready 12", "ask via 2 GET k")
		if s.reached["loaded its state after all"] == 0 || s.reached["gave up its only copy"] != 0 {
			s.failf("it took these paths: %v", s.reached)
		}
	})
	requireLastLine(t, s, `GET k via 2: "50"`)
}

// hintAtRandom tells half of all starts to leave their states unloaded, mostly for no reason.
func (w *world) hintAtRandom() {
	w.beforeOpen = func(p *process) {
		if w.replicas > 1 && w.chance(0.5) {
			hintOutrun(p)
		}
	}
}

func requireHintsHarmless(t *testing.T, result Result) {
	for _, err := range result.Failures {
		t.Error(err)
	}
	for _, path := range []string{"left its state unloaded", "loaded its state after all", "installed a snapshot"} {
		if result.Reached[path] == 0 {
			t.Errorf("no replica %s, so the seeds prove nothing about that", path)
		}
	}
}

func TestSeedsWithWrongHints(t *testing.T) {
	longtest.Mark(t)
	requireHintsHarmless(t, Campaign(func(seed uint64, trace io.Writer) Result {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(randomShape(rng), rng, trace)
		w.hintAtRandom()
		return w.runSeed(seed, w.weatherStorm)
	}, *firstSeed, cmp.Or(*seedCount, 100), 8))
}

// These stores have no room for two states, and each seed rehearses the loss of any minority of the disks.
func TestLossSeedsWithWrongHints(t *testing.T) {
	longtest.Mark(t)
	requireHintsHarmless(t, Campaign(func(seed uint64, trace io.Writer) Result {
		w := newLossWorld(seed, trace)
		w.hintAtRandom()
		return w.runSeed(seed, w.loseDisks)
	}, *firstSeed, cmp.Or(*seedCount, 8), 8))
}
