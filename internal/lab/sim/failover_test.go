//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// busyCluster has five replicas with production's timeouts and paces, whose executors apply 10,000 commands a second.
// Its callers send only to the replicas that stay sound, so it shows what a failure costs before any edge has to act.
type busyCluster struct {
	*world
	// sound begins with the coordinator, until some are taken out.
	sound   []*machine
	sources map[*machine]*propose.Source
	calls   []busyCall
	// answered, if set, is told of each reply.
	answered func(via *machine)
}

type busyCall struct {
	sentAt, answeredAt time.Duration
	// isSpare means that nobody waits for it.
	isSpare bool
}

const busyCost = 100 * us

func newBusyCluster(t *testing.T, seed uint64) *busyCluster {
	s := plainShape(5)
	s.realTimeouts, s.pace, s.barrierEvery = true, timeouts.ExtensionPace, timeouts.BarrierEvery
	s.delay, s.jitter, s.diskTime, s.commandCost = 100*us, 100*us, ms, busyCost
	s.queueBytes, s.deadline = 8<<20, timeouts.DefaultDeadline
	s.keysBytes, s.stateBytes, s.logBytes, s.changesBytes = 4<<20, 8<<20, 32<<20, 8<<20
	c := &busyCluster{world: newWorld(s, rand.New(rand.NewPCG(seed, 0)), nil), sources: map[*machine]*propose.Source{}}
	c.heal(c.machines)
	c.requireAnswers(c.machines)
	for range 2000 { // the gaps between an idle coordinator's heartbeats are forgotten
		c.send(pick(c.rand, c.machines...))
		c.runFor(ms)
	}
	c.runFor(5 * ms)
	c.calls = c.calls[:0]
	first := c.coordinator().id
	c.sound = slices.Concat(c.machines[first:], c.machines[:first])
	t.Cleanup(func() {
		if c.err != nil {
			t.Error(c.err)
		}
	})
	return c
}

// takeOut returns so many replicas from an index on, and sends nothing more to them.
func (c *busyCluster) takeOut(from, count int) []*machine {
	out := slices.Clone(c.sound[from : from+count])
	c.sound = slices.Delete(c.sound, from, from+count)
	return out
}

// send has most commands collide.
func (c *busyCluster) send(via *machine) {
	if c.sources[via] == nil {
		c.sources[via] = &propose.Source{Deliver: func(replies submit.Pack) {
			for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
				if command.Reply(reply).Code() == 0 {
					c.calls[tag].answeredAt = c.now
				}
				if c.answered != nil {
					c.after(0, func() { c.answered(via) })
				}
			}
		}}
	}
	tag := len(c.calls)
	cmd := command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, "k", c.rand.IntN(8)), N: int64(tag + 1)}.Append(nil)
	c.oracle.submitted[identity(cmd)] = true
	c.calls = append(c.calls, busyCall{sentAt: c.now})
	p := via.process
	p.do(func() { p.node.Submit(c.sources[via], submit.Pack(nil).Append(uint64(tag), cmd), submit.Terms{}) })
}

// offer runs the cluster at 70% of its capacity.
func (c *busyCluster) offer(span time.Duration) {
	for end := c.now + span; c.now < end && c.err == nil; c.runFor(busyCost * 10 / 7) {
		c.send(pick(c.rand, c.sound...))
	}
}

// lateTraffic returns how long it took to send the commands that missed the deadline of 20 ms, and the longest wait.
func (c *busyCluster) lateTraffic() (late, longest time.Duration) {
	c.runFor(time.Second)
	for _, call := range c.calls {
		if call.isSpare {
			continue
		}
		wait := call.answeredAt - call.sentAt
		if longest = max(longest, wait); wait < 0 || wait > 20*ms {
			late += busyCost * 10 / 7
		}
	}
	return late, longest
}

// killAndClose is a kill whose connections close.
func (c *busyCluster) killAndClose(victims []*machine) {
	for _, victim := range victims {
		victim.kill()
		for _, m := range c.machines {
			if p := m.process; p != nil {
				c.after(c.delay+c.jitter, func() { p.do(func() { p.node.Lost(victim.id) }) })
			}
		}
	}
}

func (c *busyCluster) freeze(victims []*machine, span time.Duration) {
	for _, m := range victims {
		m.process.paused = true
		c.after(span, m.process.resume)
	}
}

var busyFailures = map[string]struct {
	// The victims are so many, from that index on. The coordinator is the first.
	from, count int
	strike      func(c *busyCluster, victims []*machine)
}{
	"nothing":                     {0, 1, func(*busyCluster, []*machine) {}},
	"coordinator killed":          {0, 1, (*busyCluster).killAndClose},
	"two killed":                  {1, 2, (*busyCluster).killAndClose},
	"coordinator and heir killed": {0, 2, (*busyCluster).killAndClose},
	"coordinator frozen":          {0, 1, func(c *busyCluster, v []*machine) { c.freeze(v, 400*ms) }},
	"two frozen":                  {1, 2, func(c *busyCluster, v []*machine) { c.freeze(v, 400*ms) }},
	"coordinator and heir frozen": {0, 2, func(c *busyCluster, v []*machine) { c.freeze(v, 400*ms) }},
	"coordinator runs a third of the time": {0, 1, func(c *busyCluster, v []*machine) {
		for at := time.Duration(0); at < 900*ms; at += 6 * ms {
			c.after(at, func() { c.freeze(v, 4*ms) })
		}
	}},
	"coordinator stops for 15 ms at a time": {0, 1, func(c *busyCluster, v []*machine) {
		for at := time.Duration(0); at < 900*ms; at += 20 * ms {
			c.after(at, func() { c.freeze(v, 15*ms) })
		}
	}},
	"coordinator reads at a third of the rate": {0, 1, func(c *busyCluster, v []*machine) { c.delayLinksTo(v[0], 3*ms, 2*ms, 300) }},
	"coordinator is 18 ms away":                {0, 1, func(c *busyCluster, v []*machine) { c.delayLinksTo(v[0], 3*ms, ms, 18) }},
	"coordinator's executor stops":             {0, 1, func(c *busyCluster, v []*machine) { v[0].executorStalledUntil = c.now + 900*ms }},
	"coordinator's disk stops":                 {0, 1, func(c *busyCluster, v []*machine) { v[0].diskStalledUntil = c.now + 900*ms }},
}

// delayLinksTo lengthens them by steps, so that nobody is ever silent.
func (c *busyCluster) delayLinksTo(m *machine, every, by time.Duration, steps int) {
	for step := range steps {
		c.after(time.Duration(step)*every, func() {
			for from := range c.replicas {
				c.links[from][m.id].slow += by
			}
		})
	}
}

// overload keeps so many commands unanswered at each sound replica.
func (c *busyCluster) overload(depth int) {
	c.answered = func(via *machine) {
		if slices.Contains(c.sound, via) {
			c.send(via)
		}
	}
	for range depth {
		for _, m := range c.sound {
			c.send(m)
		}
	}
}

// starve leaves the machines' executors a part of their speed, and returns how many commands were answered meanwhile.
func (c *busyCluster) starve(machines []*machine, percent, span time.Duration) (answered int) {
	sent := len(c.calls)
	for _, m := range machines {
		m.commandCost = busyCost * 100 / percent
	}
	c.runFor(span)
	return len(c.calls) - sent
}

func (c *busyCluster) longestSilence(span time.Duration) (longest time.Duration) {
	last := c.now
	c.runFor(span)
	var answers []time.Duration
	for _, call := range c.calls {
		if call.answeredAt > last {
			answers = append(answers, call.answeredAt)
		}
	}
	slices.Sort(answers)
	for _, at := range append(answers, c.now) {
		longest, last = max(longest, at-last), at
	}
	return longest
}

// A majority waits for nobody, so the two slow replicas are far behind when one of them is needed.
func TestAnOverloadLeavesAReplicaToSpare(t *testing.T) {
	longtest.Mark(t)
	for _, percent := range []time.Duration{40, 80} {
		t.Run(fmt.Sprintf("at %d%%", percent), func(t *testing.T) {
			t.Parallel()
			c := newBusyCluster(t, 1)
			slow := c.takeOut(3, 2)
			c.overload(30)
			answered := c.starve(slow, percent, 12*time.Second)
			c.killAndClose(c.takeOut(1, 1))
			silence := c.longestSilence(2 * time.Second)
			knownbug.Expect(t, "K5", `for (\d(\.\d+)?s|\d+(\.\d+)?ms) after`, func() error {
				if silence > 100*ms {
					return fmt.Errorf("%d were answered in the overload, and none for %v after the kill", answered, silence)
				}
				return nil
			})
		})
	}
}

func TestOneSickMachineSlowsNobody(t *testing.T) {
	longtest.Mark(t)
	for _, dead := range []int{0, 1} {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			t.Parallel()
			c := newBusyCluster(t, 1)
			c.killAndClose(c.takeOut(3, dead))
			sick := c.takeOut(3, 1)
			c.overload(30)
			const span = 4 * time.Second
			if answered, capacity := c.starve(sick, 20, span), int(span/busyCost); answered < capacity*9/10 {
				t.Errorf("%d were answered, of a capacity of %d", answered, capacity)
			}
		})
	}
}

// They lag by their round trip, and lose no ground.
func TestTwoDistantReplicasSlowNobody(t *testing.T) {
	longtest.Mark(t)
	c := newBusyCluster(t, 1)
	far := c.takeOut(3, 2)
	for _, m := range far {
		for _, near := range c.sound {
			c.links[near.id][m.id].slow, c.links[m.id][near.id].slow = 75*ms, 75*ms
		}
	}
	c.runFor(3 * time.Second) // the quicker round trips are forgotten
	c.offer(4 * time.Second)
	if late, longest := c.lateTraffic(); late > 0 {
		t.Errorf("%v of traffic was late, and the longest wait was %v", late, longest)
	}
}

// A thousandth of ten seconds may be late.
func TestAFailureAtSeventyPercentMakesLittleLate(t *testing.T) {
	longtest.Mark(t)
	for name, failure := range busyFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				c := newBusyCluster(t, seed)
				victims := c.takeOut(failure.from, failure.count)
				c.offer(100 * ms)
				failure.strike(c, victims)
				c.offer(time.Second)
				late, longest := c.lateTraffic()
				if t.Logf("%v of traffic was late, and the longest wait was %v", late, longest); late > 10*ms {
					t.Fail()
				}
			}
		})
	}
}

// The heir says that it has lost the coordinator, and never hears that the others have too.
func TestAnHeirThatFailsToStandMakesLittleLate(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newBusyCluster(t, 1)
	coordinator := c.takeOut(0, 1)
	slices.SortFunc(c.sound, func(a, b *machine) int { return a.id - b.id })
	heir := c.takeOut(0, 1)[0]
	c.offer(20 * ms)
	for from := range c.replicas {
		c.links[from][heir.id].cut = true
	}
	c.offer(5 * ms)
	c.freeze(coordinator, 400*ms)
	c.offer(200 * ms)
	late, longest := c.lateTraffic()
	if t.Logf("%v of traffic was late, and the longest wait was %v", late, longest); late > 10*ms {
		t.Fail()
	}
}

func TestAStallOfEveryDiskCostsNoElection(t *testing.T) {
	t.Parallel()
	c := newBusyCluster(t, 1)
	before := c.reached["lost patience with a coordinator"]
	for range 20 {
		c.offer(10*ms + c.upTo(ms))
		for _, m := range c.machines {
			m.diskStalledUntil = c.now + 30*ms
		}
		c.runFor(40 * ms)
	}
	if lost := c.reached["lost patience with a coordinator"] - before; lost > 0 {
		t.Errorf("replicas lost their patience %d times", lost)
	}
}
