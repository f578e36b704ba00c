package poll

import (
	"testing"
	"time"
)

func TestAQuietLoopNeverRestsAndABusyOneKeepsThePace(t *testing.T) {
	g := pacer{pace: time.Millisecond}
	now := time.Hour
	for range 100 {
		for range burst {
			if wait := g.charge(now); wait > 0 {
				t.Fatalf("a short burst rests for %v", wait)
			}
		}
		now += burst * g.pace
	}
	start := now
	for range burst + 1000 {
		now += max(0, g.charge(now))
	}
	if took := now - start; took != 1000*g.pace {
		t.Fatalf("1000 rounds beyond the burst took %v", took)
	}
}
