package pace

import "time"

// Between these rates, in commands a second, the stride grows to its longest.
const (
	strideFrom, strideTo = 500_000, 1_500_000
	longestStride        = 700 * time.Microsecond
	// ratePeriod is long enough that one large pack does not count as a rate.
	ratePeriod = 50 * time.Millisecond
)

// Stride is the least length of each turn of a heavily loaded loop.
//
// Near the peak a few long turns earn the Governor's leave for many short ones.
// Those gain nothing, since a command then waits for others and not for the
// next turn. And they let the quickest replica run away from the slowest.
type Stride struct {
	length time.Duration
	// The rate is being measured from this time and this count on.
	since time.Duration
	count uint64
}

// Rest sleeps out the rest of a turn that began at the given time. commands
// counts all that the loop has ever handled.
func (s *Stride) Rest(began, now time.Duration, commands uint64) {
	if wait := began + s.measure(now, commands) - now; wait > 0 {
		sleep(wait)
	}
}

func (s *Stride) measure(now time.Duration, commands uint64) time.Duration {
	if period := now - s.since; period >= ratePeriod {
		rate := float64(commands-s.count) / period.Seconds()
		load := min(max(rate-strideFrom, 0)/(strideTo-strideFrom), 1)
		*s = Stride{time.Duration(load * float64(longestStride)), now, commands}
	}
	return s.length
}
