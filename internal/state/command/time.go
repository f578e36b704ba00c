package command

import "math"

// Time is nanoseconds since the Unix epoch.
type Time int64

// Lengths of time, and its end.
const (
	Microsecond Time = 1e3
	Millisecond Time = 1e6
	Second      Time = 1e9

	// Never is the deadline of what does not end. No command's time reaches it.
	Never Time = math.MaxInt64
)

// Plus adds a duration that is not negative, stopping at Never.
func (t Time) Plus(d Time) Time {
	if t > Never-d {
		return Never
	}
	return t + d
}

// PlusMs is Plus for milliseconds.
func (t Time) PlusMs(ms int64) Time {
	if ms > int64(Never/Millisecond) {
		return Never
	}
	return t.Plus(Time(ms) * Millisecond)
}

// LatestStamp, in the year 2160, leaves room to add a century to any time.
const LatestStamp Time = 6e18
