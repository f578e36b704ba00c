package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// meter is what a kind of check means for the value of its key. With one, a check can stand alone, or be a part
// of TH.ALL, TH.HOLD and TH.CLOSE. It changes nothing but the cell, which may be a copy that is thrown away.
type meter interface {
	// adopt gives a value that exists the op's rate or period.
	adopt(op *command.Op, c *cell)
	// wait is how long until op.N fits: zero if it does, never if waiting does not help.
	wait(op *command.Op, c *cell) command.Time
	// charge takes n whether or not it fits, or gives it back if it is negative.
	charge(op *command.Op, c *cell, n int64)
	// report appends the check's reply.
	report(dst command.Reply, op *command.Op, c *cell, v verdict) command.Reply
}

// limitMeter is the meter of a kind that IsLimit. Such a key recovers by itself, so
// a joint hold can give back only some of its [draw].
type limitMeter interface {
	meter
	// note follows the charge of op.N, which is positive and not yet counted in the draw.
	note(d *draw, op *command.Op, c *cell)
	// review brings a draw on a value that exists up to the cell's time, and reports whether any of it can still go back.
	review(d *draw, op *command.Op, c *cell) (refundable bool)
	// refund gives back as much of what is unused as it may.
	refund(d *draw, op *command.Op, c *cell, unused int64)
}

// meters has a row for each kind of op that is a check.
var meters = [command.OpKindsEnd]meter{
	command.KindDebit:   budgetMeter{},
	command.KindReserve: budgetMeter{},
	command.KindTake:    bucketMeter{},
	command.KindWindow:  windowMeter{},
	command.KindSlide:   slidingMeter{},
}

// budgetMeter is for checks on a counter.
type budgetMeter struct{}

func (budgetMeter) adopt(*command.Op, *cell) {}

func (budgetMeter) wait(op *command.Op, c *cell) command.Time {
	if c.balance.less(wide(op.N)) {
		return command.Never
	}
	return 0
}

func (budgetMeter) charge(_ *command.Op, c *cell, n int64) {
	c.become(EntryCounter)
	c.balance = c.balance.minus(wide(n))
}

func (budgetMeter) report(dst command.Reply, _ *command.Op, c *cell, v verdict) command.Reply {
	return appendVerdict(dst, v.room(), int64(c.balance.lo))
}

// appendVerdict appends the reply of a check on a counter.
func appendVerdict(dst []byte, granted bool, balance int64) command.Reply {
	return command.AppendInt(command.AppendInt(command.AppendArray(dst, 2), oneIf(granted)), balance)
}

// appendLimitVerdict appends the reply of a check on a limit.
func appendLimitVerdict(dst []byte, v verdict, remaining int64, reset command.Time) command.Reply {
	retryAfterMs := int64(-1)
	if wait := max(v.wait, v.waitAfter); wait != command.Never {
		retryAfterMs = ceilMs(wait)
	}
	return command.AppendInts(dst, oneIf(v.room()), remaining, retryAfterMs, ceilMs(reset))
}
