package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

// crowd is a Node's intake, with clients that keep their pipelines full.
type crowd struct {
	*Node
	ports    []Port
	pipeline call.Pack
	// These make it something other than a storm.
	edges, stalled bool
}

func newCrowd(ports, depth int) *crowd {
	c := &crowd{Node: &Node{}, ports: make([]Port, ports)}
	c.Totals, c.Log, c.Bounds.QueueBytes = &Totals{}, slog.New(slog.DiscardHandler), 16*mib
	c.now = time.Hour
	for i := range c.ports {
		c.ports[i].Deliver = func(call.Pack) {}
	}
	for range depth {
		c.pipeline = c.pipeline.Append(0, make([]byte, 40))
	}
	return c
}

// run takes a turn every 10 ms, each of which answers a thousand commands.
func (c *crowd) run(d time.Duration, sending bool) {
	for end := c.now + d; c.now < end; c.now += 10 * time.Millisecond {
		for i := range c.ports {
			if p := &c.ports[i]; sending && len(p.arrivals) == 0 {
				c.enqueue(p, c.pipeline, arrival{at: c.now, deadline: c.now + time.Hour, direct: !c.edges})
			}
		}
		if !c.stalled {
			c.proposedAt = c.now
			c.Totals.fast += 1000
		}
		c.watchQueue()
		c.deliverReplies()
	}
}

func TestAStandingQueueIsShedUntilTheStormHasPassed(t *testing.T) {
	c := newCrowd(8, 8192)
	if c.run(stormSpell, true); c.Totals.shed > 0 || c.Allowance() != unlimited {
		t.Fatal("a storm began before the queue had stood for a spell")
	}
	if c.run(stormSpell, true); c.Totals.shed == 0 || c.Allowance() != stormUnlanded {
		t.Fatalf("%d commands were refused, and the allowance is %d", c.Totals.shed, c.Allowance())
	}
	for range 100 { // the front ends keep the queue empty
		c.TurnedAway(1000)
		if c.run(10*time.Millisecond, false); c.Allowance() == unlimited {
			t.Fatal("the storm ended while half of all commands were refused")
		}
	}
	for range 60 {
		c.TurnedAway(10)
		c.run(10*time.Millisecond, false)
	}
	if c.Allowance() != unlimited {
		t.Error("a few refusals keep the storm going")
	}
}

func TestABacklogInTheSocketsIsAStormToo(t *testing.T) {
	for ports, want := range map[int]bool{starvedPorts - 1: false, starvedPorts: true} {
		c, began := newCrowd(ports, 16), false
		for range 100 {
			for i := range c.ports {
				c.Starved(&c.ports[i])
			}
			c.run(10*time.Millisecond, true)
			began = began || c.Allowance() != unlimited
		}
		if began != want {
			t.Errorf("with %d starved ports, a storm began: %t", ports, began)
		}
	}
}

func TestLightClientsDoNotMakeLoadersAStorm(t *testing.T) {
	c := newCrowd(3, 16384)
	light := make([]Port, 8)
	for i := range light {
		light[i].Deliver = func(call.Pack) {}
		c.enqueue(&light[i], call.Pack(nil).Append(0, nil), arrival{direct: true})
	}
	for range 100 {
		for i := range light {
			light[i].arrivals[0].at = c.now // it was served, and has asked again
		}
		if c.run(10*time.Millisecond, true); c.Allowance() != unlimited {
			t.Fatal("a storm began")
		}
	}
}

func TestWhatOnlyLooksLikeAStormIsWaitedOut(t *testing.T) {
	stall, edges := newCrowd(8, 8192), newCrowd(8, 8192)
	stall.stalled, edges.edges = true, true
	for name, c := range map[string]*crowd{
		"a stall": stall, "edges": edges, "three bulk loaders": newCrowd(3, 16384), "short pipelines": newCrowd(64, 256),
	} {
		if c.run(2*time.Second, true); c.Totals.shed > 0 || c.Allowance() != unlimited {
			t.Errorf("%s: %d commands were refused", name, c.Totals.shed)
		}
	}
}
