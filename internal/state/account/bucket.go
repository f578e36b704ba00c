package account

import "math/bits"

// buckets is how many limits are token buckets. They are the first options.
const buckets = int(perDay) * int(meters)

var bucketMs = [perDay + 1]int64{second, minute, hour}

// spanMs is for a bucket.
func (o option) spanMs() int64 { return bucketMs[o.span()%(perDay+1)] }

// bucket says how much a token bucket lacks, so that it keeps its usage when its size changes. The zero value is full.
// It refills by its size in every span.
type bucket struct {
	lacks int64 // rounded up
	// refilled is the part of the next token that has come, in units of which a token has as many as the span has milliseconds.
	refilled uint32
}

// refill goes by the present size, whatever that was meanwhile.
func (b bucket) refill(size, spanMs, elapsedMs int64) bucket {
	if b = b.limited(size); elapsedMs == 0 {
		return b
	}
	hi, lo := bits.Mul64(uint64(size), uint64(min(elapsedMs, 2*spanMs)))
	lo, carry := bits.Add64(lo, uint64(b.refilled), 0)
	if lacksHi, lacksLo := bits.Mul64(uint64(b.lacks), uint64(spanMs)); hi+carry > lacksHi || hi+carry == lacksHi && lo >= lacksLo {
		return bucket{}
	}
	tokens, rest := bits.Div64(hi+carry, lo, uint64(spanMs))
	return bucket{b.lacks - int64(tokens), uint32(rest)}
}

// limited keeps a call that cost far more than its estimate, or a lowered size, from locking the account out for long.
func (b bucket) limited(size int64) bucket {
	if b.lacks > 2*size {
		return bucket{lacks: 2 * size}
	}
	return b
}

// msUntil is how long it takes until the bucket has n tokens, which are no more than its size.
func (b bucket) msUntil(size, spanMs, n int64) int64 {
	missing := b.lacks - (size - n)
	if missing <= 0 {
		return 0
	}
	hi, lo := bits.Mul64(uint64(missing), uint64(spanMs))
	lo, borrow := bits.Sub64(lo, uint64(b.refilled), 0)
	ms, rest := bits.Div64(hi-borrow, lo, uint64(size))
	return int64(ms + min(rest, 1))
}
