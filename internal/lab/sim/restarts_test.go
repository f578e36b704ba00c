//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// offerUntil is offer, for as long as a condition takes to come true.
func (c *busyCluster) offerUntil(t *testing.T, what string, condition func() bool) {
	for limit := c.now + 10*time.Second; !condition(); c.offer(ms) {
		if c.now > limit || c.err != nil {
			t.Fatal("it waited in vain for ", what)
		}
	}
}

// stop takes the steps of a replica that is stopped in good order.
func (c *busyCluster) stop(t *testing.T, m *machine) {
	p, save, saved := m.process, new(replica.LastSave), false
	p.do(p.node.Drain)
	c.offerUntil(t, "the drain", p.node.Drained)
	c.offerUntil(t, "the last save", func() bool {
		p.do(func() { saved = save.Advance(p.node) })
		return saved
	})
	c.killAndClose([]*machine{m})
}

// restart gives the replicas commands again as an edge would, once they have answered a spare one promptly.
func (c *busyCluster) restart(t *testing.T, machines []*machine) {
	for _, m := range machines {
		m.start()
		delete(c.sources, m)
	}
	for _, m := range machines {
		c.offerUntil(t, "a start", m.ready)
		c.offerUntil(t, "a prompt answer", func() bool {
			spare := len(c.calls)
			c.send(m)
			c.offer(10 * ms)
			c.calls[spare].isSpare = true
			return c.calls[spare].answeredAt != 0
		})
		c.sound = append(c.sound, m)
	}
}

// A thousandth of ten seconds may be late.
func TestRestartsAtSeventyPercentMakeLittleLate(t *testing.T) {
	longtest.Mark(t)
	for name, restarts := range map[string]func(t *testing.T, c *busyCluster){
		"all in turn": func(t *testing.T, c *busyCluster) {
			for range c.machines {
				out := c.takeOut(0, 1)
				c.offer(ms)
				c.stop(t, out[0])
				c.offer(time.Second)
				c.restart(t, out)
			}
		},
		"two that were killed": func(t *testing.T, c *busyCluster) {
			out := c.takeOut(0, 2)
			c.offer(10 * ms)
			c.killAndClose(out)
			c.offer(2 * time.Second)
			c.restart(t, out)
		},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				c := newBusyCluster(t, seed)
				restarts(t, c)
				c.offer(time.Second)
				late, longest := c.lateTraffic()
				if t.Logf("%v of traffic was late, and the longest wait was %v", late, longest); late > 10*ms {
					t.Fail()
				}
			})
		}
	}
}
