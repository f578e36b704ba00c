//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// Each concession is for good, so small ones must not add up. A minority of the clocks may be set
// at any time but in a reboot, while bare majorities take turns over links that jitter.
func TestTimeKeepsUpWithRightClocks(t *testing.T) {
	wantTrialToPass(t, func(w *world) {
		s := plainShape(pick(w.rand, 3, 5, 5))
		s.strictStart, s.barrierEvery, s.jitter = false, time.Second, pick(w.rand, 0, 6*ms, 15*ms)
		trial := &lagTrial{world: newWorld(s, w.rand, w.trace)}
		if trial.keepUp(); trial.err != nil {
			w.failf("%w", trial.err)
		}
	}, 2)
}

func (t *lagTrial) keepUp() {
	t.leap, t.clockError = time.Hour, time.Hour
	t.healAll()
	t.runFor(1500 * ms)
	wrong := t.machines[:t.rand.IntN(t.replicas/2+1)]
	for round := 0; round < 8 && t.err == nil; round++ {
		for _, m := range wrong {
			t.setClock(m)
		}
		t.runFor(t.upTo(500 * ms))
		t.stopSome(len(wrong))
		t.runFor(t.upTo(3 * time.Second))
		t.keepUpWith(t.leaveOnly(t.replicas/2 + 1))
		if t.chance(0.5) {
			t.keepUpWith(t.machines)
		}
	}
}

// stopSome reboots no machine before firstRight.
func (t *lagTrial) stopSome(firstRight int) {
	for _, m := range t.machines {
		switch {
		case m.process == nil || t.chance(0.4):
		case t.chance(0.3):
			m.process.paused = true
		case m.id >= firstRight && t.chance(0.5):
			t.tracef("reboot %d", m.id)
			m.crash()
		default:
			m.kill()
		}
	}
}

func (t *lagTrial) keepUpWith(machines []*machine) {
	t.heal(machines)
	t.requireAnswers(machines)
	t.runFor(t.upTo(3 * time.Second))
	for _, m := range machines {
		if t.err == nil && m.process.node.KeepsTime() {
			if lead := time.Duration(m.process.node.Stamp() - t.trueTime()); lead.Abs() > 2*mostGain {
				t.failf("replica %d's time leads by %v", m.id, lead)
			}
		}
	}
}

// A time service slows both clocks of a machine. The other two cannot tell that from their own racing.
func TestAClockThatRunsSlowInABareMajority(t *testing.T) {
	var lag time.Duration
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[3].kill()
		t.machines[4].kill()
		for range 5000 {
			t.runFor(ms)
			t.machines[0].gained -= 80 * us
		}
		t.serve(t.machines)
		lag = -t.mostLead
	})
	knownbug.Expect(t, "A9", `lags by [\d.]+ms`, func() error {
		if lag > mostGain {
			return fmt.Errorf("time lags by %v", lag)
		}
		return nil
	})
}
