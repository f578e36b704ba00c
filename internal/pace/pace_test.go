package pace

import (
	"testing"
	"time"
)

func TestAQuietLoopNeverRestsAndABusyOneKeepsThePace(t *testing.T) {
	g := Governor{Interval: time.Millisecond}
	now := time.Hour
	for range 100 {
		for range burst {
			if wait := g.Charge(now); wait > 0 {
				t.Fatalf("a short burst rests for %v", wait)
			}
		}
		now += burst * g.Interval
	}
	start := now
	for range burst + 1000 {
		now += max(0, g.Charge(now))
	}
	if took := now - start; took != 1000*g.Interval {
		t.Fatalf("1000 turns beyond the burst took %v", took)
	}
}
