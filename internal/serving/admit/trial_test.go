package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// suddenLoad leaps after two seconds from a part of the capacity to four fifths of it, and nobody retries. The
// host is busy from then on: input is read in bunches, and round trips are long however little is sent.
func suddenLoad(t *testing.T, quiet float64, trip time.Duration) (*model, *group) {
	m, bunch := newModel(t), during(0, 5*ms, 4*0.8*capacity, 0)
	m.distance = func(now time.Duration) time.Duration {
		return during(0, 2*second, 3*ms, during(0, 2200*ms, 45*ms, trip)(now))(now)
	}
	g := m.add(200, &group{rate: func(now time.Duration) float64 {
		return during(0, 2*second, quiet*capacity, bunch(now%(20*ms)))(now)
	}})
	return m, g
}

func TestASuddenLoadBelowCapacityIsNotRefused(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, quiet := range []float64{0, 0.005, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5} {
		for _, trip := range []time.Duration{3 * ms, 10 * ms, 25 * ms, 45 * ms} {
			t.Run(fmt.Sprint(quiet, " ", trip), func(t *testing.T) {
				t.Parallel()
				m, g := suddenLoad(t, quiet, trip)
				if m.run(6 * second); g.refusals > 0 {
					t.Errorf("these were refused: %v", g.failed[20:60])
				}
			})
		}
	}
}

// The same busy host, but the load is beyond the capacity, and its callers retry.
func TestAReprieveOnlyPutsOffTheVerdictOnAStorm(t *testing.T) {
	t.Parallel()
	for _, quiet := range []float64{0.005, 0.05, 0.15, 0.4} {
		m := newModel(t)
		m.distance = during(2*second, 4*second, 45*ms, 3*ms)
		g := m.add(200, &group{rate: func(now time.Duration) float64 {
			return during(0, 2*second, quiet, during(0, 4*second, 3, 0.7)(now))(now) * capacity
		}, giveUp: 250 * ms})
		if m.run(2900 * ms); g.refusals == 0 {
			t.Errorf("from %v of the capacity, nothing has been refused after 0.9 s", quiet)
		}
		wantRecovery(t, m, g, 4*second)
	}
}

// A script can hold its credit for long, and one large command can cost more than the cut limit.
func TestATrialEndsThoughMoreThanItsLimitStaysInFlight(t *testing.T) {
	c := credit{inFlight: 1000, usual: 1000, rate: capacity}
	w := &interval{ended: intervalLength, answered: 400, trips: 50 * ms, timed: 1, limited: true}
	if c.try(w); c.trial.limit == 0 {
		t.Fatal("no trial began")
	}
	for range 4 {
		w.began, w.ended = w.ended, w.ended+intervalLength
		c.followTrial(w)
	}
	if !c.trial.foundFull(w) {
		t.Errorf("%+v", c.trial)
	}
}
