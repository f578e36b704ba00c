//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// measureLinks returns the bytes that each link carries in a second, at 70% of the capacity.
func (c *busyCluster) measureLinks() (bytesPerSecond [5][5]int) {
	const parts = 4
	c.tap = func(from, to int, frame []byte) { bytesPerSecond[from][to] += parts * len(frame) }
	c.offer(time.Second / parts)
	c.tap = nil
	return bytesPerSecond
}

// narrowLinksTo leaves the links from the sound replicas a part of what they usually carry.
func (c *busyCluster) narrowLinksTo(slow []*machine, usual [5][5]int, percent int) {
	for _, to := range slow {
		for _, from := range c.sound {
			c.links[from.id][to.id].bytesPerSecond = usual[from.id][to.id] * percent / 100
		}
	}
}

// The other three have room to spare, and would serve everybody if those two were dead.
func TestTwoSlowReplicasHoldBackNobody(t *testing.T) {
	longtest.Mark(t)
	for name, absence := range map[string]time.Duration{"their links become narrow": 0, "they return over narrow links": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newBusyCluster(t, 1)
			two := c.takeOut(3, 2)
			usual := c.measureLinks()
			c.freeze(two, absence)
			c.narrowLinksTo(two, usual, 50)
			c.offer(4 * time.Second)
			late, longest := c.lateTraffic()
			if late > 10*ms {
				t.Errorf("%v of traffic was late, and the longest wait was %v", late, longest)
			}
		})
	}
}
