package meter

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// meter is what a kind of check means for the value of its key. With one, a check can stand alone, or be a part
// of TH.ALL, TH.HOLD and TH.CLOSE. It changes nothing but the cell, which may be a copy that is thrown away.
type meter interface {
	// adopt gives a value that exists the op's rate or period.
	adopt(op *command.Op, c *record.Cell)
	// Wait is how long until op.N fits: zero if it does, never if waiting does not help.
	Wait(op *command.Op, c *record.Cell) command.Time
	// charge takes n whether or not it fits, or gives it back if it is negative.
	charge(op *command.Op, c *record.Cell, n int64)
	// Report appends the check's reply.
	Report(dst command.Reply, op *command.Op, c *record.Cell, v Verdict) command.Reply
}

// limitMeter is the meter of a kind that IsLimit. Such a key recovers by itself, so
// a joint hold can give back only some of its [draw].
type limitMeter interface {
	meter
	// note follows the charge of op.N, which is positive and not yet counted in the draw.
	note(d *record.Draw, op *command.Op, c *record.Cell)
	// review brings a draw on a value that exists up to the cell's time, and reports whether any of it can still go back.
	review(d *record.Draw, op *command.Op, c *record.Cell) (refundable bool)
	// refund gives back as much of what is unused as it may.
	refund(d *record.Draw, op *command.Op, c *record.Cell, unused int64)
}

// ByKind has a row for each kind of op that is a check.
var ByKind = [command.OpKindsEnd]meter{
	command.KindDebit:   budgetMeter{},
	command.KindReserve: budgetMeter{},
	command.KindTake:    bucketMeter{},
	command.KindWindow:  windowMeter{},
	command.KindSlide:   slidingMeter{},
}

// budgetMeter is for checks on a counter.
type budgetMeter struct{}

func (budgetMeter) adopt(*command.Op, *record.Cell) {}

func (budgetMeter) Wait(op *command.Op, c *record.Cell) command.Time {
	if c.Balance.Less(int128.Of(op.N)) {
		return command.Never
	}
	return 0
}

func (budgetMeter) charge(_ *command.Op, c *record.Cell, n int64) {
	c.Become(record.KindCounter)
	c.Balance = c.Balance.Sub(int128.Of(n))
}

func (budgetMeter) Report(dst command.Reply, _ *command.Op, c *record.Cell, v Verdict) command.Reply {
	return AppendVerdict(dst, v.Room(), int64(c.Balance.Lo))
}

// AppendVerdict appends the reply of a check on a counter.
func AppendVerdict(dst []byte, granted bool, balance int64) command.Reply {
	return command.AppendInt(command.AppendInt(command.AppendArray(dst, 2), record.OneIf(granted)), balance)
}

// AppendLimitVerdict appends the reply of a check on a limit.
func AppendLimitVerdict(dst []byte, v Verdict, remaining int64, reset command.Time) command.Reply {
	retryAfterMs := int64(-1)
	if wait := max(v.Wait, v.WaitAfter); wait != command.Never {
		retryAfterMs = record.CeilMs(wait)
	}
	return command.AppendInts(dst, record.OneIf(v.Room()), remaining, retryAfterMs, record.CeilMs(reset))
}

// A check (DEBIT, TAKE, WINDOW, SLIDE or RESERVE) runs in three steps, so that TH.ALL
// can put its verdict between them: judge, charge, report.

// Verdict is what judging a check found.
type Verdict struct {
	// Wait is zero if there is room. Otherwise it is how long until there is,
	// or never if waiting does not help.
	Wait command.Time
	// WaitAfter is how long until there is room for the same again, once a forced charge has been made.
	WaitAfter command.Time
	Free      bool // there is nothing to charge: it only looks, or repeats an open hold
	// A reserve may repeat a hold that an earlier command opened, or name one that is closed.
	Repeat, Closed bool
}

func (v Verdict) Room() bool { return v.Wait == 0 }

// Charges reports whether the op takes effect, given whether all was granted.
func (v Verdict) Charges(op *command.Op, granted bool) bool {
	return !v.Free && (granted || op.Flags.Any(command.FlagForce|command.FlagRefund))
}

// AdoptRate gives a bucket the op's rate, or a window its period, unless the op only looks. It does so
// even if the op is then refused, or the old one would go on refusing for as long as it lasts.
func AdoptRate(op *command.Op, c *record.Cell) {
	if op.N != 0 && c.Exists() {
		ByKind[op.Kind].adopt(op, c)
	}
}

func BalanceAfter(op *command.Op, c *record.Cell, charged bool) int128.Int {
	if !charged || record.Needs[op.Kind] != record.KindCounter {
		return c.Balance
	}
	return c.Balance.Sub(int128.Of(record.Spent(op)))
}

// ChargeValue is the part of a charge that changes nothing but the cell.
func ChargeValue(op *command.Op, c *record.Cell) { ByKind[op.Kind].charge(op, c, record.Spent(op)) }
