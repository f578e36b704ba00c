package session

import (
	"reflect"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const second = time.Second

func TestIdleClientSendsAtOnceAndBusyOneFillsPacks(t *testing.T) {
	t.Parallel()
	idle := newWorld(t, 1, Config{})
	idle.offer(0, second, 500)
	idle.run(2 * second)
	if got := idle.tally(0, second, ""); idle.stats.Packs != 500 || got.longest > 2*ms {
		t.Errorf("idle: %d packs, %+v", idle.stats.Packs, got)
	}

	busy := newWorld(t, 1, Config{})
	busy.offer(0, 100*ms, 300_000)
	busy.run(second)
	if got := busy.tally(0, second, ""); busy.stats.Packs > 410 || got.longest > 3*ms || busy.extraCopies() > 0 {
		t.Errorf("busy: %+v, %+v", busy.stats, got)
	}
	for i, l := range busy.Stats(busy.now).Links {
		if l.Sent < 5500 || l.Sent > 6500 {
			t.Errorf("replica %d got %d of 30,000 commands", i, l.Sent)
		}
	}
}

func TestNobodyNoticesALostReplica(t *testing.T) {
	t.Parallel()
	const from, to = 300 * ms, 900 * ms
	faults := map[string]func(*world){
		"killed":     func(w *world) { w.kill(2, from, to) },
		"frozen":     func(w *world) { w.freeze(2, from, to) },
		"two frozen": func(w *world) { w.freeze(2, from, to); w.freeze(3, from, to) },
		"draining":   func(w *world) { w.refuse(2, from, to, command.CodeLoading) },
		"cut off":    func(w *world) { w.refuse(2, from, to, command.CodeClusterDown) },
		"shedding":   func(w *world) { w.refuse(2, from, to, command.CodeTryAgain) },
		"slow": func(w *world) {
			w.at(from, func() { w.replicas[2].slowness = 50 * ms })
			w.at(to, func() { w.replicas[2].slowness = 0 })
		},
	}
	for name, fault := range faults {
		for _, perSecond := range []int{50, 5000} {
			w := newWorld(t, 1, Config{})
			fault(w)
			w.offer(0, 2200*ms, perSecond)
			var sentBefore uint64
			w.at(2*second, func() { sentBefore = w.links.all[2].sent })
			w.run(3 * second)
			if got := w.tally(0, never, ""); got.missed > 0 || w.extraCopies() > 0.1 {
				t.Errorf("%s, %d/s: %+v, %+v", name, perSecond, got, w.stats)
			}
			if w.links.all[2].sent == sentBefore {
				t.Errorf("%s, %d/s: the replica was never used again", name, perSecond)
			}
		}
	}
}

func TestElectionDelaysOnlyConflictsAndStartsNoStorm(t *testing.T) {
	t.Parallel()
	for _, hotShare := range []float64{0.05, 0.5, 1} {
		w := newWorld(t, 1, Config{})
		w.hotShare = hotShare
		w.freeze(0, 100*ms, second)
		w.at(100*ms, func() { w.electedAt = 350 * ms })
		w.offer(0, 500*ms, 50_000)
		w.run(2 * second)
		others, hot := w.tally(0, never, "key"), w.tally(0, never, "hot")
		if others.missed > 0 || hot.failed > 0 || hot.longest > 300*ms || w.extraCopies() > 0.15 {
			t.Errorf("%v hot: others %+v, hot %+v, %+v", hotShare, others, hot, w.stats)
		}
	}
}

func TestStallOfTheWholeClusterIsWaitedOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	w.cost = 20 * time.Microsecond
	for i := range w.replicas {
		w.freeze(i, 100*ms, 250*ms)
	}
	w.offer(0, second, 20_000)
	w.run(2 * second)
	if all, after := w.tally(0, never, ""), w.tally(500*ms, never, ""); all.failed > 0 || after.missed > 0 || w.extraCopies() > 0.02 {
		t.Errorf("all %+v, afterwards %+v, %+v", all, after, w.stats)
	}
}

func TestHedgeDelayFollowsASlowNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	for i := range w.replicas {
		w.replicas[i].slowness = 40 * ms
	}
	w.offer(0, 3*second, 1000)
	var early Stats
	w.at(second, func() { early = w.stats })
	w.run(4 * second)
	if w.stats.Suspicions != early.Suspicions || w.links.trip.hedgeDelay() > 100*ms {
		t.Errorf("after 1 s %+v, at the end %+v, with a delay of %v", early, w.stats, w.links.trip.hedgeDelay())
	}
}

func TestThreeTimesThePeakKeepsGoodputAndRecovers(t *testing.T) {
	t.Parallel()
	for _, peak := range []int{8000, 12_000} {
		for _, timeout := range []time.Duration{0, 20 * ms} {
			w := newWorld(t, 1, Config{})
			w.cost, w.timeout = second/time.Duration(peak), timeout
			w.offer(0, 5*second, peak/2)
			w.offer(second, 4*second, peak*5/2)
			w.run(6 * second)
			burst, after := w.tally(2*second, 4*second, ""), w.tally(4100*ms, never, "")
			if good := burst.offered - burst.missed; good < 2*peak*8/10 || after.missed > 0 || w.extraCopies() > 0.02 {
				t.Errorf("peak %d, timeout %v: the burst's last two seconds %+v, afterwards %+v, %+v", peak, timeout, burst, after, w.stats)
			}
		}
	}
}

// lossyWorld has everything go wrong at once. Its sessions outlive the horizon.
func lossyWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, Config{Deadline: second, SessionLife: 100 * horizon})
	w.mischief, w.hotShare = []float64{0.01, 0.1, 0.3}[seed%3], 0.2
	var end time.Duration
	for _, start := range []time.Duration{0, horizon + second, 2*horizon + 3*second, 3*horizon + 6*second} {
		end = start + 2*second
		w.offer(start, end, 150)
		w.every(start, end, 100*ms, func() {
			i, until := w.random.IntN(5), w.now+time.Duration(w.random.Int64N(int64(second)))
			switch w.random.IntN(4) {
			case 0:
				w.kill(i, w.now, until)
			case 1:
				w.freeze(i, w.now, until)
			case 2:
				w.refuse(i, w.now, until, refusals[w.random.IntN(len(refusals))])
			case 3:
				w.electedAt = until
			}
		})
	}
	w.run(end + 8*second)
	return w
}

func TestEveryAnswerIsTrueOnALossyCluster(t *testing.T) {
	t.Parallel()
	seen := map[command.Code]int{}
	renewals := 0
	for seed := range uint64(24) {
		w := lossyWorld(t, seed)
		for _, r := range w.requests {
			seen[r.reply.Code()]++
		}
		renewals += int(w.stats.Sessions) - 1
	}
	if seen[0] < 10_000 || seen[command.CodeUnknown] == 0 || seen[command.CodeOOM] == 0 || renewals == 0 {
		t.Errorf("the campaign missed a path: answers by code %v, %d sessions expired", seen, renewals)
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	t.Parallel()
	if a, b := lossyWorld(t, 1), lossyWorld(t, 1); !reflect.DeepEqual(a.requests, b.requests) {
		t.Error("two runs differ")
	}
}

// The limit that overload brought must not keep a slower cluster overloaded for ever.
func TestLimitRecoversWhenTheClusterStaysSlow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	w.at(second, func() {
		for i := range w.replicas {
			w.replicas[i].slowness = 60 * ms
		}
	})
	w.cost = second / 6000
	w.offer(700*ms, 1100*ms, 16_000)
	w.offer(0, 10*second, 4000)
	w.run(11 * second)
	if during, after := w.tally(second, 3*second, ""), w.tally(8*second, never, ""); during.failed == 0 || after.failed > 0 {
		t.Errorf("at first %+v, later %+v", during, after)
	}
}

// Callers that time out and retry can keep a cluster a little over its peak
// for good, unless it sheds enough to answer the rest in time.
func TestSlightOverloadIsNoticedToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, Config{})
	w.cost = second / 12_000
	w.offer(0, 4*second, 14_000)
	w.run(6 * second)
	if got := w.tally(3*second, never, ""); got.offered-got.missed < 10_000 {
		t.Errorf("%+v", got)
	}
}

// OOM is an answer like any other. If it were left out of the rate, the limit
// would be too low for the traffic, and overload would never end.
func TestOverloadEndsInAFullStore(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.cost, w.newShare = 80*time.Microsecond, 0.8
	for i := range w.replicas {
		w.replicas[i].slowness = 8 * ms
	}
	w.offer(0, 7*time.Second, 8_000)
	w.offer(time.Second, 3*time.Second, 12_000)
	w.run(10 * time.Second)
	if during := w.tally(time.Second, 3*time.Second, "key"); during.failed == 0 {
		t.Errorf("the burst was no overload: %+v", during)
	}
	if after := w.tally(5*time.Second, 7*time.Second, "key"); after.missed > 0 {
		t.Errorf("old keys, two seconds after the burst: %+v", after)
	}
}
