package faults

import (
	"context"
	"fmt"
	"time"
)

// watchHostClock compares the host's calendar with its monotonic clock, until the function that it
// returns is called. That gives the most by which they parted.
func watchHostClock(ctx context.Context) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan time.Duration)
	go func() {
		var most time.Duration
		for began := time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			now := time.Now()
			most = max(most, (now.Round(0).Sub(began.Round(0)) - now.Sub(began)).Abs())
		}
		result <- most
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}

// blameHostClock adds a likely cause to a round that has failed. It excuses nothing. The replicas follow
// the calendar and the record follows the monotonic clock, so right answers look wrong if those part.
func (t *Tally) blameHostClock(parted time.Duration) {
	if len(t.Broken) > 0 && parted > clockTolerance {
		t.Broken = append(t.Broken, fmt.Sprintf(
			"the host's calendar moved by %v against its monotonic clock, and the checker allows %v: that alone can fail a round", parted, clockTolerance))
	}
}
