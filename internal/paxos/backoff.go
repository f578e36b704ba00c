package paxos

import "time"

// backoff spaces out the attempts to mend something that is missing.
type backoff struct {
	due      time.Duration
	attempts int
}

func (b *backoff) reset() { *b = backoff{} }

// ready reports whether to try now. The first call only starts the clock,
// because what is missing is usually on its way.
func (b *backoff) ready(now, patience time.Duration) bool {
	if b.attempts > 0 && now < b.due {
		return false
	}
	b.due = now + patience<<min(b.attempts, 4)
	b.attempts++
	return b.attempts > 1
}
