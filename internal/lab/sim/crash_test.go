// The race detector makes these ten times slower, and a cluster here is one
// goroutine. `make test-all` runs them without it.

//go:build !race

package sim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// crashEverywhere cuts the victims' power at the first disk operation of some
// work, then in a new cluster at the second, and so on until the work is done
// before the cut. begin starts the work, and returns how to tell that it is.
//
// play then requires that all rejoin and lose nothing, and that no disk was
// found damaged.
func crashEverywhere(t *testing.T, victims string, least int, begin func(*story) (done func() bool)) {
	shape := plainShape(3)
	shape.logBytes, shape.diskTime = 16<<10, 500*us
	operation := 1
	for ; crashAt(t, shape, operation, 0, victims, begin); operation++ {
		for luck := uint64(1); luck < lucks; luck++ {
			crashAt(t, shape, operation, luck, victims, begin)
		}
	}
	if t.Logf("crashed at each of %d operations", operation-1); operation <= least {
		t.Errorf("the work cannot have been done in so few")
	}
}

// lucks is how often each cut is tried. Which unsynced writes survive it is a
// matter of chance, and most outcomes hide a missing sync.
const lucks = 8

func crashAt(t *testing.T, shape shape, operation int, luck uint64, victims string, begin func(*story) (done func() bool)) (crashed bool) {
	s := newStory(shape)
	s.play(t, func() {
		done := begin(s)
		s.rand = rand.New(rand.NewPCG(uint64(operation), luck))
		for _, m := range s.some(victims) {
			m.disk.FailAfter(operation)
		}
		lostPower := func() bool { return s.reached["lost power in the middle of disk work"] > 0 }
		if !s.waitFor(func() bool { return lostPower() || done() }) {
			s.failf("at operation %d, the work never ended:%s", operation, s.describe())
		}
		crashed = lostPower()
		for _, m := range s.some(victims) {
			m.crash()
		}
	})
	return crashed
}

// All replicas crash, so that none can make up for what another has lost.
func TestACrashAtEveryDiskOperationOfACheckpoint(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	checkpointThen := func(lines ...string) func(*story) func() bool {
		return func(s *story) func() bool {
			// Two earlier checkpoints, so that this one reuses their blocks.
			s.do("repeat 8 via 1 TH.ADD key# 1", "checkpoint 0", "wait 20ms", "checkpoint 0", "wait 20ms")
			before := s.reached["saved a checkpoint"]
			s.do("checkpoint 0")
			s.do(lines...)
			return func() bool { return s.reached["saved a checkpoint"] >= before+s.replicas }
		}
	}
	crashEverywhere(t, "*", 10, checkpointThen("load via 1"))
	// And with the later work already queued behind whatever fails.
	crashEverywhere(t, "*", 10, checkpointThen("stall snapshots * 20ms", "wait 15ms"))
}

// The replica is needed for the majority, and votes from its disk.
func TestACrashAtEveryDiskOperationOfAnInstall(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	crashEverywhere(t, "2", 10, func(s *story) func() bool {
		s.do("repeat 40 via 1 INCRBY key# 1", "crash 2", "repeat 150 via 1 INCRBY k #", "crash 0", "start 2")
		return func() bool { return s.reached["installed a snapshot"] > 0 }
	})
}

// A wiped replica also formats its folder on the way.
func TestACrashAtEveryDiskOperationOfARebuild(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	crashEverywhere(t, "2", 20, func(s *story) func() bool {
		s.do("repeat 150 via 1 INCRBY k #", "wipe 2", "start 2")
		return func() bool { return s.reached["installed a snapshot"] > 0 }
	})
}

// The same, with enough keys that the merge commits many times.
func TestACrashAtEveryDiskOperationOfALongMerge(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	shape := plainShape(3)
	shape.chunks, shape.logBytes, shape.diskTime = 16, 64<<10, 500*us
	long := strings.Repeat("k", 200)
	operation := 1
	for ; crashAt(t, shape, operation, 0, "*", func(s *story) func() bool {
		s.do("repeat 40 via 1 TH.ADD "+long+"# 1", "checkpoint 0", "wait 100ms", "repeat 20 via 1 TH.ADD "+long+"# 1")
		before := s.reached["saved a checkpoint"]
		s.do("checkpoint 0")
		return func() bool { return s.reached["saved a checkpoint"] >= before+s.replicas }
	}); operation++ {
	}
	if t.Logf("crashed at each of %d operations", operation-1); operation < 40 {
		t.Errorf("the work cannot have been done in so few")
	}
}

// The replica is needed for the majority, and has no room for two states.
func TestACrashAtEveryDiskOperationOfGivingUpTheOnlyCopy(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	shape := plainShape(3)
	shape.chunks, shape.logBytes, shape.changesBytes, shape.stateBytes, shape.diskTime = 32, 16<<10, 2<<10, 24<<10, 500*us
	writeAll := "repeat 50 via 1 TH.ADD " + strings.Repeat("k", 150) + "# 1"
	operation, hollow := 1, false
	for ; crashAt(t, shape, operation, 0, "2", func(s *story) func() bool {
		s.do(writeAll, "checkpoint 0", "wait 100ms", "crash 2", writeAll, writeAll, "wait 50ms", "crash 0", "start 2")
		return func() bool {
			hollow = hollow || s.reached["gave up its only copy"] > 0
			return s.reached["installed a snapshot"] > 0
		}
	}); operation++ {
	}
	if t.Logf("crashed at each of %d operations", operation-1); !hollow {
		t.Errorf("both states fitted")
	}
}
