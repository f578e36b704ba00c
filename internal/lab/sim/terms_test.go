//go:build !race

package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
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
func (w *world) forgetTerms(running []*machine) { w.goOnForTerms(running, allTerms+3) }

// goOnForTerms has some machines go on for so many terms, and until their logs no longer reach back to now.
func (w *world) goOnForTerms(running []*machine, terms int) {
	w.changeCoordinator(running, terms)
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

func TestAReplicaThatWasCutOffIsNotReadyBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "wait 50ms", "cut * <> 4")
		s.forgetTerms(s.some("0123"))
		s.do("stall snapshots 4 300ms", "mend * <> 4", "until ready 4")
		if s.reached["installed a snapshot"] == 0 {
			s.failf("it is ready, and has yet to fetch the state")
		}
	})
}

var returnsOfOldDisks = []struct{ old, stop string }{{"34", "crash 34"}, {"34", "kill 34"}, {"4", "crash *"}}

// putBackAfter has the cluster count to 2 over so many terms. It then stops some machines, and gives some the disks of the count of 1.
func (s *story) putBackAfter(terms int, old, stop string) {
	s.do("ask via 0 INCRBY k 1")
	disks := map[*machine]*disktest.Memory{}
	for _, m := range s.some(old) {
		disks[m] = m.disk.Clone()
	}
	s.goOnForTerms(s.machines, terms)
	s.do("ask via 0 INCRBY k 1", stop)
	for m, disk := range disks {
		m.disk, m.spoiled = disk, true
	}
}

func TestDisksThatAreManyTermsOldCatchUp(t *testing.T) {
	t.Parallel()
	longtest.Mark(t)
	for _, terms := range []int{19, paxos.RecentTerms - 20} {
		for _, c := range returnsOfOldDisks {
			shape := strictShape()
			shape.recentTerms = paxos.RecentTerms
			s := newStory(shape)
			s.play(t, func() {
				s.putBackAfter(terms, c.old, c.stop)
				s.do("start *", "until ready 4", "ask via 4 GET k")
			})
			requireLastLine(t, s, `GET k via 4: "2"`)
		}
	}
}

// Such a disk looks just like an original beside copies, and so may hold the only record of some commands.
func TestDisksThatAreOlderThanAllTermsAreKeptUntilAnOperatorEmptiesThem(t *testing.T) {
	t.Parallel()
	for _, c := range returnsOfOldDisks {
		s := newStory(strictShape())
		s.play(t, func() {
			s.putBackAfter(allTerms+3, c.old, c.stop)
			s.unattended = true
			s.do("start *")
			exits := s.runForked(2 * time.Second)
			if len(exits) == 0 || !errors.Is(exits[0], paxos.ErrTooOldToCompare) || slices.ContainsFunc(s.some(c.old), func(m *machine) bool { return m.process != nil }) {
				s.failf("the old disks have not all stopped: %v", exits)
			}
			for _, m := range s.some(c.old) {
				if state, err := m.disk.Open("forked"); err != nil {
					s.failf("replica %d would start again by itself", m.id)
				} else {
					state.Close()
				}
				m.wipe()
			}
			s.unobserved = true
			s.do("start *", "until ready 4", "ask via 4 GET k")
		})
		requireLastLine(t, s, `GET k via 4: "2"`)
	}
}

// When it forgets its oldest terms, every cut that a catalog lists differs from the next.
func TestAHistoryForgetsItsTermsInsideTheDiskBound(t *testing.T) {
	t.Parallel()
	longtest.Mark(t)
	w := calmWorld(0)
	w.recentTerms = paxos.RecentTerms
	w.heal(w.machines)
	for range paxos.RecentTerms/fewTerms + 1 {
		w.outliveTerms()
	}
	if w.healAll(); w.err != nil {
		t.Error(w.err)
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

func TestAnOriginalKeepsItsStateBesideMostlyCopies(t *testing.T) {
	t.Parallel()
	for _, meanwhile := range []string{"pause 0", "kill 0", "crash 0"} {
		if err := givesWayToCopies(t, "*", meanwhile); err != nil {
			t.Errorf("after %s, %v", meanwhile, err)
		}
	}
}

func TestAnOldDiskThatHasComparedItsHistoryCatchesUpHoweverLate(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.putBackAfter(3, "4", "crash 4")
		s.do("stall reads 0123 300ms", "start 4", "wait 200ms", "cut * <> 4")
		s.forgetTerms(s.some("0123"))
		s.do("mend * <> 4", "until ready 4", "ask via 4 GET k")
	})
	requireLastLine(t, s, `GET k via 4: "2"`)
}
