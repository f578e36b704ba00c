package latency

import (
	"testing"
	"time"
)

func of(waits ...time.Duration) (h Histogram) {
	for _, wait := range waits {
		h.Observe(wait)
	}
	return h
}

func TestAWaitAtABoundIsNotOverIt(t *testing.T) {
	const limit = 20 * time.Millisecond
	h := of(-time.Second, limit, limit+1, time.Hour)
	if c := h.Counts; c.Total() != 4 || c[0] != 1 || c.Over(limit) != 2 || c.Passed() != time.Second {
		t.Errorf("got %v", h)
	}
	if h := of(limit, 2*limit); h.Mean() != 30*time.Millisecond || h.Counts.Passed() != limit {
		t.Errorf("got %v", h)
	}
	if none := of(); none.Mean() != 0 || none.Counts.Passed() != 0 {
		t.Errorf("an empty histogram has a mean of %v, and has passed %v", none.Mean(), none.Counts.Passed())
	}
}

func TestSince(t *testing.T) {
	earlier, more := of(time.Millisecond, time.Second), of(time.Millisecond, time.Minute)
	later := earlier
	if later.Add(more); later.Since(earlier) != more {
		t.Errorf("got %v, want %v", later.Since(earlier), more)
	}
	if got := more.Since(earlier); got != more {
		t.Errorf("after counting began again: got %v, want %v", got, more)
	}
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	for i := 0; b.Loop(); i++ {
		h.Observe(time.Duration(i%4096) * time.Microsecond)
	}
}
