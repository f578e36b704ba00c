package pace

import (
	"testing"
	"time"
)

func TestTheTempoFollowsTheLatestWaits(t *testing.T) {
	var (
		tempo       Tempo
		now, waited time.Duration
		answers     uint64
	)
	for _, step := range []struct {
		answers    uint64
		wait, want time.Duration
	}{
		{1000, time.Millisecond, quickestTurn},
		{10, 20 * time.Millisecond, slowestTurn},
		{1000, 2400 * time.Microsecond, 200 * time.Microsecond},
		{0, 0, slowestTurn},
	} {
		now, answers, waited = now+tempoPeriod, answers+step.answers, waited+time.Duration(step.answers)*step.wait
		if got := tempo.Interval(now, answers, waited); got != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}
