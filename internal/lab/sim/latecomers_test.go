//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// withALatecomer gives acts five replicas, of which the last has been founded and has never run.
func withALatecomer(t *testing.T, acts func(*lagTrial)) {
	s := plainShape(5)
	s.strictStart, s.barrierEvery = false, time.Second
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	w.leap, w.clockError = 3*time.Hour, 3*time.Hour
	trial := &lagTrial{world: w}
	for _, err := range w.run(1, func() { trial.serve(w.machines[:4]); w.runFor(2 * time.Second); acts(trial) }).Failures {
		t.Error(err)
	}
}

// bootFastBeforeTheAnchor reboots all but machine 3, whose replica starts a little later than those that boot first.
func (t *lagTrial) bootFastBeforeTheAnchor(first ...int) {
	t.machines[3].kill()
	for _, id := range []int{0, 1, 2, 4} {
		t.machines[id].crash()
	}
	t.runFor(time.Minute)
	for _, id := range first {
		t.machines[id].skew = time.Hour
		t.machines[id].start()
	}
	t.runFor(1500 * ms)
	t.serve(t.machines)
	t.wantLead(0)
}

func TestAFounderThatNeverRanWaitsWithRebootedClocks(t *testing.T) {
	withALatecomer(t, func(t *lagTrial) { t.bootFastBeforeTheAnchor(0, 1, 4) })
}

// It has no calendar, but would take the time from the three, and pass for an anchor once it had caught up.
func TestANewDiskWaitsWithRebootedClocks(t *testing.T) {
	withALatecomer(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[4].wipe()
		t.bootFastBeforeTheAnchor(0, 1, 2, 4)
	})
}

// The founder and two others hear of an empty folder that cannot hear them, so their wait is prolonged.
// The founder is slow to catch up, and has no floor meanwhile.
func TestAJumpIsNotFollowedWhileAFounderWaits(t *testing.T) {
	withALatecomer(t, func(t *lagTrial) {
		t.strictStart = true
		t.stopAll((*machine).crash)
		t.machines[3].wipe()
		for from := range t.machines {
			t.links[from][3].cut = true
		}
		t.machines[4].executorStalledUntil = t.now + 10*time.Second
		for _, id := range []int{0, 1, 3, 4} {
			t.machines[id].start()
		}
		t.runFor(6 * time.Second)
		for _, m := range t.machines {
			m.skew = time.Hour
		}
		t.runFor(10 * time.Second)
		t.serve(t.machines)
		t.wantLead(0)
	})
}
