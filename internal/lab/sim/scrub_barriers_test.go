//go:build !race

package sim

import (
	"testing"
	"time"
)

// While a barrier is pending, even commands that commute need the coordinator.
func TestAScrubWithTimeToSpareAddsNoBarriers(t *testing.T) {
	t.Parallel()
	const period = 2 * time.Second
	var extensions []uint64
	for _, scrubPeriod := range []time.Duration{time.Hour, period} {
		shape := plainShape(5)
		shape.scrubPeriod, shape.barrierEvery = scrubPeriod, 100*ms
		s := newStory(shape)
		s.play(t, func() {
			s.do("repeat 20 via 1 TH.ADD key-# 1", "restart 1", "until ready 1", "restart 2", "until ready 2")
			before := s.machines[0].status().Base
			s.runFor(3 * period)
			after := s.machines[0].status()
			extensions = append(extensions, after.Base-before)
			if scrubPeriod == period && after.ScrubAgeSeconds > 1.1*period.Seconds() {
				s.failf("the scrub last went round %v s ago", after.ScrubAgeSeconds)
			}
		})
	}
	if without, with := extensions[0], extensions[1]; with > without+1 {
		t.Errorf("an idle cluster has passed %d barriers with its scrubs, and %d without", with, without)
	}
}
