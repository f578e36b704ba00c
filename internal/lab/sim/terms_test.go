//go:build !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// These tests are about histories that have outlived their recent terms.

// changeCoordinator restarts it so many times.
func (w *world) changeCoordinator(running []*machine, times int) {
	for range times {
		w.requireAnswers(running)
		for _, m := range running {
			if m.process.node.Status().Coordinator {
				m.kill()
				m.start()
			}
		}
	}
	w.requireAnswers(running)
}

// forgetTerms has some machines go on until neither their recent terms nor their logs reach back to now.
func (w *world) forgetTerms(running []*machine) {
	w.changeCoordinator(running, paxos.RecentTerms+3)
	for _, m := range running {
		askForCheckpoint(m)
	}
	w.runFor(time.Second)
	for _, m := range running {
		m.kill()
		m.dropOldLog()
	}
	for _, m := range running {
		m.start()
	}
	w.requireAnswers(running)
}

func TestAnyBareMajorityServesHoweverLongItsReplicasWereAway(t *testing.T) {
	t.Parallel()
	for _, away := range []string{"kill 34", "pause 34", "cut * <> 34"} {
		s := newStory(strictShape())
		s.play(t, func() {
			s.do("ask via 0 INCRBY k 1", "wait 50ms", away)
			s.forgetTerms(s.some("012"))
			s.do("ask via 0 INCRBY k 1", "kill 01")
			s.heal(s.some("234"))
			s.do("until ready 4", "ask via 4 GET k")
		})
		requireLastLine(t, s, `GET k via 4: "2"`)
	}
}

func TestDisksThatAreOlderThanAllTermsCatchUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ old, stop string }{{"34", "crash 34"}, {"34", "kill 34"}, {"4", "crash *"}} {
		s := newStory(strictShape())
		s.play(t, func() {
			s.do("ask via 0 INCRBY k 1")
			old := map[*machine]*disktest.Memory{}
			for _, m := range s.some(c.old) {
				old[m] = m.disk.Clone()
			}
			s.forgetTerms(s.machines)
			s.do("ask via 0 INCRBY k 1", c.stop)
			for m, disk := range old {
				m.disk, m.spoiled = disk, true
			}
			s.do("start *", "until ready 4", "ask via 4 GET k")
		})
		requireLastLine(t, s, `GET k via 4: "2"`)
	}
}

// givesWayToCopies copies some folders, and runs them elsewhere for long. Replica 0 acknowledges a command meanwhile, and
// then finds the copies of 2, 3 and 4 at its peers' addresses. It reports whether that gives up its state.
func givesWayToCopies(t *testing.T, copied, meanwhile string) error {
	return givesWayAfter(t, copied, meanwhile, func(*story) {})
}

// givesWayAfter is like that, and has something happen just before the copies are made.
func givesWayAfter(t *testing.T, copied, meanwhile string, before func(*story)) error {
	s := strictStoryAtRest()
	s.do("ask via 0 INCRBY other 1", "wait 50ms", "ask via 0 INCRBY other 1")
	before(s)
	other := newWorld(s.shape, s.rand, nil)
	other.unobserved = true
	var running []*machine
	for _, m := range s.some(copied) {
		twin := other.machines[m.id]
		twin.disk, twin.marker, twin.spoiled = m.disk.Clone(), m.marker, true
		running = append(running, twin)
	}
	other.heal(running)
	other.forgetTerms(running)
	s.heal(s.machines)
	s.do("until ready 0", "ask via 0 INCRBY other 1", "wait 50ms", "ask via 0 INCRBY k 5", "wait 20ms", "kill 1234", meanwhile)
	if err := errors.Join(s.err, other.err); err != nil {
		t.Fatal(err)
	}
	s.unobserved = true
	for _, m := range s.some("234") {
		twin := other.machines[m.id]
		twin.kill()
		m.disk, m.marker, m.spoiled = twin.disk, twin.marker, true
		m.start()
	}
	s.runForked(time.Second)
	s.heal(s.some("0234"))
	exits := s.runForked(2 * time.Second)
	if s.reached["installed a snapshot"] > 0 || s.machines[0].process != nil {
		return errors.New("replica 0 has given way to the copies:" + s.describe())
	}
	if len(exits) != 1 || !errors.Is(exits[0], paxos.ErrForked) && !errors.Is(exits[0], paxos.ErrSuperseded) {
		t.Errorf("replicas have stopped for %v", exits)
	}
	return nil
}

func TestAReplicaThatWasNotCopiedKeepsItsStateBesideMostlyCopies(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"pause 0", "kill 0", "crash 0"} {
		if err := givesWayToCopies(t, "234", meanwhile); err != nil {
			t.Errorf("after %s, %v", meanwhile, err)
		}
	}
}

// It is away for a few terms when the copies are made, so the terms that they keep for it are also its own.
func TestAReplicaThatWasSeenLaterInItsOwnHistoryKeepsIt(t *testing.T) {
	t.Parallel()
	err := givesWayAfter(t, "234", "crash 0", func(s *story) {
		s.do("kill 0")
		s.changeCoordinator(s.some("1234"), 4)
		s.do("kill 1")
		s.changeCoordinator(s.some("234"), 4)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOriginalThatHasNotRebootedKeepsItsStateBesideMostlyCopies(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"pause 0", "kill 0"} {
		if err := givesWayToCopies(t, "*", meanwhile); err != nil {
			t.Errorf("after %s, %v", meanwhile, err)
		}
	}
}

func TestAnOriginalThatHasRebootedBesideMostlyCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "A rebooted replica can give up its keys if most of its peers are copies that ran elsewhere.", func() error {
		return givesWayToCopies(t, "*", "crash 0")
	})
}
