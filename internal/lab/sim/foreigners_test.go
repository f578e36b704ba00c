//go:build !race

package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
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

// Most of its peers' addresses have gone to another cluster. Its own folder is still the right one.
func TestAMemberStaysAmongForeigners(t *testing.T) {
	w := calmWorld(0)
	frames := w.recordForeigners()
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	member := w.machines[0].process
	for _, m := range w.machines[1:] {
		m.kill()
	}
	w.runFor(time.Second)
	for from := 1; from < len(w.machines); from++ {
		w.replay(frames, from)
	}
	if w.runFor(2 * time.Second); w.err != nil || w.machines[0].process != member {
		t.Fatalf("it has ended: %v", w.err)
	}
}

// outliveTerms changes the coordinator until no replica remembers who it was before. Nobody joins meanwhile.
func (w *world) outliveTerms() { w.outliveTermsAmong(w.machines) }

func (w *world) outliveTermsAmong(running []*machine) {
	leads := func(m *machine) bool { return m.process.node.Status().Coordinator }
	for range allTerms + 1 {
		if !w.runUntil(recoveryLimit, func() bool { return slices.ContainsFunc(running, leads) }) {
			return
		}
		old := running[slices.IndexFunc(running, leads)]
		others := slices.DeleteFunc(slices.Clone(running), func(m *machine) bool { return m == old })
		old.process.paused = true
		w.runUntil(recoveryLimit, func() bool { return slices.ContainsFunc(others, leads) })
		w.requireAnswers(others)
		old.process.resume()
		w.requireAnswers(running)
	}
}

// A history that is merely behind is no fork, whether or not the terms still reach back to it.
func TestReplicasThatMissedMoreTermsThanAreRememberedCatchUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ away, then string }{{"kill 56", "kill 01"}, {"crash 56", "kill 0"}, {"pause 56", "kill 012"}} {
		shape := plainShape(7)
		shape.strictStart = true
		s := newStory(shape)
		s.play(t, func() {
			s.do("ask via 0 INCRBY k 1", c.away)
			s.outliveTermsAmong(s.some("01234"))
			s.do("checkpoint 01234", "wait 100ms", c.then)
			for _, m := range s.some("56") {
				if m.start(); m.process.paused {
					m.process.resume()
				}
			}
			s.do("until ready 5", "until ready 6", "ask via 6 GET k")
		})
		requireLastLine(t, s, `GET k via 6: "1"`)
	}
}

// runCopies starts copies of a cluster's disks as another, until that has the longer history. It returns what they then say.
func (w *world) runCopies(disks []*disktest.Memory, beyond uint64, thenRestart, longAgo bool) (frames []foreignFrame) {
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
	if longAgo {
		other.outliveTerms()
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
	frames := w.runCopies(copies, w.machines[0].process.node.Status().Base+100, copyRestartsLate, false)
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
	longtest.Mark(t)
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
	startBesideAShorterCopy(t, format.Eight) // in which no cold start gives it away
	startBesideAShorterCopy(t, format.Supported.Newest)
}

func startBesideAShorterCopy(t *testing.T, in format.Number) {
	for seed := range uint64(3) {
		w := calmWorld(seed)
		w.foundedIn = in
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
		if seed == 0 { // so that only the Joins' places tell
			w.outliveTerms()
		}
		frames := w.runCopies(copies, 0, false, false)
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
	for seed := range uint64(3) {
		if err := meetCopy(seed, false, true, true); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// bringCopyBack is like meetCopy, with a copy that runs, and so tells the others all that they ask. It reports whether they believe it.
// In the newest format the copy's cold start gives it away, so only format 8 tries the other signs.
func bringCopyBack(t *testing.T, originalsRestart, longAgo bool) error {
	return errors.Join(bringCopyBackIn(t, format.Eight, originalsRestart, longAgo), bringCopyBackIn(t, format.Supported.Newest, originalsRestart, longAgo))
}

func bringCopyBackIn(t *testing.T, f format.Number, originalsRestart, longAgo bool) error {
	shape := strictShape()
	shape.foundedIn = f
	s := newStory(shape)
	s.setScene()
	var copies []*disktest.Memory
	for _, m := range s.machines {
		copies = append(copies, m.disk.Clone())
	}
	s.do("ask via 0 INCRBY k 1")
	for range 30 { // the copies' first Joins are then in places that the originals have passed
		s.requireAnswers(s.machines)
	}
	s.runCopies(copies, s.machines[0].process.node.Status().Base+100, true, longAgo)
	s.do("crash 4")
	if s.machines[4].disk = copies[4].Clone(); originalsRestart {
		s.do("kill 0123")
	}
	if s.err != nil {
		t.Fatal(s.err)
	}
	s.unobserved = true
	s.heal(s.machines)
	s.runForked(2 * time.Second)
	if s.reached["found its disk stale"] > 0 || slices.ContainsFunc(s.machines[:4], func(m *machine) bool { return !m.ready() }) {
		return errors.New("the originals have given way to the copy:" + s.describe())
	}
	return nil
}

func TestACopyThatRunsBesideTheOriginalsIsNotBelieved(t *testing.T) {
	t.Parallel()
	if err := bringCopyBack(t, true, false); err != nil {
		t.Error(err)
	}
}

func TestMembersIgnoreACopyThatIsOlderThanAllTerms(t *testing.T) {
	t.Parallel()
	if err := bringCopyBack(t, false, true); err != nil {
		t.Error(err)
	}
}

func TestReplicasThatStartBesideACopyThatIsOlderThanAllTerms(t *testing.T) {
	t.Parallel()
	if err := bringCopyBack(t, true, true); err != nil {
		t.Error(err)
	}
}

// The peers' verdict on the copy stands until they hear the next process, whose own messages are slow.
func TestAVerdictOnACopyDoesNotStopTheNextProcess(t *testing.T) {
	for _, next := range []string{"an empty folder", "the original"} {
		t.Run(next, func(t *testing.T) {
			t.Parallel()
			s := newStory(plainShape(5))
			s.setScene()
			var copies []*disktest.Memory
			for _, m := range s.machines {
				copies = append(copies, m.disk.Clone())
			}
			for range 30 {
				s.requireAnswers(s.machines)
			}
			s.runCopies(copies, s.machines[0].process.node.Status().Base+100, true, false)
			s.do("crash 4")
			m := s.machines[4]
			original := m.disk
			m.disk, s.unobserved = copies[4].Clone(), true
			if m.start(); len(s.runForked(time.Second)) != 1 {
				t.Fatal("the copy has not stopped:", s.describe())
			}
			m.crash()
			if m.disk = original; next == "an empty folder" {
				m.wipe()
			}
			s.do("hold 4 > *")
			m.start()
			exits := s.runForked(time.Second)
			s.do("mend * <> *")
			if exits = append(exits, s.runForked(2*time.Second)...); len(exits) > 0 || !m.ready() {
				t.Fatal(exits, s.describe())
			}
		})
	}
}
