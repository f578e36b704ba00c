package workload

import (
	"math"
	"math/bits"
	"time"
)

// Histogram counts waits in buckets at most 3.2% wide. It stores only the range
// in use, which keeps one for every tenth of a second affordable.
type Histogram struct {
	First  int     `json:"first,omitempty"`
	Counts []int64 `json:"counts,omitempty"`
}

// bucketOf gives 32 buckets to each doubling of the microseconds.
func bucketOf(nanos int64) int {
	micros := uint64(max(nanos, 0)) / 1000
	shift := max(bits.Len64(micros)-6, 0)
	return shift*32 + int(micros>>shift)
}

// bucketTopMs is above every wait in the bucket, so percentiles never flatter.
func bucketTopMs(bucket int) float64 {
	shift := max(bucket/32-1, 0)
	return float64(uint64(bucket-shift*32+1)<<shift) / 1000
}

func (h *Histogram) add(nanos int64) { h.addTo(bucketOf(nanos), 1) }

func (h *Histogram) addTo(bucket int, count int64) {
	if uint(bucket-h.First) >= uint(len(h.Counts)) {
		h.cover(bucket)
	}
	h.Counts[bucket-h.First] += count
}

func (h *Histogram) cover(bucket int) {
	if len(h.Counts) == 0 {
		h.First = bucket
	}
	if bucket < h.First {
		h.First, h.Counts = bucket, append(make([]int64, h.First-bucket, h.First-bucket+len(h.Counts)), h.Counts...)
	} else {
		h.Counts = append(h.Counts, make([]int64, bucket+1-h.First-len(h.Counts))...)
	}
}

func (h *Histogram) merge(o *Histogram) {
	for i, count := range o.Counts {
		if count > 0 {
			h.addTo(o.First+i, count)
		}
	}
}

func (h *Histogram) total() (n int64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// quantileMs is 0 for an empty histogram.
func (h *Histogram) quantileMs(q float64) float64 {
	left := max(int64(math.Ceil(q*float64(h.total()))), 1)
	for i, count := range h.Counts {
		if left -= count; left <= 0 {
			return bucketTopMs(h.First + i)
		}
	}
	return 0
}

// Quantile is the wait that the share q did not pass.
func (h *Histogram) Quantile(q float64) time.Duration { return time.Duration(h.quantileMs(q) * 1e6) }

// Within counts the waits that were certainly no longer than limit.
func (h *Histogram) Within(limit time.Duration) (n int64) {
	for _, count := range h.Counts[:min(max(bucketOf(int64(limit))-h.First, 0), len(h.Counts))] {
		n += count
	}
	return n
}

// coarsened moves each count up to the next of every fourth bucket.
func (h *Histogram) coarsened() (out Histogram) {
	for i, count := range h.Counts {
		if count > 0 {
			out.addTo((h.First+i)|3, count)
		}
	}
	return out
}
