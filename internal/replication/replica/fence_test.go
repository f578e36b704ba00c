package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Each fresh scan, and so each FLUSHDB, waits for a fence. The replicas begin at different moments, so that their barriers overlap.
func TestFencesAtEveryReplicaDoNotStopTheAgreedClock(t *testing.T) {
	t.Parallel()
	for apart := 1; apart <= 3; apart++ {
		c := newLockstep(t, 5, nil)
		fences, passed := make([]fence, 5), make([]int, 5)
		for step := range 5000 {
			for id, n := range c.nodes {
				if step >= id*apart && fences[id].advance(n) {
					fences[id] = fence{}
					passed[id]++
				}
			}
			c.step()
		}
		n := c.nodes[0]
		if lag := n.Stamp() - n.executor.Summary().Clock; lag > command.Time(100*time.Millisecond) {
			t.Errorf("%d steps apart, the agreed clock is %v behind", apart, time.Duration(lag))
		}
		if slices.Min(passed) < 100 {
			t.Errorf("%d steps apart, some replica starves: they passed %v fences", apart, passed)
		}
	}
}
