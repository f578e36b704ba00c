//go:build !race

package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replica"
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
	m.w, m.spoiled, m.process.observer, m.process.nextTurn = w, true, blind{}, alarm{}
	w.machines[m.id] = m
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

func strictStoryAtRest() *story {
	shape := plainShape(5)
	shape.strictStart = true
	s := newStory(shape)
	s.setScene()
	return s
}

func TestTwoOldDisksAfterAReboot(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "Two old disks after a reboot can undo commands.", func() error {
		past, s := strictStoryAtRest(), strictStoryAtRest()
		return undoesACommand(t, s, func() {
			for _, m := range s.some("12") {
				m.crash()
				m.disk, m.spoiled = past.machines[m.id].disk.Clone(), true
				m.start()
			}
		})
	})
}

func TestASnapshotThatNobodyRemembers(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "A virtual machine that is resumed from an old snapshot can undo commands.", func() error {
		past, s := strictStoryAtRest(), strictStoryAtRest()
		return undoesACommand(t, s, func() { s.resume(past.machines[2]) })
	})
}
