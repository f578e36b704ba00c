package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// A check (DEBIT, TAKE, WINDOW, SLIDE or RESERVE) runs in three steps, so that TH.ALL
// can put its verdict between them: judge, charge, report.

// verdict is what judging a check found.
type verdict struct {
	// wait is zero if there is room. Otherwise it is how long until there is,
	// or never if waiting does not help.
	wait command.Time
	// waitAfter is how long until there is room for the same again, once a forced charge has been made.
	waitAfter command.Time
	free      bool // there is nothing to charge: it only looks, or repeats an open hold
	// A reserve may repeat a hold that an earlier command opened, or name one that is closed.
	repeat, closed bool
}

func (v verdict) room() bool { return v.wait == 0 }

// charges reports whether the op takes effect, given whether all was granted.
func (v verdict) charges(op *command.Op, granted bool) bool {
	return !v.free && (granted || op.Flags.Any(command.FlagForce|command.FlagRefund))
}

// check runs a check that stands alone.
func (e *checker) check(op *command.Op, c *cell) {
	if op.HasLapsed(c.now) {
		e.out = append(e.out, command.Lapsed...)
		return
	}
	adoptRate(op, c)
	v := e.judge(op, c)
	if v.closed {
		e.out = appendClosedHold(e.out)
		return
	}
	charges := v.charges(op, v.room())
	if !balanceAfter(op, c, charges).fits() {
		e.out = appendOverflow(e.out)
		return
	}
	if !v.room() {
		e.noteRefusal(op, c.now, c.balance)
	}
	if charges {
		e.charge(op, c)
	}
	if e.report(op, c, v); e.tallies() {
		e.tally(op, v.room())
	}
}

// adoptRate gives a bucket the op's rate, or a window its period, unless the op only looks. It does so
// even if the op is then refused, or the old one would go on refusing for as long as it lasts.
func adoptRate(op *command.Op, c *cell) {
	if op.N != 0 && c.exists() {
		meters[op.Kind].adopt(op, c)
	}
}

func (e *checker) judge(op *command.Op, c *cell) verdict {
	if op.Kind == command.KindReserve {
		return e.judgeReserve(op, c)
	}
	v := verdict{free: op.N == 0}
	if !op.Flags.Any(command.FlagRefund) {
		v.wait = meters[op.Kind].wait(op, c)
	}
	return v
}

// spent is the op's amount, negative for a refund.
func spent(op *command.Op) int64 {
	if op.Flags.Any(command.FlagRefund) {
		return -op.N
	}
	return op.N
}

func balanceAfter(op *command.Op, c *cell, charged bool) Int128 {
	if !charged || needs[op.Kind] != EntryCounter {
		return c.balance
	}
	return c.balance.minus(wide(spent(op)))
}

func (e *checker) charge(op *command.Op, c *cell) {
	chargeValue(op, c)
	if op.Kind == command.KindReserve {
		e.openHold(op, c)
	}
}

// chargeValue is the part of a charge that changes nothing but the cell.
func chargeValue(op *command.Op, c *cell) { meters[op.Kind].charge(op, c, spent(op)) }

func (e *checker) report(op *command.Op, c *cell, v verdict) {
	if op.Flags.Any(command.FlagForce) && op.Kind.IsLimit() && !e.rules.waitLeavesOutForcedCharge {
		v.waitAfter = meters[op.Kind].wait(op, c)
	}
	e.out = meters[op.Kind].report(e.out, op, c, v)
}

// ceilMs converts a duration, rounding up so that a client that waits that
// long has waited enough.
func ceilMs(d command.Time) int64 {
	if d <= 0 {
		return 0
	}
	return int64((d-1)/command.Millisecond) + 1
}
