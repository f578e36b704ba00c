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

func TestTheStrideFollowsTheRate(t *testing.T) {
	var s Stride
	var now time.Duration
	var commands uint64
	for _, step := range []struct {
		rate uint64
		want time.Duration
	}{{300_000, 0}, {1_000_000, longestStride / 2}, {3_000_000, longestStride}, {0, 0}} {
		now, commands = now+time.Second, commands+step.rate
		if got := s.measure(now, commands); got != step.want {
			t.Errorf("at %d a second the stride is %v, want %v", step.rate, got, step.want)
		}
	}
	if got := s.measure(now+time.Millisecond, commands+10_000); got != 0 {
		t.Errorf("one large pack made the stride %v", got)
	}
}
