package liveness

import "time"

// maxDoublings bounds a Backoff's wait at sixteen times the first.
const maxDoublings = 4

// Backoff spaces out the requests for something that is missing. The zero value is ready to use.
type Backoff struct {
	due   time.Duration
	calls int
}

// Reset says that nothing is missing any more.
func (b *Backoff) Reset() { *b = Backoff{} }

// Attempt reports whether to ask now, and if so counts that. The first call only
// starts the clock, because what is missing is usually on its way.
func (b *Backoff) Attempt(now, firstWait time.Duration) bool {
	if b.calls > 0 && now < b.due {
		return false
	}
	b.due = now + firstWait<<min(b.calls, maxDoublings)
	b.calls++
	return b.calls > 1
}

// Attempts counts the times that Attempt has said yes since the last Reset.
func (b *Backoff) Attempts() int { return max(b.calls-1, 0) }
