package session

import "time"

// bucket holds tokens that refill with time. It paces packs and rations retries.
type bucket struct {
	tokens, most float64
	refillEvery  time.Duration
	filledAt     time.Duration
}

func fullBucket(most float64, refillEvery time.Duration) bucket {
	return bucket{tokens: most, most: most, refillEvery: refillEvery}
}

func (b *bucket) earn(tokens float64) { b.tokens = min(b.most, b.tokens+tokens) }

func (b *bucket) take(now time.Duration) bool {
	b.earn(float64(now-b.filledAt) / float64(b.refillEvery))
	b.filledAt = now
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}

// readyAt is when take will next succeed, which may be in the past.
func (b *bucket) readyAt() time.Duration {
	if b.tokens >= 1 {
		return b.filledAt
	}
	return b.filledAt + time.Duration((1-b.tokens)*float64(b.refillEvery)) + 1
}
