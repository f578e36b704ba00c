package meter

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Meter is a check (DEBIT, TAKE, WINDOW, SLIDE or RESERVE), with what follows from its rate. It changes
// nothing but the cell that it is given, which may be a copy that is thrown away.
//
// A check runs in three steps, so that TH.ALL can put its verdict between them: Wait, Charge, Report.
type Meter struct {
	*command.Op
	bucket Bucket
	// periodEnds is the end of the window in which the command's time lies.
	periodEnds command.Time
}

// Set readies the meter for an op at the command's time.
func (m *Meter) Set(op *command.Op, now command.Time) {
	m.Op = op
	switch op.Kind {
	case command.KindTake:
		m.bucket.set(op)
	case command.KindWindow:
		period := command.Time(op.PeriodMs) * command.Millisecond
		m.periodEnds = now - now%period + period
	}
}

// IsOnBudget reports a check on a counter. Any other is on a limit, which recovers by itself.
func (m *Meter) IsOnBudget() bool {
	return m.Kind == command.KindDebit || m.Kind == command.KindReserve
}

// ConflictsWith reports whether two checks of one kind on one key would each undo the other's count.
func (m *Meter) ConflictsWith(other *Meter) bool {
	if m.Kind == command.KindTake {
		return m.bucket.Worth != other.bucket.Worth
	}
	return !m.IsOnBudget() && m.PeriodMs != other.PeriodMs
}

// ChangesRate reports that a limit has another rate or period than the op, and that the op does not only look.
func (m *Meter) ChangesRate(c *record.Cell) bool {
	if m.N == 0 {
		return false
	}
	switch c.Kind {
	case record.KindBucket:
		return m.bucket.changesRate(c)
	case record.KindWindow:
		return c.Ends != m.periodEnds
	case record.KindSliding:
		return c.SlidingPeriodMs() != m.PeriodMs
	}
	return false
}

// AdoptRate makes that change. It does so even if the op is then refused,
// or the old rate would go on refusing for as long as it lasts.
func (m *Meter) AdoptRate(c *record.Cell) {
	switch {
	case !m.ChangesRate(c):
	case m.Kind == command.KindTake:
		m.bucket.AdoptRate(c)
	case m.Kind == command.KindWindow:
		m.useWindow(c, 0)
	default:
		adoptSlidingPeriod(m.Op, c)
	}
}

// Wait is how long until the op's N fits: zero if it does, never if waiting does not help.
func (m *Meter) Wait(c *record.Cell) command.Time {
	switch m.Kind {
	case command.KindTake:
		return m.bucket.Wait(c, m.N)
	case command.KindWindow:
		return m.waitForWindow(c)
	case command.KindSlide:
		return waitForSliding(m.Op, c)
	}
	if c.Balance.Less(int128.Of(m.N)) {
		return command.Never
	}
	return 0
}

// Charge takes n whether or not it fits, or gives it back if it is negative.
func (m *Meter) Charge(c *record.Cell, n int64) {
	switch {
	case m.IsOnBudget():
		c.Become(record.KindCounter)
		c.Balance = c.Balance.Sub(int128.Of(n))
	case m.Kind == command.KindWindow:
		m.useWindow(c, n)
	case m.Kind == command.KindSlide:
		useSliding(m.Op, c, n)
	case n < 0:
		m.bucket.GiveBack(c, -n)
	default:
		m.bucket.Take(c, n)
	}
}

// Report appends the check's reply. That of a limit tells the caller to retry after a time.
func (m *Meter) Report(dst command.Reply, c *record.Cell, granted bool, retryAfter command.Time) command.Reply {
	var remaining int64
	var reset command.Time
	switch m.Kind {
	case command.KindTake:
		remaining, reset = m.bucket.Remaining(c), m.bucket.UntilFull(c)
	case command.KindWindow:
		remaining, reset = max(m.Limit-WindowUse(m.Op, c), 0), m.windowReset(c)
	case command.KindSlide:
		remaining, reset = slidingLeft(m.Op, c)
	default:
		return command.AppendVerdict(dst, 2, granted, int64(c.Balance.Lo))
	}
	retryAfterMs := int64(-1)
	if retryAfter != command.Never {
		retryAfterMs = record.CeilMs(retryAfter)
	}
	dst = command.AppendInt(command.AppendVerdict(dst, 4, granted, remaining), retryAfterMs)
	return command.AppendInt(dst, record.CeilMs(reset))
}

// BalanceAfter is that of a counter, once the op has been charged or not.
func (m *Meter) BalanceAfter(balance int128.Int, charged bool) int128.Int {
	if !charged || !m.IsOnBudget() {
		return balance
	}
	return balance.Sub(int128.Of(record.Spent(m.Op)))
}

// Verdict is what judging a check found.
type Verdict struct {
	// Wait is zero if there is room. Otherwise it is how long until there is,
	// or never if waiting does not help.
	Wait command.Time
	Free bool // there is nothing to charge: it only looks, or repeats an open hold
	// A reserve may repeat a hold that an earlier command opened, or name one that is closed.
	Repeat, Closed bool
}

func (v Verdict) Room() bool { return v.Wait == 0 }

// Charges reports whether the op takes effect, given whether all was granted.
func (v Verdict) Charges(op *command.Op, granted bool) bool {
	return !v.Free && (granted || op.Flags.Any(command.FlagForce|command.FlagRefund))
}
