package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

const (
	// shortBytes parts the buffers of lone requests from those of pipelines, so that thousands of the first hold little.
	shortBytes = 2 << 10
	// allShortBytes of short buffers are kept, and as many of arrivals.
	allShortBytes = 1 << 20
)

// spares holds buffers between uses. An idle source keeps none: there may be
// thousands, and the buffer that was used last is the one that is in the cache.
type spares struct {
	short, long stack[byte]
	arrivals    stack[arrival]
	givenBackAt time.Duration
}

func (s *spares) giveBack(now time.Duration) {
	if now-s.givenBackAt >= timeouts.GiveBack {
		*s = spares{givenBackAt: now}
	}
}

// keep takes a buffer that a source has finished with.
func (s *spares) keep(p submit.Pack, maxBytes int) {
	if cap(p) <= shortBytes {
		s.short.push(p, min(maxBytes, allShortBytes))
	} else {
		s.long.push(p, maxBytes)
	}
}

// grow moves a pack to a spare buffer, if it is about to outgrow a short one or has none.
func (s *spares) grow(p submit.Pack, more int) submit.Pack {
	switch size := len(p) + more; {
	case size <= cap(p) || cap(p) > shortBytes:
	case size > shortBytes:
		s.short.push(p, allShortBytes)
		return append(s.long.pop(), p...)
	case p == nil:
		return s.short.pop()
	}
	return p
}

// stack is empty slices, and the sum of their capacities.
type stack[T any] struct {
	slices   [][]T
	capacity int
}

func (s *stack[T]) push(slice []T, most int) {
	if cap(slice) > 0 && s.capacity+cap(slice) <= most {
		s.slices, s.capacity = append(s.slices, slice[:0]), s.capacity+cap(slice)
	}
}

// pop returns nil if there is none.
func (s *stack[T]) pop() (slice []T) {
	if last := len(s.slices) - 1; last >= 0 {
		slice, s.slices[last] = s.slices[last], nil
		s.slices, s.capacity = s.slices[:last], s.capacity-cap(slice)
	}
	return slice
}
