package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// newClumpedModel has replies come back together, up to 10 ms apart, and gateways that never retry.
func newClumpedModel(t *testing.T, load float64) (*model, *group) {
	m := newModel(t)
	random, next := rand.New(rand.NewPCG(1, 3)), time.Duration(0)
	m.pipeline, m.distance = 8192, func(now time.Duration) time.Duration {
		for next < now+2*ms {
			next += tick + time.Duration(random.Int64N(int64(10*ms)))
		}
		return next - now
	}
	return m, m.add(64, &group{rate: steady(load * capacity)})
}

// answersInTime judges three seconds of more load than the cluster can carry. Most
// answers must come within 20 ms, and none may take longer than a bound.
func answersInTime(m *model, g *group, from, bound time.Duration) error {
	to := from + 3*second
	m.run(to)
	answered, late := sum(&g.good, from, to), sum(&g.missed, from, to)-sum(&g.failed, from, to)
	if longest := slices.Max(g.longest[:]); longest > bound || 2*late > answered {
		return fmt.Errorf("the longest wait was %d ms, and %d%% of the answers were late", longest.Milliseconds(), late*100/answered)
	}
	return nil
}

func TestALastingShortfallIsAnOverload(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	// stops takes the cores away for a part of each period, from the second second on.
	stops := func(length, period time.Duration) func(time.Duration) float64 {
		return func(now time.Duration) float64 {
			return during(0, second, 1, during(0, length, 0.0, 1)(now%period))(now)
		}
	}
	for name, c := range map[string]struct {
		load        float64
		speed       func(time.Duration) float64
		from, bound time.Duration
	}{
		"a tenth too much from idle":    {1.1, steady(1), 0, 120 * ms},
		"two fifths too much from idle": {1.4, steady(1), 0, 120 * ms},
		"a twentieth too slow":          {0.8, during(0, second, 1, 0.76), second, 120 * ms},
		"a quarter too slow":            {0.8, during(0, second, 1, 0.6), second, 150 * ms},
		"short stops":                   {0.8, stops(5*ms, 15*ms), second, 150 * ms},
		"long stops":                    {0.9, stops(50*ms, 200*ms), second, 250 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, g := newClumpedModel(t, c.load)
			m.speed = c.speed
			if err := answersInTime(m, g, c.from, c.bound); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAStallWhoseBacklogDrainsRefusesNobody(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for length, load := range map[time.Duration]float64{50 * ms: 0.9, 300 * ms: 0.9, 800 * ms: 0.7} {
		for _, where := range []string{"executors", "disks"} {
			t.Run(fmt.Sprint(length, " ", where), func(t *testing.T) {
				t.Parallel()
				m, g := newClumpedModel(t, load)
				if usual, end := m.distance, second+length; where == "disks" {
					// That is no queue, so the credit grows after it.
					m.distance = func(now time.Duration) time.Duration { return max(usual(now), during(second, end, end-now, 0)(now)) }
				} else {
					m.speed = during(second, end, 0.0, 1)
				}
				if m.run(5 * second); g.refusals > 0 {
					t.Errorf("these were refused: %v", g.failed[:50])
				}
			})
		}
	}
}

// Its first second is just like a slow spell that passes.
func TestAClusterThatCarriesUnderHalfOfItsLoadRefusesSoon(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K23", `was (9|10)\d\d ms`, func() error {
		m, g := newClumpedModel(t, 0.8)
		m.speed = during(0, second, 1, 0.3)
		return answersInTime(m, g, second, 400*ms)
	})
}

func TestAQueueThatNoReplicaMeasuresIsKeptShort(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K22", `was [5-9]\d\d ms`, func() error {
		m, g := newClumpedModel(t, 1.4)
		m.told = func(time.Duration) time.Duration { return 0 }
		return answersInTime(m, g, 0, 400*ms)
	})
}

// Every thread on the way is busy, so most round trips grow with what is in flight. No replica calls that a queue.
func TestAnOverloadDoesNotLengthenItsOwnPath(t *testing.T) {
	q := New(Config{Deadline: second, Bytes: 16 << 20, Turn: 1, StartingCredit: 128})
	var source Source
	// live serves half of what is asked, and returns the last round trip. Once in 20 ms a command meets no busy thread.
	live := func(from, to, distance time.Duration) (trip time.Duration) {
		for now := from; now < to; now += ms {
			q.Submit(now, &source, packOf(40, "a"), submit.Terms{})
			q.Tend(now, Overloaded)
			for range 20 {
				takeOne(q, now)
			}
			q.Fly(q.RequestCredit())
			q.RequestCredit()
			trip = distance + min(time.Duration(q.InFlight())*second/capacity, 30*ms)
			q.Fly(-20)
			q.Served(20)
			if q.Timed(trip, 0); now%(20*ms) == 0 {
				q.Timed(distance, 0)
			}
		}
		return trip
	}
	if trip := live(0, 10*second, 2*ms); trip > 20*ms {
		t.Errorf("a path of 2 ms has grown to %v", trip)
	}
	if live(10*second, 11*second, 25*ms); q.Path() < 25*ms {
		t.Errorf("one that is really 25 ms is taken for %v", q.Path())
	}
}

// The path is 2 ms for two fifths of the time and otherwise 30, whatever is in flight.
func TestAnOverloadEndsWithItsCauseOnAPathThatVaries(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	m.pipeline, m.distance = 8192, func(now time.Duration) time.Duration { return during(0, 40*ms, 2*ms, 30*ms)(now % (100 * ms)) }
	g := m.add(64, &group{rate: during(second, 2*second, 2.0*capacity, 0.8*capacity), giveUp: 100 * ms})
	if m.run(6 * second); g.refusals == 0 || sum(&g.failed, 4*second, 6*second) > 0 {
		t.Errorf("these failed: %v", g.failed[:60])
	}
}
