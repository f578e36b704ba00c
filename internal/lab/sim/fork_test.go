//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// blind takes the oracle's place where histories are meant to differ.
type blind struct{}

func (blind) resumed(uint64)               {}
func (blind) applying(paxos.Chosen, bool)  {}
func (blind) cutting(uint64)               {}
func (blind) passed(uint64, paxos.Barrier) {}
func (blind) merged(_, _ uint64)           {}
func (blind) drafted(_, _ command.Command) {}

// runForked goes on whatever the checks say, and returns why processes have ended.
func (w *world) runForked(d time.Duration) (exits []error) {
	for end := w.now + d; w.now < end; w.runFor(ms / 4) {
		if w.err != nil && strings.Contains(w.err.Error(), " stopped: ") {
			exits = append(exits, w.err)
		}
		w.err = nil
		for _, m := range w.machines {
			if m.process != nil {
				m.process.observer = blind{}
			}
		}
	}
	return exits
}

// fork has replicas 0 and 1 hold one history, and 2, 3 and 4 another. They have not met yet.
func fork(w *world, first, second time.Duration) {
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	newClients(w)
	w.machines[3].kill()
	w.machines[4].kill()
	old := w.machines[2].disk.Clone()
	w.runFor(first)
	for _, m := range w.machines[:3] {
		m.crash()
	}
	w.machines[2].disk, w.machines[2].spoiled = old, true
	w.heal(w.machines[2:])
	w.runForked(second)
}

// With strict start off, an old disk can fork a cluster. Whichever history is the longer, that must end in no panic.
func TestAForkEndsInNoPanic(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	stops := 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := randomShape(rng)
		s.replicas, s.strictStart, s.loss = 5, false, 0
		w := newWorld(s, rng, nil)
		fork(w, w.upTo(time.Second), w.upTo(time.Second))
		w.heal(w.machines)
		for _, exit := range w.runForked(time.Second) {
			if stops++; !errors.Is(exit, paxos.ErrForked) {
				t.Errorf("seed %d: %v", seed, exit)
			}
		}
	}
	if stops == 0 {
		t.Error("no replica met a fork")
	}
}

func TestAReplicaThatMeetsAForkKeepsItsFolderUntilAnOperatorDecides(t *testing.T) {
	t.Parallel()
	w := newWorld(plainShape(5), rand.New(rand.NewPCG(1, 1)), nil)
	fork(w, 300*ms, 2*time.Second)
	w.heal(w.machines)
	p := w.machines[0].process
	exits := w.runForked(time.Second)
	if len(exits) == 0 || w.machines[0].process != nil || !errors.Is(p.node.Err(), paxos.ErrForked) {
		t.Fatalf("replica 0 has not stopped for the fork: %v%s", exits, w.describe())
	}
	files := must(p.disk.List())
	if _, err := replica.Open(p.settings, p); !errors.Is(err, paxos.ErrForked) || !slices.Equal(files, must(p.disk.List())) {
		t.Errorf("the next start gives %v, and the files %v have become %v", err, files, must(p.disk.List()))
	}
	must(0, p.disk.Remove("forked"))
	if node, err := replica.Open(p.settings, p); err != nil || node.Status().Base != p.node.Status().Base {
		t.Errorf("without the file, a start gives %v, or another history than it had", err)
	}
}

// resume takes a machine from a world that has stopped earlier. The simulator is deterministic, so that is a snapshot.
func (w *world) resume(m *machine) {
	m.gained -= w.now - m.w.now // its clocks go on where they were, so that it does not even feel a pause
	m.w, m.spoiled, m.process.observer, m.process.nextTurn = w, true, blind{}, alarm{}
	w.machines[m.id], m.rewound = m, true
	m.process.wake(0)
}

func TestAMachineThatIsResumedFromASnapshotRejoins(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.strictStart = true
	past, s := newStory(shape), newStory(shape)
	past.setScene()
	s.play(t, func() {
		s.do("ask via 2 INCRBY k 1", "ask via 2 INCRBY k 2", "wait 100ms", "kill 2")
		s.resume(past.machines[2])
		// It fills the next position of its lane before it hears from anybody.
		s.do("send lost via 2 INCRBY other 100", "wait 500ms", "replies lost", "ask via 2 GET k", "ask via 2 GET other")
		s.require("found itself rewound")
	})
	if out := s.out.String(); !strings.Contains(out, "UNKNOWN") || !strings.Contains(out, `GET k via 2: "3"`) || strings.Contains(out, `"100"`) {
		t.Error(out)
	}
}

// Counts of syncs and batches prove nothing once the resumed process has made as many again.
func TestAResumedMachineThatOutrunsItsForgottenSelfStillRejoins(t *testing.T) {
	t.Parallel()
	for name, forgotten := range map[string][]string{
		"it had run on":              {"ask via 2 INCRBY k 2", "wait 100ms"},
		"it had only voted":          {"ask via 0 INCRBY k 2", "wait 100ms"},
		"it had only sent one batch": {"cut * > 2", "send first via 2 INCRBY k 2", "wait 3ms"},
	} {
		t.Run(name, func(t *testing.T) {
			past, s := strictStoryAtRest(), newStory(strictShape())
			s.play(t, func() {
				s.do(forgotten...)
				s.do("kill 2", "cut * <> 2", "wait 50ms")
				s.resume(past.machines[2])
				for i := range 12 {
					s.do(fmt.Sprint("send lost", i, " via 2 INCRBY other", i, " 100"), "wait 2ms")
				}
				s.do("mend * <> 2", "wait 500ms", "replies lost0", "ask via 2 GET k", "ask via 2 GET other0")
				s.require("found itself rewound")
			})
			if out := s.out.String(); !strings.Contains(out, `GET k via 2: "2"`) || strings.Contains(out, "100\n") {
				t.Error(out)
			}
		})
	}
}

// No two snapshots are of one moment, so all but the last are found out. Too few are then left to serve.
func TestMachinesThatAreAllResumedFromSnapshotsEraseNothing(t *testing.T) {
	t.Parallel()
	after := func(writes int) *story {
		s := strictStoryAtRest()
		for range writes {
			s.do("ask via 0 INCRBY k 1", "wait 30ms")
		}
		return s
	}
	s, files := after(6), map[*machine][]string{}
	s.do("kill *")
	for id := range s.machines {
		m := after(1 + id).machines[id]
		files[m] = slices.DeleteFunc(must(m.disk.List()), func(name string) bool { return name == "label" && id < 4 })
		s.resume(m)
	}
	s.runForked(3 * time.Second)
	for m, want := range files {
		if got := must(m.disk.List()); m.ready() || !slices.Equal(got, want) {
			t.Errorf("replica %d has the files %v, and should have %v:%s", m.id, got, want, s.describe())
		}
	}
}

// undoesACommand has replicas 0 to 2 acknowledge a command alone. It then lets the others and
// whoever comes back try to serve, and reports whether they have forgotten it.
func undoesACommand(t *testing.T, s *story, comeBack func()) error {
	s.do("kill 34", "ask via 0 INCRBY k 5", "kill 012")
	if s.err != nil {
		t.Fatal(s.err)
	}
	comeBack()
	s.do("start 34")
	s.runForked(2 * time.Second)
	read := s.dial(s.machines[3]).send(get("k").args, get("k").command)
	if s.runForked(time.Second); read.ran() && !strings.Contains(read.reply.String(), "5") {
		return errors.New("an acknowledged INCRBY reads " + read.reply.String())
	}
	return nil
}

func strictShape() shape {
	shape := plainShape(5)
	shape.strictStart = true
	return shape
}

func strictStoryAtRest() *story {
	s := newStory(strictShape())
	s.setScene()
	return s
}

func TestTwoOldDisksAfterAReboot(t *testing.T) {
	t.Parallel()
	past, s := strictStoryAtRest(), strictStoryAtRest()
	err := undoesACommand(t, s, func() {
		for _, m := range s.some("12") {
			m.crash()
			m.disk, m.spoiled = past.machines[m.id].disk.Clone(), true
			m.start()
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// A bare majority acknowledges a command. After a power cut one of its disks is old, and the rest are not mounted at first.
func TestVolumesThatAreNotMountedDoNotLetAnOldDiskUndoACommand(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ unmounted, away string }{{"1", "2"}, {"12", "34"}, {"123", "456"}} {
		shape := plainShape(1 + 2*len(c.away))
		shape.strictStart = true
		s := newStory(shape)
		s.play(t, func() {
			s.do("wait 50ms", "kill "+c.away, "shelve 0", "ask via 0 INCRBY k 5", "crash *", "unshelve 0")
			volumes := map[*machine]*disktest.Memory{}
			for _, m := range s.some(c.unmounted) {
				volumes[m] = m.disk
				m.wipe()
			}
			s.do("start *", "wait 1s", "ask via 0 GET k", "kill "+c.unmounted)
			for m, volume := range volumes {
				m.disk, m.forgetful = volume, false
			}
			s.do("start *", "until ready 1", "ask via 1 GET k")
		})
		if out := s.out.String(); !strings.Contains(out, "GET k via 0: no answer") || !strings.Contains(out, `GET k via 1: "5"`) {
			t.Error(out)
		}
	}
}

// vouchForACopy moves replica 2's disk to a machine with the given home, where it would need only
// two others. So the two that were away never hear of it. It reports whether the original then undoes a command.
func vouchForACopy(t *testing.T, home uint64) error {
	s := newStory(strictShape())
	s.machines[2].home = 1
	s.setScene()
	s.do("wait 50ms", "kill 234", "shelve 2", "crash 2")
	s.machines[2].home = home
	s.do("start 2")
	if accepted := s.machines[2].vouch(); !accepted {
		if s.runFor(time.Second); s.machines[2].ready() {
			t.Fatal("the copy serves all the same")
		}
		// An honest move must still have a way on, and must then count as the folder's home.
		s.strictStart = false
		s.do("kill 2", "start 2")
		s.strictStart = true
		s.do("until ready 2", "ask via 2 INCRBY k 1", "wait 50ms", "crash *", "start 012", "vouch 012", "until ready 2")
		return s.err
	}
	s.do("until ready 2", "until ready 0")
	return undoesACommand(t, s, func() {
		s.machines[2].home = 1
		s.do("unshelve 2 with its marker", "start 2")
	})
}

func TestTheOriginalOfACopyThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	if err := vouchForACopy(t, 2); err != nil {
		t.Error(err)
	}
}

func TestTheOriginalOfAPerfectCloneThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "A3", "an acknowledged INCRBY reads nil", func() error { return vouchForACopy(t, 1) })
}

// missesAFork has replicas 0 to 2 acknowledge a command that the others lose by an old disk. The logs have
// moved on when replica 0 returns. It reports whether that gave up its state, the last with the command.
func missesAFork(t *testing.T, proposer string, restarts int) error {
	s := newStory(plainShape(5))
	s.setScene()
	s.do("shelve 2", "kill 34", "ask via "+proposer+" INCRBY k 5", "wait 20ms", "crash 012", "unshelve 2", "start 234")
	return returnsToAFork(t, s, restarts)
}

// returnsToAFork lets replicas 2 to 4 go on until their logs have moved on, and then starts replica 0.
func returnsToAFork(t *testing.T, s *story, restarts int) error {
	if s.err != nil {
		t.Fatal(s.err)
	}
	for range restarts { // a member would know where its Join is missing, were that near the fork
		s.runForked(time.Second)
		for _, m := range s.some("234") {
			askForCheckpoint(m)
		}
		s.runForked(time.Second)
		for _, m := range s.some("234") {
			m.crash()
			m.dropOldLog()
			m.start()
		}
	}
	s.runForked(time.Second)
	s.machines[0].start()
	exits := s.runForked(2 * time.Second)
	if s.reached["installed a snapshot"] > 0 {
		return errors.New("replica 0 has fetched the other history's state")
	} else if len(exits) != 1 || !errors.Is(exits[0], paxos.ErrForked) {
		t.Fatalf("replica 0 has neither fetched a state nor stopped: %v%s", exits, s.describe())
	}
	return nil
}

func TestAReplicaKeepsItsStateIfALaterOneLacksItsBatches(t *testing.T) {
	t.Parallel()
	if err := missesAFork(t, "0", allTerms+1); err != nil {
		t.Error(err)
	}
}

// One ballot has built both histories, as after a coordinator is resumed from a snapshot. So the terms agree, and only the lanes differ.
func TestAReplicaKeepsItsStateInAForkWithinOneTerm(t *testing.T) {
	t.Parallel()
	lost, s := newStory(plainShape(5)), newStory(plainShape(5))
	lost.setScene()
	s.setScene()
	if lost.do("ask via 0 INCRBY k 5", "wait 50ms", "crash 0"); lost.err != nil {
		t.Fatal(lost.err)
	}
	for range 10 {
		s.do("ask via 2 INCRBY other 1", "wait 50ms")
	}
	s.do("crash 01")
	s.machines[0].disk = lost.machines[0].disk
	if err := returnsToAFork(t, s, 2); err != nil {
		t.Error(err)
	}
}

func TestAForkInALaneThatHasSinceBeenClosed(t *testing.T) {
	t.Parallel()
	if err := missesAFork(t, "2", 2); err != nil {
		t.Error(err)
	}
}

func TestAForkThatIsOlderThanAllTerms(t *testing.T) {
	t.Parallel()
	if err := missesAFork(t, "2", allTerms+1); err != nil {
		t.Error(err)
	}
}

func TestASnapshotThatNobodyRemembers(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "A1", "an acknowledged INCRBY reads nil", func() error {
		past, s := strictStoryAtRest(), strictStoryAtRest()
		return undoesACommand(t, s, func() { s.resume(past.machines[2]) })
	})
}

func TestASnapshotThatOnlyTheHypervisorRemembers(t *testing.T) {
	t.Parallel()
	past, s := strictStoryAtRest(), strictStoryAtRest()
	past.machines[2].generation++
	if err := undoesACommand(t, s, func() { s.resume(past.machines[2]) }); err != nil {
		t.Fatal(err)
	}
	s.heal(s.machines)
	s.runForked(2 * time.Second)
	if s.do("ask via 2 GET k"); !strings.Contains(s.out.String(), `GET k via 2: "5"`) {
		t.Error(s.out.String(), s.describe())
	}
}

// That is how some hosts hibernate. Nothing has been forgotten, so nothing may be given up.
func TestMachinesThatAreAllResumedFromWhereTheyStoppedGoOn(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 5")
		for _, m := range s.machines {
			m.generation++
			m.process.turn()
		}
		s.do("until ready 3", "ask via 3 GET k")
	})
	if !strings.Contains(s.out.String(), `GET k via 3: "5"`) {
		t.Error(s.out.String())
	}
}
