//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// hiccup slows some executors at a time, as another program on their cores does.
func (f fleet) hiccup(executors int, cost, length time.Duration) {
	order := f.rand.Perm(len(f.machines))[:executors]
	usual := map[int]time.Duration{}
	for _, id := range order {
		usual[id] = f.machines[id].commandCost
		f.machines[id].commandCost = cost
	}
	f.runFor(length)
	for id, cost := range usual {
		f.machines[id].commandCost = cost
	}
}

// The connections rely on order, and so keep to one replica each. Nobody retries.
func TestNobodyIsLateWhileOneExecutorKeepsUp(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 2, gateways{terms: submit.Terms{Ordered: true}})
	f.offer(0, 2200*ms, 0.7)
	f.runFor(500 * ms)
	start := f.now
	for range 3 {
		f.hiccup(4, 200*us, 100*ms)
		f.runFor(400 * ms)
	}
	if sent, refused, good := f.outcome(start, f.now-20*ms, 20*ms); good < sent*98/100 {
		t.Errorf("of %d, %d were refused, and %d answered in time", sent, refused, good)
	}
}
