package money

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// Checker runs the commands that ask for quota: checks, holds and spends.
type Checker struct {
	store *store.Store
	txn   *txn.Txn
	plans planCache

	// The working space of the command in hand.
	group group
	joint jointHold
}

// NewChecker takes the command in hand from t.
func NewChecker(ks *store.Store, t *txn.Txn) *Checker {
	ck := &Checker{store: ks, txn: t, plans: planCache{store: ks}}
	ck.group.e, ck.joint.group = ck, &ck.group
	ck.group.spending = spending{e: ck, all: &ck.group}
	return ck
}

// Check runs a check that stands alone, on a cell that suits it.
func (ck *Checker) Check(op *command.Op, c *record.Cell) {
	if op.HasLapsed(c.Now) {
		ck.txn.Out = append(ck.txn.Out, command.Lapsed...)
		return
	}
	var m meter.Meter
	if m.Set(op, c.Now); !m.IsOnBudget() {
		m.AdoptRate(c)
	}
	v := ck.judge(&m, c)
	if v.Closed {
		ck.txn.Out = txn.AppendClosedHold(ck.txn.Out)
		return
	}
	charges := v.Charges(op, v.Room())
	if !m.BalanceAfter(c.Balance, charges).Fits() {
		ck.txn.Out = txn.AppendOverflow(ck.txn.Out)
		return
	}
	if !v.Room() {
		ck.txn.NoteRefusal(op, c.Now, c.Balance)
	}
	if charges {
		ck.charge(&m, c)
		ck.txn.EndDebtIfMadeGood(c) // it may be a refund
	}
	if ck.report(&m, c, v); ck.txn.Tallies() {
		ck.txn.Tally(op, v.Room())
	}
}

func (ck *Checker) judge(m *meter.Meter, c *record.Cell) meter.Verdict {
	if m.Kind == command.KindReserve {
		return ck.JudgeReserve(m.Op, c)
	}
	v := meter.Verdict{Free: m.N == 0}
	if !m.Flags.Any(command.FlagRefund) {
		v.Wait = m.Wait(c)
	}
	return v
}

func (ck *Checker) charge(m *meter.Meter, c *record.Cell) {
	m.Charge(c, record.Spent(m.Op))
	if m.Kind == command.KindReserve {
		ck.openHold(m.Op, c)
	}
}

// report tells a forced charge of a limit how long it is until there is room for the same again.
func (ck *Checker) report(m *meter.Meter, c *record.Cell, v meter.Verdict) {
	retryAfter := v.Wait
	if m.Flags.Any(command.FlagForce) && m.Kind.IsLimit() && !ck.store.Rules.WaitLeavesOutForcedCharge {
		retryAfter = max(retryAfter, m.Wait(c))
	}
	ck.txn.Out = m.Report(ck.txn.Out, c, v.Room(), retryAfter)
}
