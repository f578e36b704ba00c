package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// The round trip grows for a reason that holding back cannot cure.
func TestSlowRoundTripsDoNotSpiralTheTightLimitDown(t *testing.T) {
	t.Parallel()
	const peak = 20_000
	w := newWorld(t, 1, Config{})
	w.cost = second / peak
	w.offer(0, 4*second, 3*peak)
	w.at(second, func() {
		for i := range w.replicas {
			w.replicas[i].slowness = 20 * ms
		}
	})
	w.run(6 * second)
	if got := w.tally(3*second, 4*second, ""); got.offered-got.failed < peak/3 {
		t.Errorf("%+v", got)
	}
}

func TestOverloadIsNoticedWhenRepliesComeInClumps(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	w.cost = second / 10_000
	w.offer(0, 4*second, 15_000)
	for i := range w.replicas {
		w.every(0, 4*second, 100*ms, func() { w.replicas[i].frozenUntil = w.now + 95*ms })
	}
	noticedAt := never
	w.every(0, 4*second, 10*ms, func() {
		if w.queue.Overloaded() {
			noticedAt = min(noticedAt, w.now)
		}
	})
	w.run(7 * second)
	if noticedAt > second {
		t.Errorf("noticed at %v", noticedAt)
	}
}

// The cluster is far away or its machines are busy, and has room for the usual
// load. The tight limit has not, and its own refusals must not keep it in force.
func TestOverloadEndsWithItsCauseWhenRoundTripsAreSlow(t *testing.T) {
	t.Parallel()
	const peak = 8000
	for _, burst := range []time.Duration{500 * ms, 3 * second} {
		w := newWorld(t, 1, Config{})
		w.cost = second / peak
		for i := range w.replicas {
			w.replicas[i].slowness = 30 * ms
		}
		end := second + burst
		w.offer(0, end+4*second, peak*2/3)
		w.offer(second, end, 2*peak)
		w.run(end + 6*second)
		if during, after := w.tally(second, end, ""), w.tally(end+second, never, ""); during.failed == 0 || after.failed > 0 {
			t.Errorf("a burst of %v: during it %+v, from a second after it %+v", burst, during, after)
		}
	}
}

func TestASurgeIsShedBeforeItsBacklogGrowsOld(t *testing.T) {
	t.Parallel()
	const peak = 20_000
	w := newWorld(t, 1, Config{})
	w.cost = second / peak
	w.offer(0, 3*second, peak/2)
	w.offer(1500*ms, 2500*ms, peak*5/2)
	w.run(4 * second)
	onset, rest := w.tally(1500*ms, 1650*ms, ""), w.tally(1650*ms, 2500*ms, "")
	if good := rest.offered - rest.missed; good < peak*85/100*8/10 {
		t.Errorf("the first 150 ms %+v, the rest %+v", onset, rest)
	}
	if onset.longest > 120*ms {
		t.Errorf("an answer took %v", onset.longest)
	}
}

// Half a second's work comes at once, and then just what the cluster can do. Nobody retries.
func TestStandingQueueIsNotOverload(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	w.cost = second / 8000
	w.offer(0, 10*ms, 400_000)
	w.offer(0, 2*second, 8000)
	w.run(4 * second)
	knownbug.Expect(t, "K31", `^3\d{3} of 20000 failed`, func() error {
		if got := w.tally(0, never, ""); got.failed > 0 || got.longest < 400*ms {
			return fmt.Errorf("%d of %d failed, and the longest wait was %v", got.failed, got.offered, got.longest)
		}
		return nil
	})
}

func TestWhatOnlyLooksLikeASurgeIsWaitedOut(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(w *world){
		"a clump": func(w *world) { w.offer(1500*ms, 1540*ms, 100_000) },
		"a stall": func(w *world) {
			for i := range w.replicas {
				w.freeze(i, 1500*ms, 1900*ms)
			}
		},
		"a slow spell": func(w *world) {
			w.at(1500*ms, func() { w.cost = second / 4000 })
			w.at(1750*ms, func() { w.cost = second / 25_000 })
		},
		"a start far from the replicas": func(w *world) {
			w.cost = 0
			for i := range w.replicas {
				w.replicas[i].slowness = 30 * ms
			}
			w.offer(0, 300*ms, 70_000)
		},
	} {
		w := newWorld(t, 1, Config{})
		w.cost = second / 25_000
		w.offer(0, 2*second, 10_000)
		disturb(w)
		w.run(4 * second)
		if got := w.tally(0, never, ""); got.failed > 0 {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestHiccupsDoNotKeepOverloadGoing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	w.cost = second / 20_000
	w.offer(0, 4*second, 14_000)
	w.offer(1500*ms, 2*second, 40_000)
	for i := range w.replicas {
		w.every(0, 4*second, 200*ms, func() { w.replicas[i].frozenUntil = w.now + 10*ms })
	}
	w.run(5 * second)
	if during, after := w.tally(1500*ms, 2*second, ""), w.tally(2600*ms, never, ""); during.failed == 0 || after.failed > 0 {
		t.Errorf("during %+v, after %+v", during, after)
	}
}

// Those of version 0.3 do not say how much of a round trip was a queue.
func TestAStormEndsAtReplicasThatReportNothing(t *testing.T) {
	t.Parallel()
	const peak = 10_000
	for _, slowness := range []time.Duration{0, 140 * ms} {
		w := newWorld(t, 1, Config{})
		w.cost, w.reportsNothing = second/peak, true
		for i := range w.replicas {
			w.replicas[i].slowness = slowness
		}
		w.offer(0, 6*second, peak*3/4)
		w.offer(2*second, 3500*ms, 2*peak)
		w.run(8 * second)
		before, during, after := w.tally(second, 1500*ms, ""), w.tally(2500*ms, 3500*ms, ""), w.tally(5500*ms, never, "")
		if before.failed+after.failed > 0 || during.offered-during.failed < peak*85/100 || during.longest > 400*ms {
			t.Errorf("%v away: before the storm %+v, during it %+v, after it %+v", slowness, before, during, after)
		}
	}
}

// They keep their queues short by refusing, and so report next to none.
func TestReplicasThatRefuseAreSentLess(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for tag := range uint64(100) {
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(tag, get("k")), submit.Terms{})
	}
	s.wait(ms)
	sent := s.take()
	for _, w := range sent {
		s.Receive(s.now, w.replica, submit.Pack(nil).Append(w.tag, admit.Overloaded))
	}
	if limit := s.queue.Limit(); len(sent) == 0 || limit != startingCredit-len(sent) {
		t.Errorf("after %d refusals, %d may be in flight", len(sent), limit)
	}
}
