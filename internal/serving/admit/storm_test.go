package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// wantCalm fails unless all but a thousandth of the requests were answered.
func wantCalm(t *testing.T, g *group, from, to time.Duration) {
	t.Helper()
	if asked, failed := sum(&g.asked, from, to), sum(&g.failed, from, to); failed > asked/1000 {
		t.Errorf("from %v to %v, %d of %d failed: %v", from, to, failed, asked, g.failed[:tenth(to)])
	}
}

func TestAStormKeepsGoodputAndEndsWithItsCause(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, conns := range []int{4, 32, 500} {
		for _, giveUp := range []time.Duration{20 * ms, 250 * ms} {
			for _, kind := range []string{"silent", "declaring", "reconnecting", "from the start"} {
				t.Run(fmt.Sprint(conns, " ", giveUp, " ", kind), func(t *testing.T) {
					t.Parallel()
					from, to := second, 3*second
					if kind == "from the start" {
						from = 0
					}
					m := newModel(t)
					g := m.add(conns, &group{
						rate: during(from, to, 3.0*capacity, 0.7*capacity), giveUp: giveUp,
						declare: kind == "declaring", reconnect: kind == "reconnecting",
					})
					m.run(5 * second)
					for at := second; at < to; at += second {
						if err := keptGoodput(g, at, during(from, from+second, 80, 85)(at)); err != nil {
							t.Error(err)
						}
					}
					if missed := sum(&g.missed, to+second/2, 5*second); missed > 0 || m.standing.overloaded {
						t.Errorf("%d missed from half a second after the burst: %v", missed, g.missed[:50])
					}
				})
			}
		}
	}
}

// keptGoodput judges one second.
func keptGoodput(g *group, from time.Duration, percent int) error {
	if good := sum(&g.good, from, from+second); good < capacity*percent/100 {
		return fmt.Errorf("%d%% of the capacity was answered in time in the second from %v: %v", good*100/capacity, from, g.good[:50])
	}
	return nil
}

// wantRecovery fails unless every request was answered in time from two seconds after a storm's end.
func wantRecovery(t *testing.T, m *model, g *group, end time.Duration) {
	t.Helper()
	m.run(end + 3*second)
	if missed := sum(&g.missed, end+2*second, m.now); missed > 0 || m.standing.overloaded {
		t.Errorf("%d missed from two seconds after the storm: %v", missed, g.missed[:tenth(m.now)])
	}
}

// The front end cannot pass on all that arrives, so the backlog is in the sockets. If it is
// slower than the cluster, nothing ever waits in the queue.
func TestAStormEndsThoughItIsTooMuchToRead(t *testing.T) {
	t.Parallel()
	for _, readRate := range []float64{capacity * 0.8, capacity * 2} {
		for _, giveUp := range []time.Duration{20 * ms, 250 * ms} {
			t.Run(fmt.Sprint(readRate, " ", giveUp), func(t *testing.T) {
				t.Parallel()
				m := newModel(t)
				m.readRate, m.pipeline = readRate, 8192
				most := min(capacity, readRate)
				g := m.add(32, &group{rate: during(second, 3*second, 3*most, most/2), giveUp: giveUp})
				wantRecovery(t, m, g, 3*second)
			})
		}
	}
}

// Each connection is owed some 800 replies by the end of the stall.
func TestAGatewayThatIsKeptWaitingDoesNotBecomeADeepPipeline(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	m.speed, m.pipeline = during(second, 1900*ms, 0.0, 1), 8192
	g := m.add(32, &group{rate: steady(capacity / 2), giveUp: 20 * ms})
	wantRecovery(t, m, g, 1900*ms)
}

// With its retries each connection sends as fast as a loader may, and its socket is full when the stall ends.
func TestAStormAfterALongStallEnds(t *testing.T) {
	t.Parallel()
	for _, conns := range []int{1, 4, 30} {
		for giveUp, pipeline := range map[time.Duration]int{20 * ms: 1024, 250 * ms: 8192} {
			t.Run(fmt.Sprint(conns, " ", giveUp), func(t *testing.T) {
				t.Parallel()
				m := newModel(t)
				m.speed, m.pipeline = during(second, 3*second, 0.0, 1), pipeline
				wantRecovery(t, m, m.add(conns, &group{rate: steady(0.8 * capacity), giveUp: giveUp}), 3*second)
			})
		}
	}
}

// Each try is a batch on a new connection, and the old one is closed without a reset.
func TestAStormOfBatchesIsNoticed(t *testing.T) {
	q := New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 16 << 20, Turn: 1, StartingCredit: 128})
	for now := time.Duration(0); now < 400*ms && !q.Overloaded(); now += 10 * ms {
		for range 60 {
			q.Submit(now, new(Source), packOf(10, "a"), submit.Terms{})
		}
		serve(q, now, 200)
	}
	if !q.Overloaded() {
		t.Error("three times the rate was no overload")
	}
}

// serve answers so many commands, after a round trip that grows to 10 ms.
func serve(q *Queue, now time.Duration, commands int) {
	q.Tend(now, Overloaded)
	for range commands {
		c, ok := takeOne(q, now)
		if !ok {
			return
		}
		q.Served(1)
		q.Timed(min(now+ms, 10*ms), min(now, 9*ms))
		q.Reply(c.Source, c.Tag, nil)
	}
}

// On a busy machine, a service's threads come to its limiter one after another, and the cluster is slow.
func TestACrowdThatGathersAtAQuietProcessIsNoStorm(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{ms, 2 * ms} {
		m := newModel(t)
		m.speed = steady(400.0 / capacity)
		g := m.add(1, &group{depth: 1})
		for m.run(second); len(g.conns) < 100; m.run(m.now + gap) {
			g.conns = append(g.conns, &conn{})
		}
		if m.run(2 * second); g.refusals > 0 {
			t.Errorf("with a new caller every %v, %d commands were refused", gap, g.refusals)
		}
	}
}

// The same storm on four connections that name no deadline, each of which is owed as much as a deep pipeline.
func TestAStormOfDeepPipelinesHurtsOnlyItself(t *testing.T) {
	t.Parallel()
	for _, giveUp := range []time.Duration{20 * ms, 250 * ms} {
		for _, reconnect := range []bool{false, true} {
			m := newModel(t)
			m.add(4, &group{rate: during(second, 3*second, 3.0*capacity, 0.7*capacity), giveUp: giveUp, reconnect: reconnect})
			other := m.add(8, &group{user: "other", rate: steady(capacity / 10)})
			m.run(5 * second)
			if missed := sum(&other.missed, 1200*ms, 5*second); other.refusals > 0 || missed > 0 {
				t.Errorf("giving up after %v, reconnecting %t: %d of another user's were refused, and %d missed: %v",
					giveUp, reconnect, other.refusals, missed, other.missed[:50])
			}
		}
	}
}

func TestRetriesAfterAStallDoNotKeepTheQueueFull(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{0.2, 0.36, 0.5, 0.8} {
		m := newModel(t)
		m.speed = during(second, 1400*ms, 0.0, 1)
		g := m.add(64, &group{rate: steady(load * capacity), giveUp: 20 * ms})
		m.run(6 * second)
		if sum(&g.missed, 4*second, 6*second) > 0 {
			t.Errorf("at a load of %v: %v", load, g.missed[:60])
		}
	}
}

func TestAFloodingUserIsRefusedFirst(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]*group{
		"a storm":  {user: "flood", rate: during(second, 4*second, 3.0*capacity, capacity/4), giveUp: 250 * ms},
		"a loader": {user: "flood", depth: 4096, patient: true},
	} {
		m := newModel(t)
		m.add(64, flood)
		other := m.add(8, &group{user: "other", rate: steady(capacity / 10)})
		m.run(5 * second)
		if missed := sum(&other.missed, 1200*ms, 5*second); other.refusals > 0 || missed > 0 {
			t.Errorf("beside %s, %d were refused, and %d missed: %v", name, other.refusals, missed, other.missed[:50])
		}
	}
}

func TestBelowCapacityNothingIsRefused(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*model, *group){
		"a slow network":       func(m *model, _ *group) { m.distance = during(0, 0, 0, 80*ms) },
		"a network that slows": func(m *model, _ *group) { m.distance = during(second, time.Hour, 80*ms, 2*ms) },
		"a stall":              func(m *model, _ *group) { m.speed = during(second, 1300*ms, 0.0, 1) },
		"a slow spell":         func(m *model, _ *group) { m.speed = during(second, 1600*ms, 0.3, 1) },
		"a long slow spell":    func(m *model, _ *group) { m.speed = during(second, 2100*ms, 0.3, 1) },
		"a swell":              func(_ *model, g *group) { g.rate = during(second, 1200*ms, 1.5*capacity, capacity/2) },
		"a clump":              func(_ *model, g *group) { g.rate = during(second, 1040*ms, 4.0*capacity, capacity/2) },
		"a step":               func(_ *model, g *group) { g.rate = during(0, second, 100, 0.8*capacity) },
		"a step with deadlines": func(_ *model, g *group) {
			g.rate, g.giveUp, g.declare = during(0, second, 100, 0.8*capacity), 20*ms, true
		},
		"a step on a slow network": func(m *model, g *group) {
			m.distance, g.rate = during(0, 0, 0, 40*ms), during(0, second, 0.2*capacity, 0.8*capacity)
		},
		"busy cores": func(m *model, g *group) {
			var speed float64
			g.rate = steady(0.5 * capacity)
			m.speed = func(now time.Duration) float64 {
				if now%(50*ms) == 0 {
					speed = float64(min(m.random.IntN(3), 1))
				}
				return speed
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t)
			g := m.add(64, &group{rate: steady(0.79 * capacity)})
			disturb(m, g)
			m.run(6 * second)
			wantCalm(t, g, 0, 6*second)
		})
	}
}

// On a busy host round trips are long and erratic however little is sent. A tight
// limit must not take that for a queue, and strangle the rate.
func TestErraticRoundTripsDoNotStrangleTheCredit(t *testing.T) {
	t.Parallel()
	erratic := func(now time.Duration) time.Duration {
		return []time.Duration{3, 30, 12, 4, 25, 45, 5, 20, 3}[now/(25*ms)%9] * ms
	}
	for name, g := range map[string]*group{
		"a cold start and a stall":  {rate: steady(0.6 * capacity)},
		"a loader":                  {depth: 1024, patient: true},
		"a storm":                   {rate: during(0, second, 0.6*capacity, 3*capacity), giveUp: 250 * ms},
		"a storm from a cold start": {rate: steady(3 * capacity), giveUp: 250 * ms},
	} {
		m := newModel(t)
		m.distance, m.speed = erratic, during(second, 1400*ms, 0.0, 1)
		conns := 64
		if g.giveUp > 0 {
			conns = 500 // on fewer, the stall would make its pipelines deep
		}
		m.add(conns, g)
		m.run(5 * second)
		if g.giveUp == 0 {
			wantCalm(t, g, 0, 5*second)
		}
		if good := sum(&g.good, 2*second, 5*second); good < 3*capacity*58/100 {
			t.Errorf("%s: %d were answered in three seconds: %v", name, good, g.good[:50])
		}
	}
}

func TestPatientCallersAreSlowedAndNeverRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ conns, depth, pipeline, bytes int }{
		{16, 1024, 1024, 16 << 20},
		{16, 10_000, 4096, 16 << 20}, // three seconds of work, and more in the sockets
		{16, 10_000, 256, 256 << 10},
		{32, 256, 1024, 16 << 20},
		{1000, 1, 1024, 16 << 20},
	} {
		m := newModel(t)
		m.pipeline, m.config.Bytes = c.pipeline, c.bytes
		m.speed = during(2*second, 2500*ms, 0.0, 1)
		g := m.add(c.conns, &group{depth: c.depth, patient: true})
		m.run(7 * second)
		if good := sum(&g.good, 3*second, 7*second); g.refusals > 0 || good < 4*capacity*95/100 {
			t.Errorf("%+v: %d were refused, and %d answered in four seconds", c, g.refusals, good)
		}
	}
}

func TestALoaderIsNotRefusedInAStorm(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	loaders := m.add(4, &group{depth: 4096, patient: true})
	gateways := m.add(64, &group{rate: during(second, 3*second, 3.0*capacity, capacity/2), giveUp: 250 * ms})
	m.run(5 * second)
	if loaders.refusals > 0 || gateways.refusals == 0 {
		t.Errorf("%d of the loaders' commands were refused, and %d of the gateways'", loaders.refusals, gateways.refusals)
	}
	wantCalm(t, gateways, 4*second, 5*second)
}

// Such as a loop in a shell. It sends a command at a time, and so just what a gateway does.
func TestALoaderThatASlowProgramFeedsIsNotRefused(t *testing.T) {
	t.Parallel()
	for rate, pipeline := range map[float64]int{1.2 * capacity: 8192, 2 * capacity: 1024, 3 * capacity: 8192} {
		m := newModel(t)
		m.pipeline = pipeline
		loader := m.add(1, &group{rate: during(0, 2*second, rate, 0)})
		m.add(8, &group{rate: steady(capacity / 20)})
		if m.run(7 * second); loader.refusals > 0 || sum(&loader.good, 0, m.now) != sum(&loader.asked, 0, m.now) {
			t.Errorf("at %v a second, %d were refused, and these answered: %v", rate, loader.refusals, loader.good[:70])
		}
	}
}

// It sends just what the loader above does.
func TestAGatewayThatLooksLikeALoaderGetsOutOfAStorm(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K29", ` 0 0 0\]$`, func() error {
		m := newModel(t)
		g := m.add(1, &group{rate: during(0, second, 3.0*capacity, 0.7*capacity), giveUp: 250 * ms})
		if m.run(4 * second); sum(&g.missed, 3*second, 4*second) > 0 {
			return fmt.Errorf("it missed %v", g.missed[:40])
		}
		return nil
	})
}

// They have kept a second's requests, as they do while an edge restarts.
func TestGatewaysThatBeginWithABacklogGetOutOfAStorm(t *testing.T) {
	t.Parallel()
	for _, conns := range []int{4, 8, 16} {
		for _, load := range []float64{0.7, 0.8} {
			m := newModel(t)
			wantRecovery(t, m, m.add(conns, &group{rate: during(0, ms, 1000*load*capacity, load*capacity), giveUp: 250 * ms}), 0)
		}
	}
}

func TestOverloadEndsThoughTheRoundTripHasGrown(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	m.distance = during(1200*ms, time.Hour, 40*ms, 2*ms)
	g := m.add(64, &group{rate: during(second, 3*second, 3.0*capacity, 0.7*capacity), giveUp: 250 * ms})
	m.run(6 * second)
	wantCalm(t, g, 4*second, 6*second)
}

// A storm can leave more in the sockets than is read before its verdict lapses.
func TestInputIsJudgedByWhenItArrived(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	g := m.add(64, &group{rate: during(second, 1500*ms, 3.0*capacity, capacity/2), giveUp: 250 * ms})
	source := &g.conns[0].Source
	if m.run(second); source.Overloaded(time.Minute) {
		t.Error("the user was overloaded before the storm")
	}
	if m.run(3 * second); source.Overloaded(400*ms) || !source.Overloaded(1600*ms) {
		t.Errorf("1.5 s after the storm, the user has been calm for %v", time.Duration(source.calmFor.Load().Load()))
	}
}

func TestAGrowingBacklogIsAnOverloadWithinHalfASecond(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	m.add(64, &group{rate: during(0, 3*second, 0.9*capacity, 1.4*capacity)})
	if m.run(3500 * ms); !m.Overloaded() {
		t.Error("two fifths too much were no overload")
	}
}

// Its disks are busy, or it has lost a replica. It could still answer as many, if it were given them.
func TestASlowerClusterIsNotMadeSlowerStill(t *testing.T) {
	t.Parallel()
	for _, load := range []float64{0.3, 0.7} {
		for _, trip := range []time.Duration{40 * ms, 60 * ms, 120 * ms} {
			m := newModel(t)
			m.distance, m.pipeline = during(2*second, 4*second, trip, 5*ms), 8192
			g := m.add(64, &group{rate: steady(load * capacity)})
			m.run(5 * second)
			// What is sent before the first long round trips are back cannot be known to need more credit.
			first, later := slices.Max(g.longest[:tenth(2500*ms)]), slices.Max(g.longest[tenth(2500*ms):])
			if first > 2*trip || later > trip+5*ms || g.refusals > 0 {
				t.Errorf("at a load of %v, round trips of %v gave %d refusals and these waits: %v", load, trip, g.refusals, g.longest[20:45])
			}
		}
	}
}

// The cluster had lost capacity, so the longer round trips were a queue after all.
func TestCreditForASlowerClusterDoesNotBecomeAQueue(t *testing.T) {
	t.Parallel()
	beside := func(heavy *group, conns int, from, to time.Duration) *group {
		m := newModel(t)
		m.speed, m.pipeline = during(from, to, 0.3, 1), 8192
		m.add(conns, heavy)
		light := m.add(8, &group{user: "light", rate: steady(capacity / 20)})
		m.run(10 * second)
		return light
	}
	if light := beside(&group{rate: steady(0.7 * capacity)}, 64, 2*second, 3*second); slices.Max(light.longest[:]) > 400*ms {
		t.Errorf("beside a steady load, another user waited %v", light.longest[20:40])
	}
	if light := beside(&group{depth: 100, patient: true}, 12, 100*ms, 300*ms); sum(&light.missed, 9*second, 10*second) > 0 {
		t.Errorf("beside callers that wait, another user stayed late: %v", light.missed[:100])
	}
}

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
func TestASuddenStormOnABusyHostIsNoticed(t *testing.T) {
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

// What is in flight cannot be overtaken, and a busy host can slow it at any moment.
func besideALoader(t *testing.T, user string) error {
	m := newModel(t)
	m.speed = func(now time.Duration) float64 { return during(0, 50*ms, 0.2, 1)(now % (250 * ms)) }
	lone, loader := m.add(8, &group{user: user, rate: steady(200)}), m.add(4, &group{user: "loader", depth: 1000, patient: true})
	if m.run(4 * second); loader.refusals > 0 {
		t.Errorf("%d of the loader's commands were refused", loader.refusals)
	}
	if late := sum(&lone.missed, second, 3*second); late > 0 {
		return fmt.Errorf("%d of %d requests took over 20 ms", late, sum(&lone.asked, second, 3*second))
	}
	return nil
}

func TestDeepPipelinesMakeNobodyElseLate(t *testing.T) {
	t.Parallel()
	if err := besideALoader(t, "lone"); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "K26", `^\d\d? of \d+ requests`, func() error { return besideALoader(t, "loader") })
}

// The host is busy, so the other user is slow however little the loader sends.
func TestASlowUserCostsLoadersOnlyPartOfTheirRateAndOnlyMeanwhile(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{2 * ms, 10 * ms, 40 * ms} {
		m := newModel(t)
		m.speed = func(now time.Duration) float64 { return during(0, 50*ms, 0.2, 1)(now % (250 * ms)) }
		m.distance = during(0, 0, 0, trip)
		loader := m.add(4, &group{user: "loader", depth: 1000, patient: true})
		m.add(8, &group{user: "lone", rate: during(second, 3*second, 200.0, 0)})
		m.run(6 * second)
		free, held, after := sum(&loader.good, 0, second), sum(&loader.good, 2*second, 3*second), sum(&loader.good, 5*second, 6*second)
		if held < free/3 || after < free*95/100 || loader.refusals > 0 {
			t.Errorf("with round trips of %v it loaded %d a second, then %d, and then %d, with %d refusals", trip, free, held, after, loader.refusals)
		}
	}
}

func TestALoaderThatBeginsInAStallDoesNotCrawlAfterIt(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{0, 0.002, 0.05} {
		m := newModel(t)
		m.speed = during(0, second, speed, 1)
		loader := m.add(1, &group{user: "loader", depth: 1000, patient: true})
		m.add(8, &group{user: "lone", rate: steady(200)})
		if m.run(4 * second); sum(&loader.good, 3*second, 4*second) < capacity/3 {
			t.Errorf("after a second at %v of the cluster's speed, it loaded %v", speed, loader.good[:40])
		}
	}
}

// besideABurst has a second connection of an undeclared loader's user send one deep pipeline.
func besideABurst(t *testing.T, at time.Duration) error {
	m := newModel(t)
	loader := m.add(1, &group{depth: 1000})
	m.add(1, &group{rate: during(at, at+tick, 2000/tick.Seconds(), 0)})
	if m.run(4 * second); loader.refusals > 0 {
		return fmt.Errorf("%d%% of the loader's commands were refused", loader.refusals*100/sum(&loader.asked, 0, m.now))
	}
	return nil
}

func TestAPipeKeepsItsPatienceBesideABurst(t *testing.T) {
	t.Parallel()
	for _, at := range []time.Duration{0, 500 * ms, 1500 * ms} {
		if err := besideABurst(t, at); err != nil {
			t.Errorf("with a burst at %v, %v", at, err)
		}
	}
}

// Three tries for each request are just what the cluster can do, so the backlog neither grows nor drains.
func TestALevelStormOfBoundedRetriesEnds(t *testing.T) {
	t.Parallel()
	for _, giveUp := range []time.Duration{20 * ms, 100 * ms, 250 * ms} {
		for _, load := range []float64{0.29, 0.33} {
			m := newModel(t)
			m.speed, m.pipeline = during(2*second, 2800*ms, 0.0, 1), 8192
			wantRecovery(t, m, m.add(64, &group{rate: steady(load * capacity), giveUp: giveUp}), 2800*ms)
		}
	}
}

// The other user has what was sent on, as its large commands can for a while.
func TestAUserThatSendsLessThanAnEqualPartIsNeverOverloaded(t *testing.T) {
	q := New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 16 << 20, Turn: 1, StartingCredit: 1})
	var light, heavy Source
	for now := time.Duration(0); now < 2*second; now += 10 * ms {
		q.Submit(now, &heavy, packOf(100, "a"), submit.Terms{User: "heavy"})
		q.Submit(now, &light, packOf(20, "a"), submit.Terms{User: "light", Age: 100 * ms})
		if serve(q, now, 120); q.Overloaded() {
			t.Fatalf("overloaded at %v", now)
		}
	}
}

// The host is busy, so they are read late. To refuse them would not make that any sooner.
func TestAFewCommandsThatAreAlwaysLateAreNoStorm(t *testing.T) {
	q := New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 16 << 20, Turn: 1, StartingCredit: 1024})
	var source Source
	for now := time.Duration(0); now < 2*second; now += 10 * ms {
		q.Submit(now, &source, packOf(20, "a"), submit.Terms{Age: 100 * ms})
		if serve(q, now, 20); q.Overloaded() {
			t.Fatalf("overloaded at %v", now)
		}
	}
}
