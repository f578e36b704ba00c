package poll

import (
	"slices"
	"sync/atomic"
	"time"
)

// The links leave the loop only under heavy traffic, since every message then waits for one more thread. They go by
// bytes, and not by time alone: on a crowded host the loop always seems busy, and another thread makes that worse.
const (
	// heavyInflow is in bytes a second. They come back at three quarters of it.
	heavyInflow = 48 << 20
	// With fewer threads than threadsForLinks, no core would be left for them.
	threadsForLinks = 5
)

// inflow is what the links bring. It belongs to the thread that has their set, but for bytes.
type inflow struct {
	bytes     atomic.Int64
	since     time.Duration
	perSecond float64
}

func (f *inflow) count(bytes int) {
	if f != nil {
		f.bytes.Add(int64(bytes))
	}
}

func (f *inflow) rate(at time.Duration) float64 {
	if period := at - f.since; period >= meterPeriod {
		f.since, f.perSecond = at, float64(f.bytes.Swap(0))/period.Seconds()
	}
	return f.perSecond
}

// linksShouldLeave is asked by the loop, which was busy for that share of its time.
func (e *epoll) linksShouldLeave(at time.Duration, share percent) bool {
	return slices.Contains(e.home.sets[1:], e.forLinks) && e.inflow.rate(at) > heavyInflow && share > fullShare
}

func (e *epoll) linksShouldReturn(at time.Duration) bool { return e.inflow.rate(at) < heavyInflow*3/4 }

// isForLinks reports an extra thread that has the links. It never has anything else.
func (t *thread) isForLinks() bool { return !t.isLoop() && t.system.forLinks.owner.Load() == t }
