package quota

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A bucket is GCRA: it stores the time at which it will be full again, and the rate that gets it there.
//
// A token is worth period/limit nanoseconds, which is seldom whole. So the
// arithmetic is in ticks of 1/limit nanoseconds, where a token is exactly
// period ticks and nothing is ever rounded. The value holds that time rounded
// up (ends) and the ticks by which it was rounded (amount), unless it is marked: see watch.go.
type bucket struct {
	ticksPerNs    int64
	ticksPerToken int64
	capacity      Int128 // in ticks
	burst         int64  // the same, in tokens
	worth         Worth
}

// Worth is the nanoseconds in which a bucket gains a token, as the first seven bytes of a float64.
// It serves only to carry a debt over to another rate. Zero means unknown, and carries the time over.
type Worth uint64

const worthBytes = 7

func worthOf(periodNs, limit int64) Worth {
	return Worth(math.Float64bits(float64(periodNs)/float64(limit)) >> 8)
}

// Nanoseconds returns it as a number.
func (w Worth) Nanoseconds() float64 { return math.Float64frombits(uint64(w) << 8) }

// times is how long so many tokens take to come back, or the longest period.
func (w Worth) times(tokens int64) command.Time {
	return command.Time(math.Round(min(w.Nanoseconds()*float64(tokens), float64(command.MaxPeriodMs*command.Millisecond))))
}

func (w Worth) valid() bool { return w.Nanoseconds() >= 0 && !math.IsInf(w.Nanoseconds(), 0) }

func bucketOf(op *command.Op) bucket {
	period, burst := op.PeriodMs*int64(command.Millisecond), op.Burst
	if burst == 0 {
		burst = op.Limit
	}
	return bucket{ticksPerNs: op.Limit, ticksPerToken: period, capacity: product(burst, period), burst: burst, worth: worthOf(period, op.Limit)}
}

// debt is how many ticks the bucket lacks of being full.
func (b *bucket) debt(c *cell) Int128 {
	if !c.exists() {
		return Int128{}
	}
	if excess := b.excess(c); excess > 0 {
		return b.capacity.plus(product(int64(excess), b.ticksPerNs))
	}
	if b.changesRate(c) {
		// As many tokens are lacking as before. With no sum in it, this rounds alike on every processor.
		wait := float64(c.ends-c.now) * (b.worth.Nanoseconds() / c.worth.Nanoseconds())
		wait = max(wait, 1) // a new rate takes no removalStep, so it must not remove the key
		return product(int64(math.Round(min(wait, float64(command.MaxPeriodMs*command.Millisecond)))), b.ticksPerNs)
	}
	if c.marked {
		return b.ticksIn(c.ends-c.now, 0)
	}
	return b.ticksIn(c.ends-c.now, c.amount)
}

// ticksIn is the reverse of duration. The rounding may have been counted under a higher limit.
func (b *bucket) ticksIn(d command.Time, rounding int64) Int128 {
	return product(int64(d), b.ticksPerNs).minus(wide(min(rounding, b.ticksPerNs-1)))
}

func (b *bucket) changesRate(c *cell) bool { return c.worth != b.worth && c.worth != 0 && b.worth != 0 }

// adoptRate makes the cell lack as many tokens at this rate as it did at its own, unless it has an excess.
func (b *bucket) adoptRate(c *cell) {
	if b.changesRate(c) && b.excess(c) == 0 {
		b.setDebt(c, b.debt(c))
	}
}

// excess is for how long a bucket that is given a slower rate still lacks more than its new burst.
// Until then it keeps its old rate. At the new one, half of a million a day would take
// a century to come back at ten a day. Nor can the excess be dropped: while a change is rolled
// out, callers with the low limit would keep refilling the bucket for those with the high one.
func (b *bucket) excess(c *cell) command.Time {
	if !c.exists() || !b.changesRate(c) || b.worth < c.worth {
		return 0
	}
	return max(c.ends-c.now-c.worth.times(b.burst), 0)
}

func (b *bucket) setDebt(c *cell, debt Int128) {
	if !debt.positive() {
		c.value = value{last: c.last}
		return
	}
	if c.since != 0 && b.worth > c.worth {
		c.since = c.now
	}
	c.become(EntryBucket)
	wait, rounding := b.duration(debt)
	c.ends, c.amount, c.worth = c.now.Plus(wait), rounding, b.worth
}

// duration rounds ticks up to nanoseconds, and says by how many ticks.
func (b *bucket) duration(ticks Int128) (d command.Time, rounding int64) {
	ns, part := ticks.divide(b.ticksPerNs)
	if part == 0 {
		return command.Time(ns), 0
	}
	return command.Time(ns + 1), b.ticksPerNs - part
}

func (b *bucket) cost(tokens int64) Int128 { return product(tokens, b.ticksPerToken) }

// wait is how long until the tokens are there: zero if they are, never if they cannot fit.
func (b *bucket) wait(c *cell, tokens int64) command.Time {
	cost := b.cost(tokens)
	if b.capacity.less(cost) {
		return command.Never
	}
	lack := b.debt(c).minus(b.capacity.minus(cost))
	if !lack.positive() {
		return 0
	}
	wait, _ := b.duration(lack)
	return min(wait, command.Never-1)
}

func (b *bucket) take(c *cell, tokens int64) {
	c.turnover = c.turnover.plus(tokens)
	if b.excess(c) > 0 {
		c.moveEnd(c.worth.times(tokens))
		return
	}
	b.setDebt(c, b.debt(c).plus(b.cost(tokens)))
}

func (b *bucket) giveBack(c *cell, tokens int64) {
	if b.excess(c) > 0 {
		c.moveEnd(-c.worth.times(tokens))
		return
	}
	b.setDebt(c, b.debt(c).minus(b.cost(tokens)))
}

// moveEnd charges or refunds a bucket at the rate that it has.
func (c *cell) moveEnd(by command.Time) {
	c.change()
	if by > 0 {
		c.ends = c.ends.Plus(by)
	} else if c.ends += by; c.ends <= c.now {
		c.value = value{last: c.last}
	}
}

func (b *bucket) remaining(c *cell) int64 {
	stored := b.capacity.minus(b.debt(c))
	if !stored.positive() {
		return 0
	}
	tokens, _ := stored.divide(b.ticksPerToken)
	return tokens
}

func (b *bucket) untilFull(c *cell) command.Time {
	if b.changesRate(c) {
		wait, _ := b.duration(b.debt(c))
		return wait
	}
	return max(c.ends-c.now, 0)
}

type bucketMeter struct{}

func (bucketMeter) adopt(op *command.Op, c *cell) {
	b := bucketOf(op)
	b.adoptRate(c)
}

func (bucketMeter) wait(op *command.Op, c *cell) command.Time {
	b := bucketOf(op)
	return b.wait(c, op.N)
}

func (bucketMeter) charge(op *command.Op, c *cell, n int64) {
	if b := bucketOf(op); n < 0 {
		b.giveBack(c, -n)
	} else {
		b.take(c, n)
	}
}

func (bucketMeter) report(dst command.Reply, op *command.Op, c *cell, v verdict) command.Reply {
	b := bucketOf(op)
	return appendLimitVerdict(dst, v, b.remaining(c), b.untilFull(c))
}

// throttle is redis-cell's CL.THROTTLE, which cuts a token's worth to whole
// nanoseconds and answers in seconds. Unlike that, it meets a changed rate as TH.TAKE does.
func (e *checker) throttle(op *command.Op, c *cell) {
	interval, limit := op.PeriodMs*int64(command.Millisecond)/op.Limit, op.Burst+1
	b := bucket{ticksPerNs: 1, ticksPerToken: interval, capacity: product(limit, interval), burst: limit}
	if !e.rules.throttleCarriesTime {
		b.worth = worthOf(interval, 1)
	}
	if op.N != 0 {
		b.adoptRate(c)
	}
	var wait command.Time
	if op.N < 0 {
		b.giveBack(c, -max(op.N, -1<<63+1))
	} else if wait = b.wait(c, op.N); wait == 0 && op.N > 0 {
		b.take(c, op.N)
	}
	if e.tallies() {
		e.tally(op, wait == 0)
	}
	if wait != 0 {
		e.noteRefusal(op, c.now, c.balance)
	}
	retryAfter := int64(-1)
	if wait != 0 && wait != command.Never {
		retryAfter = throttleSeconds(wait)
	}
	e.out = command.AppendInts(e.out, oneIf(wait != 0), limit, b.remaining(c), retryAfter, throttleSeconds(b.untilFull(c)))
}

// throttleSeconds rounds up, but not for less than a millisecond.
func throttleSeconds(d command.Time) int64 {
	return int64(d/command.Second) + oneIf(d%command.Second >= command.Millisecond)
}
