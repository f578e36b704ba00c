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

// The simulator is deterministic, so a second world that stops earlier holds a snapshot of each machine.
func TestAMachineThatIsResumedFromASnapshotRejoins(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.strictStart = true
	past, s := newStory(shape), newStory(shape)
	past.setScene()
	s.play(t, func() {
		s.do("ask via 2 INCRBY k 1", "ask via 2 INCRBY k 2", "wait 100ms", "kill 2")
		resumed := past.machines[2]
		resumed.w, resumed.spoiled, resumed.process.observer, resumed.process.nextTurn = s.world, true, blind{}, alarm{}
		s.machines[2] = resumed
		resumed.process.wake(0)
		// It fills the next position of its lane before it hears from anybody.
		s.do("send lost via 2 INCRBY other 100", "wait 500ms", "replies lost", "ask via 2 GET k", "ask via 2 GET other")
		s.require("found itself rewound")
	})
	if out := s.out.String(); !strings.Contains(out, "UNKNOWN") || !strings.Contains(out, `GET k via 2: "3"`) || strings.Contains(out, `"100"`) {
		t.Error(out)
	}
}
