package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// brimmingStateBytes leaves a crowd room for only a delta or two, so that most transfers need the old state's.
const brimmingStateBytes = 164 << 10

// lossFaults leave replicas with different parts of the history, and little room.
var lossFaults = []func(*storm, *machine){
	(*storm).brownOut, (*storm).brownOut, (*storm).brownOut, (*storm).restart, (*storm).failDisk,
	(*storm).leave, (*storm).isolate, (*storm).stallSnapshots, (*storm).wipe, (*storm).ambush,
}

// RunLosses is Run with a full store that suffers power cuts, so that replicas often
// give up their state. It ends by losing a minority of the disks for good. Unlike a
// rehearsal's (durability.go), those survivors run on with what they have in memory.
func RunLosses(seed uint64, trace io.Writer) Result {
	w := newLossWorld(seed, trace)
	return w.runSeed(seed, w.loseDisks)
}

func newLossWorld(seed uint64, trace io.Writer) *world {
	rng := rand.New(rand.NewPCG(seed, 3))
	s := randomShape(rng).crowd()
	s.replicas, s.strictStart, s.loss = pick(rng, 3, 3, 3, 5), false, 0
	// A quick scrub makes a replica cut while it is alone.
	s.stateBytes, s.scrubPeriod = brimmingStateBytes, pick(rng, 100*ms, 100*ms, time.Hour)
	s.cleanupPace = max(s.cleanupPace, 64<<10) // slower merges are for tryCrowded: they take minutes to simulate
	return newWorld(s, rng, trace)
}

func (w *world) loseDisks() {
	c, s := w.gatherCrowd()
	s.rageWith(lossFaults, 3*time.Second)

	// The faults are over, and the replicas are catching up.
	w.heal(slices.DeleteFunc(slices.Clone(w.machines), func(*machine) bool { return w.chance(0.2) }))
	w.runUntil(w.upTo(time.Second), func() bool { return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.hollow }) })
	w.runFor(w.upTo(2 * heartbeat))
	s.clients.stopped, c.stopped = true, true
	w.destroyAllBut(pick(w.rand, w.soundMajorities()...))
	w.healAll()
	w.finish()
}

// destroyAllBut gives the others empty disks, and requires the survivors to recover without them.
func (w *world) destroyAllBut(survivors []*machine) {
	w.reach("lost a minority of its disks for good")
	for _, m := range w.machines {
		if !slices.Contains(survivors, m) {
			w.tracef("destroy %d", m.id)
			m.wipe()
		}
	}
	w.heal(survivors)
	w.requireRecovery(survivors)
}

// brownOut cuts the power of a minority, and a while later that of the rest, within a
// few message delays, so that some learn what the others do not. One comes back, most
// often the last to fail, and runs alone for a while. Then the power fails again, and
// returns for all. Most have by then lost the history that they kept only for others.
func (s *storm) brownOut(*machine) {
	s.calm = true
	order := s.rand.Perm(s.replicas)
	for i, id := range order {
		if i == s.replicas/2 {
			s.runFor(s.upTo(200 * ms))
		}
		s.runFor(s.upTo(2 * (s.delay + s.jitter + s.diskTime)))
		s.machines[id].crash()
	}
	if slices.Reverse(order); s.chance(0.2) {
		order = s.rand.Perm(s.replicas)
	}
	first := s.machines[order[0]]
	first.start()
	s.runFor(s.upTo(time.Second))
	first.crash()
	for _, id := range order {
		if m := s.machines[id]; m.process == nil && !m.damaged && s.chance(0.8) {
			m.dropOldLog()
		}
		s.machines[id].start()
		s.runFor(s.upTo(pick(s.rand, 5*ms, 100*ms)))
	}
	s.runUntil(time.Second, pick(s.rand, s.machines...).ready)
	s.calm = false
}

// dropOldLog erases a stopped machine's log before its newest cut, as if that had been reused.
func (m *machine) dropOldLog() {
	logStart := int64(storeOn(m).View().LogStart)
	m.dropLogTail(wal.Position(logStart))
	for _, name := range must(m.disk.List()) {
		var start int64
		if _, err := fmt.Sscanf(name, "log-%016x", &start); err == nil && start < logStart {
			f := must(m.disk.Open(name))
			must(f.WriteAt(make([]byte, min(must(f.Size()), logStart-start)), 0))
			must(0, f.Sync())
		}
	}
}

// dropLogTail removes the copy of the log's last page, which would bring back what is erased from
// that page. It first lets the log finish a write that was interrupted, which may need the copy.
func (m *machine) dropLogTail(logStart wal.Position) {
	b := m.bounds()
	log, err := wal.Open(m.disk, wal.Options{FileBytes: b.LogFileBytes, MaxBytes: b.LogBytes})
	if err != nil {
		return
	}
	_, err = log.Replay(logStart, func(wal.Position, []byte) error { return nil })
	if log.Close(); err == nil && m.disk.Remove("log-tail") == nil {
		must(0, m.disk.Sync())
	}
}

// storeOn opens the saved state on a copy of a machine's disk.
func storeOn(m *machine) *checkpoint.Store {
	b := m.bounds()
	return must(checkpoint.Open(m.disk.Clone(), checkpoint.Options{Chunks: b.Machine.SavedChunks(), Bytes: b.StateBytes}))
}

// leave keeps a machine away until its peers' logs have moved on.
func (s *storm) leave(m *machine) {
	m.crash()
	s.after(s.upTo(2*time.Second), func() {
		if !s.over {
			m.start()
		}
	})
}
