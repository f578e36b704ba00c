package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestACalendarIsNotFollowedThroughAJump(t *testing.T) {
	var now, slept time.Duration
	c := Calendar{Slept: func() time.Duration { return 9*h + slept }}
	for _, step := range []struct {
		what                     string
		skew, cluster, slept, in time.Duration
		want                     time.Duration
	}{
		{what: "a slow start", skew: -h, in: s, want: -h},
		{what: "a jump to the cluster's time", in: s},
		{what: "a jump beyond it", skew: h, in: 30 * s, want: 300 * ms},
		{what: "its correction", in: readEvery},
		{what: "a small jump, in the end", skew: 3 * s, in: 303 * s, want: 3 * s},
		{what: "a jump that the cluster has accepted", skew: h, cluster: h, in: s, want: h},
		{what: "a suspension", skew: 3 * h, slept: 2 * h, in: readEvery, want: 3 * h},
		{what: "a jump as long as that suspension", skew: 5 * h, slept: 2 * h, in: 3 * s, want: 3*h + 30*ms},
	} {
		var read command.Time
		for slept = step.slept; step.in >= readEvery; step.in -= readEvery {
			now += readEvery
			read = c.Read(noon+command.Time(now+step.skew), now)
			c.Follow(read, noon+command.Time(now+step.cluster), now)
		}
		if got := time.Duration(read-noon) - now; got != step.want {
			t.Errorf("%s: it is believed to be out by %v, want %v", step.what, got, step.want)
		}
	}
}
