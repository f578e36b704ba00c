package admit

import (
	"testing"
	"time"
)

// trip has a full window answered.
func (c *credit) trip(now *time.Duration, trip, queued time.Duration) {
	c.inFlight, c.current.peak = c.limit(), c.limit()
	c.free()
	*now += trip
	c.tend(*now, 1)
	c.current.answered, c.untimed, c.inFlight = c.current.answered+c.inFlight, c.inFlight, 0
	c.time(trip, queued)
}

// One has had the cluster to itself for a while when three others begin.
func TestProcessesThatCompeteKeepTheQueueShortAndComeToEqualParts(t *testing.T) {
	const rate = 200_000
	for _, path := range []time.Duration{2 * ms, 10 * ms, 140 * ms} {
		var all [4]credit
		var clocks [4]time.Duration
		var queued time.Duration
		for trips := range 2000 {
			active, inFlight := all[:1+3*min(trips/100, 1)], 0
			for i := range active {
				active[i].window = max(active[i].window, leastCredit)
				inFlight += active[i].limit()
			}
			queued = max(time.Duration(inFlight)*second/rate-path, 0)
			for i := range active {
				active[i].trip(&clocks[i], path+queued, queued)
			}
		}
		if aim := aimOn(path); queued < aim/2 || queued > aim*3/2 || all[0].limit() > 2*all[3].limit() {
			t.Errorf("on a path of %v the queue is %v, and the first has %d in flight, to the last one's %d", path, queued, all[0].limit(), all[3].limit())
		}
	}
}

// The disks stand still, so the first replies have taken long and met no queue.
func TestAStallDoesNotLetTheBacklogIntoTheCluster(t *testing.T) {
	const rate, stall = 100_000, 800 * ms
	c := credit{window: 1000, rate: rate}
	for now := time.Duration(0); now <= stall; now += SweepEvery {
		c.tend(now, 1)
	}
	c.rate = rate
	c.time(stall, 0)
	if c.tend(stall+ms, 1); c.limit() > inTrip(rate, calmSlack) {
		t.Errorf("%d may be in flight", c.limit())
	}
}

func TestAProcessWithASmallWindowSoonGetsItsPart(t *testing.T) {
	const rate, path = 100_000, 14 * ms
	all := [4]credit{{window: 155}, {window: 700}, {window: 700}, {window: 700}}
	for clocks := [4]time.Duration{}; clocks[0] < second; {
		inFlight := 0
		for i := range all {
			inFlight += all[i].limit()
		}
		queued := max(time.Duration(inFlight)*second/rate-path, 0)
		for i := range all {
			all[i].trip(&clocks[i], path+queued, queued)
		}
	}
	if all[1].limit() > 2*all[0].limit() {
		t.Errorf("after a second it has %d in flight, and each other one %d", all[0].limit(), all[1].limit())
	}
}
