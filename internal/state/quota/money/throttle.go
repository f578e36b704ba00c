package money

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Throttle is redis-cell's CL.THROTTLE, which cuts a token's worth to whole
// nanoseconds and answers in seconds. Unlike that, it meets a changed rate as TH.TAKE does.
func (ck *Checker) Throttle(op *command.Op, c *record.Cell) {
	interval, limit := op.PeriodMs*int64(command.Millisecond)/op.Limit, op.Burst+1
	b := meter.Bucket{TicksPerNs: 1, TicksPerToken: interval, Capacity: int128.Product(limit, interval), Burst: limit}
	if !ck.store.Rules.ThrottleCarriesTime {
		b.Worth = record.WorthOf(interval, 1)
	}
	if op.N != 0 {
		b.AdoptRate(c)
	}
	var wait command.Time
	if op.N < 0 {
		b.GiveBack(c, -max(op.N, -1<<63+1))
	} else if wait = b.Wait(c, op.N); wait == 0 && op.N > 0 {
		b.Take(c, op.N)
	}
	if ck.txn.Tallies() {
		ck.txn.Tally(op, wait == 0)
	}
	if wait != 0 {
		ck.txn.NoteRefusal(op, c.Now, c.Balance)
	}
	retryAfter := int64(-1)
	if wait != 0 && wait != command.Never {
		retryAfter = throttleSeconds(wait)
	}
	ck.txn.Out = command.AppendInts(ck.txn.Out, record.OneIf(wait != 0), limit, b.Remaining(c), retryAfter, throttleSeconds(b.UntilFull(c)))
}

// throttleSeconds rounds up, but not for less than a millisecond.
func throttleSeconds(d command.Time) int64 {
	return int64(d/command.Second) + record.OneIf(d%command.Second >= command.Millisecond)
}
