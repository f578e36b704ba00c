//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// steerers are clients that try to talk admission into refusing somebody else.
// Each begins now, and keeps at it for a time.
var steerers = map[string]func(d frontEnd, capacity float64, lasts time.Duration){
	"commands that have grown old in their own socket": func(d frontEnd, capacity float64, lasts time.Duration) {
		g := d.newGateways(1, gateways{terms: submit.Terms{User: "steerer"}})
		for at := time.Duration(0); at < lasts; at += 2 * ms {
			d.after(at, func() { g.terms.Age = at * 3 / 4; g.load(4) })
		}
	},
	"deadlines that cannot be kept": func(d frontEnd, capacity float64, lasts time.Duration) {
		d.newGateways(8, gateways{terms: submit.Terms{User: "steerer", Timeout: us}}).offer(0, lasts, capacity)
	},
	"a storm": func(d frontEnd, capacity float64, lasts time.Duration) {
		d.newGateways(128, gateways{terms: submit.Terms{User: "steerer"}}).offer(0, lasts, 2*capacity)
	},
	"storms too short to be noticed": func(d frontEnd, capacity float64, lasts time.Duration) {
		g := d.newGateways(128, gateways{terms: submit.Terms{User: "steerer"}})
		for at := time.Duration(0); at < lasts; at += 150 * ms {
			g.offer(at, at+40*ms, 3*capacity)
		}
	},
	"a storm that claims a long timeout": func(d frontEnd, capacity float64, lasts time.Duration) {
		d.newGateways(4, gateways{terms: submit.Terms{User: "steerer", Timeout: time.Minute}}).offer(0, lasts, 1.5*capacity)
	},
}

// clump has every connection send so many commands at once, again and again.
func (g *gateways) clump(commands int, every, lasts time.Duration) {
	for at := time.Duration(0); at < lasts; at += every {
		g.after(at, func() { g.load(commands) })
	}
}

// The polite user sends in clumps, which always wait a little for their turns.
func TestNoClientCanGetAnotherUserRefused(t *testing.T) {
	longtest.Mark(t)
	const lasts = 800 * ms
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, capacity float64) {
		for name, steer := range steerers {
			frontEnds := 1
			if viaEdge {
				frontEnds = 2 // the replicas see both edges as one user
			}
			d := newFrontEnd(t, 1, viaEdge)
			var polite []*gateways
			for own := d; len(polite) < frontEnds; {
				g := own.newGateways(4, gateways{terms: submit.Terms{User: "polite"}})
				g.clump(20, 100*ms, lasts+200*ms)
				if polite = append(polite, g); len(polite) < frontEnds {
					own.edge = d.newEdge()
					own.edge.loss = 0
				}
			}
			steer(d, capacity, lasts)
			d.runFor(lasts + 700*ms)
			for i, g := range polite {
				if sent, refused, good := g.outcome(0, d.now, 500*ms); good < sent {
					t.Errorf("beside %s, through front end %d: of %d, %d were refused and %d answered", name, i, sent, refused, good)
				}
			}
		}
	})
}

// Each clump takes all the credit, which comes back only after longer than the
// polite user may wait in the queue.
func TestAHurriedUserDoesNotWaitForAnothersCredit(t *testing.T) {
	t.Parallel()
	d := newFrontEnd(t, 1, false)
	polite := d.newGateways(2, gateways{terms: submit.Terms{User: "polite", Timeout: 20 * ms}})
	polite.offer(0, 800*ms, 200)
	d.newGateways(8, gateways{terms: submit.Terms{User: "heavy"}}).clump(128, 150*ms, 800*ms)
	d.runFor(1200 * ms)
	if sent, refused, good := polite.outcome(0, d.now, time.Second); good < sent {
		t.Errorf("of %d, %d were refused and %d answered", sent, refused, good)
	}
}

// These callers wait for their answers, and ask again at once if they are refused.
// So once they are being refused, they look just like the storm.
func TestOverloadDoesNotOutliveItsCause(t *testing.T) {
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, capacity float64) {
		d := newFrontEnd(t, 1, viaEdge)
		eager := d.newGateways(100, gateways{loaders: true, insist: true})
		eager.load(3)
		d.newGateways(128, gateways{}).offer(200*ms, 500*ms, 3*capacity)
		end := d.now + 500*ms
		d.runFor(2200 * ms)
		_, during, _ := eager.outcome(0, end, 0)
		if _, after, _ := eager.outcome(end+1100*ms, d.now, 0); during == 0 || after > 0 {
			t.Errorf("%d were refused during the storm, and %d from a second after it", during, after)
		}
	})
}
