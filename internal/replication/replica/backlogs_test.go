package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
)

func TestOnlyAPassingBacklogOfTheMajorityIsExcused(t *testing.T) {
	const ms = time.Millisecond
	var b backlogs
	var now time.Duration
	var overloaded bool
	// after returns the cluster's backlog once all four peers have had theirs for so long.
	after := func(length, own, peers time.Duration) (backlog time.Duration) {
		for end := now + length; now < end; now += ms {
			for peer := 1; peer < 5; peer++ {
				b.hear(now, peer, frames.Backlog{Wait: peers, Counts: true})
			}
			backlog = b.ofCluster(now, own, 5, overloaded)
		}
		return backlog
	}
	for _, c := range []struct {
		what                     string
		length, own, peers, want time.Duration
	}{
		{"a hiccup of the others", 200 * ms, ms, 12 * ms, ms},
		{"a backlog that lasts", time.Second, ms, 40 * ms, 40 * ms},
		{"a short calm", 20 * ms, ms, ms, ms},
		{"a relapse", 30 * ms, ms, 40 * ms, 40 * ms},
		{"a long calm", time.Second, ms, ms, ms},
		{"a hiccup of all", 10 * ms, 30 * ms, 40 * ms, 30 * ms},
		{"a hiccup of its own", 10 * ms, 30 * ms, ms, 25 * ms},
		{"another of the others", 200 * ms, ms, 12 * ms, ms},
	} {
		if got := after(c.length, c.own, c.peers); got != c.want {
			t.Errorf("after %s the backlog is %v; want %v", c.what, got, c.want)
		}
	}
	overloaded = true
	if got := after(ms, ms, 12*ms); got != 12*ms {
		t.Errorf("in an overload the backlog is %v", got)
	}
}
