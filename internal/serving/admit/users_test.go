package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// crowd is gateways with a user each.
type crowd []*group

// addCrowd divides a rate among so many users: equally, or by Zipf's law if they are uneven.
func (m *model) addCrowd(users int, uneven bool, rate func(time.Duration) float64, giveUp time.Duration) (all crowd) {
	var whole float64
	for i := range users {
		weight := 1.0
		if uneven {
			weight /= float64(i + 1)
		}
		whole += weight
		own := func(now time.Duration) float64 { return rate(now) * weight / whole }
		all = append(all, m.add(max(1, 64/users), &group{user: fmt.Sprint("gateway", i), rate: own, giveUp: giveUp, due: m.random.Float64()}))
	}
	return all
}

// together sums up their figures.
func (all crowd) together() *group {
	whole := new(group)
	for _, g := range all {
		for i := range g.asked {
			whole.asked[i] += g.asked[i]
			whole.missed[i] += g.missed[i]
			whole.good[i] += g.good[i]
		}
	}
	return whole
}

func TestAStormEndsHoweverManyUsersShareIt(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const from, to = second, 2 * second
	for _, users := range []int{1, 20, 200, 1000} {
		for _, uneven := range []bool{false, true} {
			for load, giveUp := range map[float64]time.Duration{0.4: 250 * ms, 0.6: 20 * ms, 0.85: 250 * ms} {
				for _, cause := range []string{"stall", "surge"} {
					t.Run(fmt.Sprint(users, " ", uneven, " ", load, " ", cause), func(t *testing.T) {
						t.Parallel()
						m, rate := newModel(t), steady(load*capacity)
						m.pipeline = 8192
						if cause == "stall" {
							m.speed = during(from, to, 0.0, 1)
						} else {
							rate = during(from, to, 3*capacity, load*capacity)
						}
						all := m.addCrowd(users, uneven, rate, giveUp)
						m.run(to + 2500*ms)
						if g := all.together(); sum(&g.missed, to+2*second, m.now) > 0 {
							t.Errorf("these missed: %v", g.missed[:tenth(m.now)])
						}
					})
				}
			}
		}
	}
}

// A hundred tiny users must not make it look heavy.
func TestAUserWithinItsFairShareIsNotRefusedBesideStorms(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for storming, load := range map[int]float64{1: 0.35, 2: 0.25, 20: 0.02} {
		m := newModel(t)
		m.pipeline = 8192
		m.addCrowd(storming, false, during(second, 3*second, 3.0*capacity, capacity/4), 250*ms)
		for i := range 100 {
			m.add(1, &group{user: fmt.Sprint("tiny", i), rate: steady(10), due: m.random.Float64()})
		}
		calm := m.add(8, &group{user: "calm", rate: steady(load * capacity)})
		m.run(4 * second)
		if calm.refusals > 0 {
			t.Errorf("beside %d storms, these were refused: %v", storming, calm.failed[:40])
		}
	}
}

// One user's commands are too late as they arrive, so the queue seems to stand. The other's wait for 10 ms at most.
func TestAUserWhoseCommandsAreAllTooLateGetsNobodyElseRefused(t *testing.T) {
	q := New(Config{Deadline: second, Bytes: 16 << 20, Turn: 1, StartingCredit: 128})
	var busy, late Source
	for now := time.Duration(0); now < 2*second; now += 10 * ms {
		serve(q, now, 1000)
		q.Submit(now, &busy, packOf(100, "a"), submit.Terms{User: "busy"})
		q.Submit(now, &late, packOf(50, "a"), submit.Terms{User: "late", Age: 30 * ms, Timeout: 20 * ms})
	}
	if !q.standing.overloaded && q.standing.watchedUntil == 0 || busy.Overloaded(time.Minute) {
		t.Errorf("the queue is %+v, and the busy user has been overloaded: %t", q.standing, busy.Overloaded(time.Minute))
	}
}

// A second's queue of them is shorter than the starting credit.
func TestAStormOfSlowCommandsEnds(t *testing.T) {
	t.Parallel()
	const speed = 0.025
	m := newModel(t)
	m.speed, m.config.StartingCredit = during(2*second, 3*second, 0.0, speed), 1024
	g := m.add(64, &group{rate: steady(0.6 * speed * capacity), giveUp: 250 * ms})
	m.run(10 * second)
	wantCalm(t, g, 7*second, 9*second)
}

// The other user's few requests make the load give way.
func TestALoadMovesBesideItsOwnUsersRequests(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	m.add(100, &group{user: "busy", depth: 1})
	m.add(1, &group{user: "other", rate: steady(10)})
	loader := m.add(1, &group{user: "busy", depth: 1000, patient: true})
	m.run(3 * second)
	if loaded := sum(&loader.good, second, 3*second); loaded < capacity/100 {
		t.Errorf("it loaded %v", loader.good[:30])
	}
}

func TestATenantGetsNoMoreTurnsForHavingMoreUsers(t *testing.T) {
	t.Parallel()
	m := newModel(t)
	m.pipeline = 8192
	for _, g := range m.addCrowd(200, false, during(second, 3*second, 3.0*capacity, capacity/4), 250*ms) {
		g.tenant = "stormy"
	}
	calm := m.add(8, &group{user: "calm", tenant: "calm", rate: steady(0.3 * capacity)})
	m.run(4 * second)
	if calm.refusals > 0 || sum(&calm.missed, 1500*ms, 4*second) > 0 {
		t.Errorf("%d were refused, and these missed: %v", calm.refusals, calm.missed[:40])
	}
}

func TestTenantsTakeTurnsAndThenTheirUsers(t *testing.T) {
	q := New(Config{Deadline: second, Bytes: 1 << 20, Turn: 1, StartingCredit: 128})
	for _, terms := range []submit.Terms{{User: "a", Tenant: "one"}, {User: "b", Tenant: "one"}, {User: "c"}} {
		q.Submit(0, new(Source), packOf(3, terms.User), terms)
	}
	if order := drain(q, 0); order != "acbcacbab" {
		t.Errorf("they left in the order %s", order)
	}
	q.Served(9)
	q.Tend(2*memory, Overloaded)
	q.Tend(4*memory, Overloaded)
	if len(q.known.tenants)+len(q.known.tenantsByName) > 0 {
		t.Errorf("%d idle tenants are known, and %d by name", len(q.known.tenants), len(q.known.tenantsByName))
	}
}

func TestATenantsManyUsersAreNotEachSureOfAPart(t *testing.T) {
	q := New(Config{Deadline: second, Bytes: 1 << 20, Turn: 1, StartingCredit: 128})
	for i := range 200 {
		q.Submit(0, new(Source), packOf(1, "a"), submit.Terms{User: fmt.Sprint(i), Tenant: "many"})
	}
	most := Holding{Cost: 128, Bytes: 1 << 20}
	if q.Favour(most) {
		t.Error("one of 200 users may pass a credit of 128")
	}
	q.Submit(0, new(Source), packOf(1, "b"), submit.Terms{User: "lone"})
	if !q.Favour(most) || drain(q, 0)[0] != 'b' {
		t.Error("the other tenant does not go first")
	}
}
