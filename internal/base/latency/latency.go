// Package latency counts waits by their length. All histograms share one set of
// bounds, so that they can be added and compared.
package latency

import "time"

// BoundsMicros are the upper bounds of a Histogram's buckets.
var BoundsMicros = [...]int64{250, 500, 1000, 2000, 3000, 5000, 10_000, 20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000}

// Counts has the waits of at most BoundsMicros[i] in bucket i, and the rest in the last.
type Counts [len(BoundsMicros) + 1]uint64

// Histogram is a plain value, with no lock and no pointer. Its owner counts in it, and gives out copies.
type Histogram struct {
	Counts Counts `json:"counts"`
	// SumMicros would overflow within a year as a Duration.
	SumMicros uint64 `json:"sum_micros"`
}

// Observe counts one wait.
func (h *Histogram) Observe(wait time.Duration) { h.ObserveMany(wait, 1) }

// ObserveMany counts several of one length.
func (h *Histogram) ObserveMany(wait time.Duration, count int) {
	wait = max(wait, 0)
	bucket := 0
	for bucket < len(BoundsMicros) && wait > bound(bucket) {
		bucket++
	}
	h.Counts[bucket] += uint64(count)
	h.SumMicros += uint64(count) * uint64(wait.Microseconds())
}

func bound(bucket int) time.Duration { return time.Duration(BoundsMicros[bucket]) * time.Microsecond }

// Add takes in another histogram's waits.
func (h *Histogram) Add(other Histogram) {
	for i, count := range other.Counts {
		h.Counts[i] += count
	}
	h.SumMicros += other.SumMicros
}

// Since returns what has been counted since an earlier copy, or all of it if counting has begun again.
func (h Histogram) Since(earlier Histogram) Histogram {
	grown := Histogram{SumMicros: h.SumMicros - min(earlier.SumMicros, h.SumMicros)}
	for i, count := range h.Counts {
		if count < earlier.Counts[i] {
			return h
		}
		grown.Counts[i] = count - earlier.Counts[i]
	}
	return grown
}

// Mean is zero if nothing has been counted.
func (h Histogram) Mean() time.Duration {
	return time.Duration(h.SumMicros/max(h.Counts.Total(), 1)) * time.Microsecond
}

// Total counts all the waits.
func (c Counts) Total() (total uint64) {
	for _, count := range c {
		total += count
	}
	return total
}

// Over counts the waits that are known to be longer than limit. That is exact if limit is one of the bounds.
func (c Counts) Over(limit time.Duration) (over uint64) {
	for i, count := range c[1:] {
		if bound(i) >= limit {
			over += count
		}
	}
	return over
}

// Passed returns the highest bound that any wait has passed, or zero.
func (c Counts) Passed() (highest time.Duration) {
	for i, count := range c[1:] {
		if count > 0 {
			highest = bound(i)
		}
	}
	return highest
}
