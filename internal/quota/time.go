package quota

import "math"

const (
	millisecond Time = 1e6
	second      Time = 1e9

	// never is the deadline of what does not end. No command's time reaches it.
	never Time = math.MaxInt64
)

// plus adds a duration that is not negative, stopping at never.
func (t Time) plus(d Time) Time {
	if t > never-d {
		return never
	}
	return t + d
}

// plusMs is plus for milliseconds.
func (t Time) plusMs(ms int64) Time {
	if ms > int64(never/millisecond) {
		return never
	}
	return t.plus(Time(ms) * millisecond)
}

// ceilMs converts a duration, rounding up so that a client that waits that
// long has waited enough.
func ceilMs(d Time) int64 {
	if d <= 0 {
		return 0
	}
	return int64((d-1)/millisecond) + 1
}
