package sim

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// tryRollbacks follows a run whose starts were strict with another such cluster, in
// which disks are rolled back unseen and nothing else goes wrong. Among other
// faults, that one seldom finds a command to lose. It reports as this world.
func (w *world) tryRollbacks() {
	s := randomShape(w.rand)
	s.replicas, s.strictStart, s.loss = 5, true, 0
	trial := w.newTrial(s)
	trial.reached, trial.rehearsals = w.reached, newRehearsals(w.rehearsals.rand)
	trial.tracef("a new cluster, whose disks will be rolled back: %+v", trial.shape)
	if trial.rollBackInTurn(); trial.err != nil {
		w.failf("in the cluster whose disks were rolled back, %w", trial.err)
	}
}

func (w *world) rollBackInTurn() {
	s := w.rollBackEach(unseenRollbacks...)
	s.coldStartAroundAHub(pick(w.rand, w.machines...))
	s.endRollbacks()
}

// rollBackEach leaves a whole cluster, whose clients go on.
func (w *world) rollBackEach(ways ...func(*storm, *machine)) *storm {
	s := &storm{world: w, clients: newClients(w), copies: make([]*disktest.Memory, w.replicas)}
	for _, rollBack := range ways {
		w.heal(w.machines)
		w.requireAnswers(w.machines)
		w.reached["faults"]++
		rollBack(s, pick(w.rand, w.machines...))
		w.runUntil(400*ms, func() bool { return s.calm })
		w.runUntil(2*time.Second, func() bool { return !s.calm })
	}
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	return s
}

func (s *storm) endRollbacks() {
	s.over, s.clients.stopped = true, true
	s.healAll()
	s.finish()
}
