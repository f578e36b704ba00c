//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/storage/disk/disktest"
)

// calmWorld has five replicas, and a network that loses nothing.
func calmWorld(seed uint64) *world {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	s.replicas, s.loss, s.strictStart = 5, 0, false
	w := newWorld(s, rng, nil)
	w.rehearsals = newRehearsals(rng)
	return w
}

// replay delivers one foreign replica's frames, once it has a name, to those who are running.
func (w *world) replay(frames []foreignFrame, from int) {
	var start time.Duration
	for _, f := range frames {
		if f.from == from && !f.nameless {
			if start == 0 {
				start = f.at
			}
			w.after(f.at-start, func() { w.machines[f.to].inbox(from, f.data)() })
		}
	}
}

func TestFoundersAreNotDrawnIntoAnOlderCluster(t *testing.T) {
	for seed := range uint64(5) {
		w := calmWorld(seed)
		w.replay(w.recordForeigners(), 4)
		w.heal(w.machines[:4])
		w.requireAnswers(w.machines[:4])
		if w.healAll(); w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
	}
}

// runCopies starts copies of a cluster's disks as another, until that has the longer history. It returns what they then say.
func (w *world) runCopies(disks []*disktest.Memory, beyond uint64, thenRestart bool) (frames []foreignFrame) {
	other := newWorld(w.shape, w.rand, nil)
	for id, m := range other.machines {
		m.disk, m.spoiled = disks[id], true
	}
	// The oracles would not know the history on those disks.
	other.unobserved = true
	other.heal(other.machines)
	for other.err == nil && (!other.allKnowEachOther() || other.machines[4].process.node.Status().Base < beyond) {
		other.requireAnswers(other.machines)
		other.runFor(heartbeat)
	}
	if thenRestart {
		for _, m := range other.machines {
			m.kill()
		}
		other.heal(other.machines)
		other.requireAnswers(other.machines)
		other.runUntil(time.Second, other.allKnowEachOther)
	}
	other.tap = func(from, to int, data []byte) {
		frames = append(frames, foreignFrame{from: from, to: to, at: other.now, data: append([]byte(nil), data...)})
	}
	other.requireAnswers(other.machines)
	if other.runFor(200 * ms); other.err != nil {
		w.failf("among the copies, %w", other.err)
	}
	return frames
}

// meetCopy has replica 4 replaced by a copy of itself, which has run elsewhere among copies of the others.
func meetCopy(seed uint64, restartedSinceCopy, restartBesideCopy, copyRestartsLate bool) error {
	w := calmWorld(seed)
	restart := func(machines []*machine) {
		for _, m := range machines {
			m.kill()
		}
		w.heal(machines)
	}
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	var copies []*disktest.Memory
	for _, m := range w.machines {
		copies = append(copies, m.disk.Clone())
	}
	if restartedSinceCopy {
		restart(w.machines)
	}
	w.requireAnswers(w.machines)
	w.runFor(100 * ms)
	w.machines[4].kill()
	frames := w.runCopies(copies, w.machines[0].process.node.Status().Base+100, copyRestartsLate)
	if restartBesideCopy {
		restart(w.machines[:4])
	}
	w.replay(frames, 4)
	w.runFor(300 * ms)
	w.requireAnswers(w.machines[:4])
	w.healAll()
	return w.err
}

func TestACopyThatHasRunElsewhereIsNotBelieved(t *testing.T) {
	for seed := range uint64(3) {
		for _, restarts := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
			if err := meetCopy(seed, restarts[0], restarts[1], false); err != nil {
				t.Errorf("seed %d, restarts %v: %v", seed, restarts, err)
			}
		}
	}
}

// A copy that is made for a trial is started more often than its original, and does less.
func TestReplicasThatStartBesideACopyWithAShorterHistoryIgnoreIt(t *testing.T) {
	for seed := range uint64(3) {
		w := calmWorld(seed)
		w.heal(w.machines)
		w.requireAnswers(w.machines)
		var copies []*disktest.Memory
		for _, m := range w.machines {
			copies = append(copies, m.disk.Clone())
		}
		for end := w.machines[0].process.node.Status().Base + 300; w.err == nil && w.machines[0].process.node.Status().Base < end; {
			w.requireAnswers(w.machines)
			w.runFor(heartbeat)
		}
		frames := w.runCopies(copies, 0, false)
		for _, m := range w.machines {
			m.kill()
		}
		w.machines[4].spoiled = true // the copy runs under its id, and may pass for its successor
		w.heal(w.machines[:4])
		w.replay(frames, 4)
		w.runFor(300 * ms)
		w.requireAnswers(w.machines[:4])
		if w.healAll(); w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	}
}

func TestReplicasThatStartBesideACopyThatRanFurtherAndRestarted(t *testing.T) {
	knownbug.Expect(t, "A copy of a cluster's folders that has run elsewhere can take over replicas that start beside it.", func() error {
		return meetCopy(0, false, true, true)
	})
}
