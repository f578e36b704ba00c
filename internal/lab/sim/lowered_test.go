//go:build !race

package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// After the bound is lowered, nobody sends a command or asks for a checkpoint.
func TestAnIdleClusterShrinksToALoweredBound(t *testing.T) {
	longtest.Mark(t)
	for name, merged := range map[string]bool{"with its deltas merged": true, "with more deltas than the new bound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(1, 1))
			shape := randomShape(rng).withRealBounds(rng)
			shape.replicas, shape.maxDiskBytes, shape.scrubPeriod = 3, 64*leastDiskBytes, time.Hour
			w := newWorld(shape, rng, nil)
			result := w.run(1, func() {
				s := &storm{world: w, copies: make([]*disktest.Memory, w.replicas)}
				for _, m := range w.machines {
					m.start()
				}
				b := w.newBallast()
				b.add(mostBatches)
				w.saveCheckpoint()
				if b.remove(mostBatches); merged {
					w.saveCheckpoint()
				}
				over := func(m *machine) bool { return m.disk.Bytes() > leastDiskBytes }
				if !slices.ContainsFunc(w.machines, over) {
					w.failf("no folder has to shrink")
				}
				s.restartWith(leastDiskBytes)
				if !w.runUntil(5*time.Second, func() bool { return !slices.ContainsFunc(w.machines, over) }) {
					w.failf("a folder is still beyond the bound:%s", w.describe())
				}
				w.finish()
			})
			for _, err := range result.Failures {
				t.Error(err)
			}
		})
	}
}

// raisedWhileOneIsDown gives two replicas of three a larger bound, and then runs the rest.
func raisedWhileOneIsDown(t *testing.T, rest func(s *storm, small *machine)) {
	rng := rand.New(rand.NewPCG(1, 1))
	shape := randomShape(rng).withRealBounds(rng)
	shape.replicas, shape.scrubPeriod, shape.strictStart = 3, time.Hour, false
	w := newWorld(shape, rng, nil)
	result := w.run(1, func() {
		s := &storm{world: w, copies: make([]*disktest.Memory, w.replicas)}
		others, small := w.machines[:2], w.machines[2]
		for _, m := range w.machines {
			m.start()
		}
		s.requireAnswers(w.machines)
		for _, m := range w.machines {
			m.kill()
		}
		small.maxDiskBytes, w.maxDiskBytes = leastDiskBytes, 4*leastDiskBytes
		for _, m := range others {
			m.start()
		}
		rest(s, small)
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}

func TestReplicasRememberTheBoundsOfOneThatIsDown(t *testing.T) {
	t.Parallel()
	raisedWhileOneIsDown(t, func(s *storm, small *machine) {
		if full := s.newBallast().add(mostBatches); !full {
			s.failf("they took more keys than the smallest replica has room for")
		}
		if small.start(); !s.runUntil(recoveryLimit, small.ready) {
			s.failf("it does not return: %v", small.outgrown)
		}
		s.finish()
	})
}

// Its bound is lowered while it is down, so the others cannot know, and it reads their log.
func TestAReplicaThatIsOutgrownStopsAndSaysWhy(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	raisedWhileOneIsDown(t, func(s *storm, small *machine) {
		small.maxDiskBytes = 0
		small.start()
		s.requireAnswers(s.machines)
		s.runFor(time.Second)
		small.kill()
		small.maxDiskBytes = leastDiskBytes
		s.newBallast().add(mostBatches)
		small.start()
		if s.runUntil(recoveryLimit, func() bool { return small.outgrown != nil }); small.outgrown == nil {
			s.failf("it goes on:%s", s.describe())
		}
		s.finish()
	})
}

// expectRefusal is for the tests that require service under a lowered bound. They may fail in no other way.
func expectRefusal(t *testing.T, failures ...error) {
	t.Helper()
	for _, err := range failures {
		if err != nil && !errors.Is(err, localcopy.ErrLowered) {
			t.Error(err)
		}
	}
	knownbug.Expect(t, "K7", "too low", func() error { return errors.Join(failures...) })
}

// The crash leaves more unsettled batches than the whole of the new log holds.
func TestABoundCanBeLoweredAfterACrashUnderLoad(t *testing.T) {
	t.Parallel()
	expectRefusal(t, lowerAfterACrash((*storm).lowerAtOnce).Failures...)
}

// One of the two has none of those batches, so nothing at its start tells it that it will need room for them.
func TestABareMajorityStartsWithALoweredBoundAfterACrash(t *testing.T) {
	t.Parallel()
	expectRefusal(t, lowerAfterACrash((*storm).lowerAtOnce, 0, 2).Failures...)
}

func TestABoundThatIsRefusedAfterACrashCanBeLoweredAfterASave(t *testing.T) {
	longtest.Mark(t)
	for name, first := range map[string][]int{"all": nil, "a bare majority": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := lowerAfterACrash((*storm).lowerInTwoTries, first...)
			for _, err := range result.Failures {
				t.Error(err)
			}
			if result.Reached["refused bounds that were too low"] == 0 {
				t.Error("the crash left too little unsettled")
			}
			if result.Reached["refused a log at its start"] == 0 {
				t.Error("the replica that has the batches did not refuse at once")
			}
		})
	}
}

// lowerAtOnce starts some replicas with the least disk, and then the others. All must serve.
func (s *storm) lowerAtOnce(some []*machine) {
	s.formerDiskBytes, s.maxDiskBytes = s.maxDiskBytes, leastDiskBytes
	if len(some) < s.replicas {
		s.heal(some)
		s.requireAnswers(some)
	}
	s.heal(s.machines)
	s.requireAnswers(s.machines)
}

// lowerInTwoTries starts some replicas with the least disk. Each must serve or say that it is too low, and
// keep to its bounds meanwhile. It then does as the error says, and all must serve with the least disk.
func (s *storm) lowerInTwoTries(some []*machine) {
	before := s.maxDiskBytes
	s.formerDiskBytes, s.maxDiskBytes, s.mayBeTooLow = before, leastDiskBytes, true
	for _, m := range some {
		m.start()
	}
	refused := func(m *machine) bool { return m.outgrown != nil }
	if !s.runUntil(2*time.Second, func() bool { return slices.ContainsFunc(some, refused) }) {
		s.requireAnswers(some)
	}
	s.runFor(time.Second)
	for _, m := range some {
		m.kill()
	}
	s.maxDiskBytes, s.mayBeTooLow = before, false
	s.heal(some)
	s.requireAnswers(some)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	s.saveCheckpoint()
	s.restartWith(leastDiskBytes)
}

// lowerAfterACrash requires an answer from the given replicas, if any, before it starts the others.
func lowerAfterACrash(lower func(*storm, []*machine), first ...int) Result {
	rng := rand.New(rand.NewPCG(1, 1))
	shape := randomShape(rng).withRealBounds(rng)
	shape.replicas, shape.scrubPeriod, shape.loss = 3, time.Hour, 0
	shape.maxDiskBytes, shape.maxMemoryBytes = 256*leastDiskBytes, 4<<30
	shape.deadline, shape.delay = time.Second, 2*ms
	w := newWorld(shape, rng, nil)
	return w.run(1, func() {
		s := &storm{world: w, copies: make([]*disktest.Memory, w.replicas)}
		for _, m := range w.machines {
			m.start()
		}
		s.requireAnswers(w.machines)
		b, sent, stopped := w.newBallast(), 0, false
		var send func([]command.Reply)
		send = func([]command.Reply) {
			if sent++; !stopped {
				w.submitRaw(w.machines[0], []command.Command{b.command(command.KindMDel, command.KindDel, sent)}, send)
			}
		}
		for range 250 {
			send(nil)
		}
		w.runUntil(time.Second, func() bool { return sent > 500 }) // until the replica dares to have many in flight
		for _, m := range w.machines[1:] {
			m.diskStalledUntil = w.now + time.Second
		}
		w.runFor(50 * ms)
		stopped = true
		w.runFor(20 * ms)
		for _, m := range w.machines {
			m.crash()
			m.diskStalledUntil = 0
		}
		some := w.machines
		if first != nil {
			some = nil
			for _, id := range first {
				some = append(some, w.machines[id])
			}
		}
		lower(s, some)
		over := func(m *machine) bool { return m.disk.Bytes() > leastDiskBytes }
		if !w.runUntil(5*time.Second, func() bool { return !slices.ContainsFunc(w.machines, over) }) {
			w.failf("a folder is still beyond the bound:%s", w.describe())
		}
		s.requireAnswers(w.machines)
		w.finish()
	})
}

// What was admitted under the old bounds must be applied, and a replica can save only between two extensions.
func TestCommandsFromBeforeACrashKeepToALoweredBound(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	expectRefusal(t, lowerAfterWrites((*storm).lowerAtOnce).Failures...)
}

func TestAReplicaRefusesRatherThanPassItsMemoryForChanges(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, err := range lowerAfterWrites((*storm).lowerInTwoTries).Failures {
		t.Error(err)
	}
}

// lowerAfterWrites crashes a lone replica just after a burst of large writes.
func lowerAfterWrites(lower func(*storm, []*machine)) Result {
	rng := rand.New(rand.NewPCG(12, 1))
	shape := randomShape(rng).withRealBounds(rng)
	shape.replicas, shape.scrubPeriod, shape.loss, shape.deadline = 1, time.Hour, 0, time.Second
	shape.maxDiskBytes, shape.maxMemoryBytes = 256*leastDiskBytes, 4<<30
	w := newWorld(shape, rng, nil)
	return w.run(1, func() {
		s, m, b := &storm{world: w, copies: make([]*disktest.Memory, 1)}, w.machines[0], w.newBallast()
		m.start()
		s.requireAnswers(w.machines)
		b.add(100)
		sent, stopped := 0, false
		var send func([]command.Reply)
		send = func([]command.Reply) {
			if sent++; !stopped {
				w.submitRaw(m, []command.Command{b.command(command.KindMSet, command.KindSet, sent%100)}, send)
			}
		}
		for range 250 {
			send(nil)
		}
		w.runUntil(time.Second, func() bool { return sent > 3000 }) // by when the credit lets them all fly at once
		stopped = true
		w.runFor(20 * ms)
		m.crash()
		lower(s, w.machines)
		w.finish()
	})
}
