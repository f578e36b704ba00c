//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
)

// fleetCapacity is what a fleet's third quickest replica can apply in a second.
const fleetCapacity = 10_000

// A fleet is five replicas behind several edges, each with gateways of its own. Two replicas are a tenth quicker than the others.
type fleet struct {
	*world
	gateways []*gateways
}

func newFleet(t *testing.T, edges int, callers gateways) fleet {
	return newFleetOf(t, slowShape(), edges, callers)
}

func newFleetOf(t *testing.T, s shape, edges int, callers gateways) fleet {
	s.replicas, s.commandCost = 5, 90*us
	s.keysBytes, s.stateBytes, s.logBytes, s.checkpointBytes = 64<<20, 256<<20, 64<<20, 4<<20
	d := newFrontEndOf(t, s, 1, false)
	for _, m := range d.machines[2:] {
		m.commandCost = 100 * us
	}
	f := fleet{world: d.world}
	for range edges {
		d.edge, d.pipes = d.newEdge(), new(admit.Pipes)
		d.edge.loss = 0
		f.gateways = append(f.gateways, d.newGateways(16, callers))
	}
	return f
}

// offer takes a load as a share of the capacity.
func (f fleet) offer(from, to time.Duration, load float64) {
	for _, g := range f.gateways {
		g.offer(from, to, load*fleetCapacity/float64(len(f.gateways)))
	}
}

func (f fleet) outcome(from, to, within time.Duration) (sent, refused, good int) {
	for _, g := range f.gateways {
		s, r, ok := g.outcome(from, to, within)
		sent, refused, good = sent+s, refused+r, good+ok
	}
	return sent, refused, good
}

func (f fleet) checkCharges() {
	for _, g := range f.gateways {
		g.checkCharges()
	}
}

func (f fleet) freeze(machines []*machine, length time.Duration) {
	for _, m := range machines {
		m.process.paused = true
	}
	f.runFor(length)
	for _, m := range machines {
		m.process.resume()
	}
}

// A cause of a storm returns when it has ended.
var causes = map[string]func(fleet){
	"all frozen":         func(f fleet) { f.freeze(f.machines, 800*ms) },
	"coordinator frozen": func(f fleet) { f.freeze(f.machines[:1], 800*ms) },
	"a surge": func(f fleet) {
		f.offer(0, 800*ms, 2)
		f.runFor(800 * ms)
	},
}

// At a third of the capacity, three tries for each request keep the backlog level.
func TestStormsOfBoundedRetriesEndWithinTwoSeconds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for name, cause := range causes {
		for _, load := range []float64{0.33, 0.85} {
			for i, giveUp := range []time.Duration{20 * ms, 100 * ms, 250 * ms} {
				t.Run(fmt.Sprint(name, " at ", load, " ", giveUp), func(t *testing.T) {
					t.Parallel()
					callers := gateways{giveUp: giveUp}
					if named := i == 1 && load > 0.5; named {
						callers.terms.Timeout = giveUp
					}
					f := newFleet(t, 2, callers)
					f.offer(0, 4500*ms, load)
					f.runFor(1200 * ms)
					cause(f)
					ended := f.now
					f.runFor(2500*ms + giveUp)
					if sent, refused, good := f.outcome(ended+2*time.Second, ended+2500*ms, giveUp); good < sent*99/100 {
						t.Errorf("from two seconds after the cause, %d of %d tries were answered in time, and %d refused", good, sent, refused)
					}
				})
			}
		}
	}
}

// Near a third of the capacity, the retries neither add to a backlog that is already in the cluster nor let it drain.
func TestAStormEndsThoughItsBacklogHasLeftTheEdges(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, load := range []float64{0.32, 0.34, 0.35} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 2, gateways{giveUp: 20 * ms})
			f.offer(0, 4500*ms, load)
			f.runFor(1200 * ms)
			f.freeze(f.machines, 800*ms)
			ended := f.now
			f.runFor(2100 * ms)
			if sent, refused, good := f.outcome(ended+1500*ms, ended+2*time.Second, 20*ms); good < sent*99/100 {
				t.Errorf("from 1.5 s after the freeze, %d of %d tries were answered in time, and %d refused", good, sent, refused)
			}
		})
	}
}

// Each edge sees the others' queue in its round trips, and must not take it for distance.
func TestSeveralEdgesKeepGoodputUnderThreeTimesTheCapacity(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 4, gateways{giveUp: 25 * ms})
	f.offer(0, time.Second, 0.5)
	f.offer(time.Second, 5*time.Second, 3)
	start := f.now
	f.runFor(5100 * ms)
	f.checkCharges()
	if _, _, good := f.outcome(start+2*time.Second, start+5*time.Second, 25*ms); good < 3*fleetCapacity*85/100 {
		t.Errorf("%d a second were answered in time", good/3)
	}
}

// The gateways are at replica 1, whose own executor has time to spare.
func TestAQuickReplicaKeepsToThePaceOfTheOthers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	f := newFleet(t, 0, gateways{})
	f.machines[1].commandCost = 20 * us
	f.gateways = append(f.gateways, frontEnd{f.world, nil, new(admit.Pipes)}.newGateways(16, gateways{giveUp: 25 * ms}))
	f.offer(0, 500*ms, 0.5)
	f.offer(500*ms, 2*time.Second, 3)
	start := f.now
	f.runFor(2100 * ms)
	if _, _, good := f.outcome(start+time.Second, start+2*time.Second, 25*ms); good < fleetCapacity*85/100 || good > fleetCapacity*11/10 {
		t.Errorf("%d a second were answered in time", good)
	}
}

// The gateways are at replica 1, and the others have time to spare. So they do if the load is reads, which they skip.
func TestAStormAtTheSlowestReplicaEnds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	s := slowShape()
	s.commandCost = 70 * us
	d := newFrontEndOf(t, s, 1, false)
	d.machines[1].commandCost = time.Second / fleetCapacity
	g, start := d.newGateways(16, gateways{giveUp: 25 * ms}), d.now
	g.offer(0, 2800*ms, fleetCapacity*0.6)
	g.offer(500*ms, 1800*ms, fleetCapacity*2.4)
	d.runFor(2900 * ms)
	_, _, during := g.outcome(start+800*ms, start+1800*ms, g.giveUp)
	if sent, _, prompt := g.outcome(start+2400*ms, start+2800*ms, g.giveUp); during < fleetCapacity*8/10 || prompt < sent {
		t.Errorf("%d a second were answered in time; afterwards %d of %d", during, prompt, sent)
	}
}

// No peer's backlog can outvote the proposer's own, which counts the very pack that it is answering.
func TestAStormInABareMajorityKeepsGoodput(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	capacity, d := capacityOf(t, true), newFrontEnd(t, 1, true)
	d.machines[2].kill()
	d.runFor(time.Second)
	g, start := d.newGateways(16, gateways{giveUp: 20 * ms}), d.now
	g.offer(0, 1800*ms, capacity*0.6)
	g.offer(500*ms, 1800*ms, capacity*2.4)
	d.runFor(1900 * ms)
	if _, _, good := g.outcome(start+800*ms, start+1800*ms, g.giveUp); float64(good) < 0.8*capacity {
		t.Errorf("%.0f%% of the capacity was answered in time", float64(good)*100/capacity)
	}
}

func TestOneSlowReplicaSlowsNobody(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, load := range []float64{0.7, 0.9} {
		f := newFleet(t, 0, gateways{})
		f.machines[4].commandCost = 300 * us
		f.gateways = append(f.gateways, frontEnd{f.world, nil, new(admit.Pipes)}.newGateways(16, gateways{}))
		f.offer(0, time.Second, load)
		f.runFor(1100 * ms)
		if sent, _, good := f.outcome(0, f.now, 20*ms); good < sent*95/100 {
			t.Errorf("at a load of %v, %d of %d were answered in time", load, good, sent)
		}
	}
}

// Its batches reach the others just as they become late. The coordinator must not need its word on each.
func TestAReplicaAtAnyDistanceSlowsNobody(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for _, lag := range []time.Duration{timeouts.LateStamp - timeouts.NearlyLate, timeouts.LateStamp} {
		f := newFleet(t, 1, gateways{})
		f.machines[4].kill()
		for id := range f.replicas {
			f.links[id][1].slow, f.links[1][id].slow = lag, lag
		}
		f.runFor(time.Second)
		frontEnd{f.world, nil, new(admit.Pipes)}.newGateways(1, gateways{}).offer(0, time.Second, 100)
		f.offer(0, time.Second, 0.1)
		f.runFor(1200 * ms)
		if sent, _, good := f.outcome(0, f.now, 20*ms); good < sent*98/100 {
			t.Errorf("beside a replica that is %v away, %d of %d were answered in time", lag, good, sent)
		}
	}
}

// A command takes up to four delays of 35 ms, and one more each way for its edge.
func TestADistantClusterIsKeptBusy(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	s := slowShape()
	s.barrierEvery, s.changesBytes = time.Second, 256<<20
	f := newFleetOf(t, s, 2, gateways{})
	for ; f.delay < 35*ms; f.runFor(10 * ms) {
		f.delay += ms
	}
	f.offer(0, 2*time.Second, 0.6)
	f.offer(2*time.Second, 5*time.Second, 1.5)
	start := f.now
	f.runFor(6 * time.Second)
	_, refused, _ := f.outcome(0, start+1500*ms, 0)
	if _, _, good := f.outcome(start+3*time.Second, start+5*time.Second, 20*f.delay); refused > 0 || good < 2*fleetCapacity*8/10 {
		t.Errorf("%d were refused below the capacity, and beyond it %d a second were answered within 20 delays", refused, good/2)
	}
	knownbug.Expect(t, "K21", "within 400 ms", func() error {
		for at := start + 2*time.Second; at < start+5*time.Second; at += 500 * ms {
			if _, _, good := f.outcome(at, at+500*ms, 400*ms); 2*good < fleetCapacity*85/100 {
				return fmt.Errorf("from %v, %d a second were answered within 400 ms", at-start, 2*good)
			}
		}
		return nil
	})
}

// Nobody retries, so the backlog is worked off.
func TestAFreezeAtSeventyPercentGetsNothingRefused(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for frozen, length := range map[int]time.Duration{1: 800 * ms, 5: 300 * ms} {
		t.Run(fmt.Sprint(frozen, " replicas"), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 2, gateways{})
			f.offer(0, 4*time.Second, 0.7)
			f.runFor(1200 * ms)
			f.freeze(f.machines[:frozen], length)
			f.runFor(3 * time.Second)
			if sent, refused, good := f.outcome(0, f.now, 2*time.Second); good < sent {
				t.Errorf("of %d, %d were answered, and %d refused", sent, good, refused)
			}
		})
	}
}
