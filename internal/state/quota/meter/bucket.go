package meter

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A bucket is GCRA: it stores the time at which it will be full again, and the rate that gets it there.
//
// A token is worth period/limit nanoseconds, which is seldom whole. So the
// arithmetic is in ticks of 1/limit nanoseconds, where a token is exactly
// period ticks and nothing is ever rounded. The value holds that time rounded
// up (ends) and the ticks by which it was rounded (amount), unless it is marked: see record/cell.go.
type Bucket struct {
	TicksPerNs    int64
	TicksPerToken int64
	Capacity      int128.Int // in ticks
	Burst         int64      // the same, in tokens
	Worth         record.Worth
}

// BucketOf is that of an op with a rate.
func BucketOf(op *command.Op) (b Bucket) {
	b.set(op)
	return b
}

func (b *Bucket) set(op *command.Op) {
	b.TicksPerNs, b.TicksPerToken, b.Burst = op.Limit, op.PeriodMs*int64(command.Millisecond), op.Burst
	if b.Burst == 0 {
		b.Burst = op.Limit
	}
	b.Capacity, b.Worth = int128.Product(b.Burst, b.TicksPerToken), record.WorthOf(b.TicksPerToken, op.Limit)
}

// debt is how many ticks the bucket lacks of being full.
func (b *Bucket) debt(c *record.Cell) int128.Int {
	switch {
	case !c.Exists():
		return int128.Int{}
	case b.changesRate(c):
		return b.debtAtNewRate(c)
	case c.Marked:
		return b.TicksIn(c.Ends-c.Now, 0)
	}
	return b.TicksIn(c.Ends-c.Now, c.Amount)
}

func (b *Bucket) debtAtNewRate(c *record.Cell) int128.Int {
	if excess := b.excess(c); excess > 0 {
		return b.Capacity.Add(int128.Product(int64(excess), b.TicksPerNs))
	}
	// As many tokens are lacking as before. With no sum in it, this rounds alike on every processor.
	wait := float64(c.Ends-c.Now) * (b.Worth.Nanoseconds() / c.Worth.Nanoseconds())
	wait = max(wait, 1) // a new rate takes no RemovalStep, so it must not remove the key
	return int128.Product(int64(math.Round(min(wait, float64(command.MaxPeriodMs*command.Millisecond)))), b.TicksPerNs)
}

// TicksIn is the reverse of duration. The rounding may have been counted under a higher limit.
func (b *Bucket) TicksIn(d command.Time, rounding int64) int128.Int {
	return int128.Product(int64(d), b.TicksPerNs).Sub(int128.Of(min(rounding, b.TicksPerNs-1)))
}

func (b *Bucket) changesRate(c *record.Cell) bool {
	return c.Worth != b.Worth && c.Worth != 0 && b.Worth != 0
}

// AdoptRate makes the cell lack as many tokens at this rate as it did at its own, unless it has an excess.
func (b *Bucket) AdoptRate(c *record.Cell) {
	if b.changesRate(c) && b.excess(c) == 0 {
		b.setDebt(c, b.debt(c))
	}
}

// excess is for how long a bucket that is given a slower rate still lacks more than its new burst.
// Until then it keeps its old rate. At the new one, half of a million a day would take
// a century to come back at ten a day. Nor can the excess be dropped: while a change is rolled
// out, callers with the low limit would keep refilling the bucket for those with the high one.
func (b *Bucket) excess(c *record.Cell) command.Time {
	if !c.Exists() || !b.changesRate(c) || b.Worth < c.Worth {
		return 0
	}
	return max(c.Ends-c.Now-c.Worth.Times(b.Burst), 0)
}

func (b *Bucket) setDebt(c *record.Cell, debt int128.Int) {
	if !debt.Positive() {
		c.Value = record.Value{Last: c.Last}
		return
	}
	if c.Since != 0 && b.Worth > c.Worth {
		c.Since = c.Now
	}
	c.Become(record.KindBucket)
	wait, rounding := b.Duration(debt)
	c.Ends, c.Amount, c.Worth = c.Now.Plus(wait), rounding, b.Worth
}

// Duration rounds ticks up to nanoseconds, and says by how many ticks.
func (b *Bucket) Duration(ticks int128.Int) (d command.Time, rounding int64) {
	ns, part := ticks.Divide(b.TicksPerNs)
	if part == 0 {
		return command.Time(ns), 0
	}
	return command.Time(ns + 1), b.TicksPerNs - part
}

func (b *Bucket) Cost(tokens int64) int128.Int { return int128.Product(tokens, b.TicksPerToken) }

// Wait is how long until the tokens are there: zero if they are, never if they cannot fit.
func (b *Bucket) Wait(c *record.Cell, tokens int64) command.Time {
	cost := b.Cost(tokens)
	if b.Capacity.Less(cost) {
		return command.Never
	}
	lack := b.debt(c).Sub(b.Capacity.Sub(cost))
	if !lack.Positive() {
		return 0
	}
	wait, _ := b.Duration(lack)
	return min(wait, command.Never-1)
}

func (b *Bucket) Take(c *record.Cell, tokens int64) {
	c.Turnover = c.Turnover.Plus(tokens)
	if b.excess(c) > 0 {
		c.MoveEnd(c.Worth.Times(tokens))
		return
	}
	b.setDebt(c, b.debt(c).Add(b.Cost(tokens)))
}

func (b *Bucket) GiveBack(c *record.Cell, tokens int64) {
	if b.excess(c) > 0 {
		c.MoveEnd(-c.Worth.Times(tokens))
		return
	}
	b.setDebt(c, b.debt(c).Sub(b.Cost(tokens)))
}

func (b *Bucket) Remaining(c *record.Cell) int64 {
	stored := b.Capacity.Sub(b.debt(c))
	if !stored.Positive() {
		return 0
	}
	tokens, _ := stored.Divide(b.TicksPerToken)
	return tokens
}

func (b *Bucket) UntilFull(c *record.Cell) command.Time {
	if b.changesRate(c) {
		wait, _ := b.Duration(b.debt(c))
		return wait
	}
	return max(c.Ends-c.Now, 0)
}
