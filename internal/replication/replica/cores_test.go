package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
)

func TestTheProbeSeesPausesAndNotTheTimeBetweenChores(t *testing.T) {
	const between, pause = 8 * time.Millisecond, 200 * time.Millisecond
	var probe coreProbe
	var waits latency.Histogram
	now, choresAt := time.Hour, time.Duration(0)
	for turn := range 100 {
		if turn == 50 {
			now += pause
		}
		probe.look(now, choresAt, &waits)
		now += between
		choresAt = now
	}
	if c := waits.Counts; c[0] < 20 || c.Total() != c[0]+1 || c.Over(pause/2) != 1 {
		t.Errorf("one pause among punctual chores gave %v", c)
	}
}
