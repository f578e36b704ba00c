package money

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// Check runs a check that stands alone.
func (ck *Checker) Check(op *command.Op, c *record.Cell) {
	if op.HasLapsed(c.Now) {
		ck.txn.Out = append(ck.txn.Out, command.Lapsed...)
		return
	}
	meter.AdoptRate(op, c)
	v := ck.judge(op, c)
	if v.Closed {
		ck.txn.Out = txn.AppendClosedHold(ck.txn.Out)
		return
	}
	charges := v.Charges(op, v.Room())
	if !meter.BalanceAfter(op, c, charges).Fits() {
		ck.txn.Out = txn.AppendOverflow(ck.txn.Out)
		return
	}
	if !v.Room() {
		ck.txn.NoteRefusal(op, c.Now, c.Balance)
	}
	if charges {
		ck.charge(op, c)
	}
	if ck.report(op, c, v); ck.txn.Tallies() {
		ck.txn.Tally(op, v.Room())
	}
}

func (ck *Checker) judge(op *command.Op, c *record.Cell) meter.Verdict {
	if op.Kind == command.KindReserve {
		return ck.JudgeReserve(op, c)
	}
	v := meter.Verdict{Free: op.N == 0}
	if !op.Flags.Any(command.FlagRefund) {
		v.Wait = meter.ByKind[op.Kind].Wait(op, c)
	}
	return v
}

func (ck *Checker) charge(op *command.Op, c *record.Cell) {
	meter.ChargeValue(op, c)
	if op.Kind == command.KindReserve {
		ck.openHold(op, c)
	}
}

func (ck *Checker) report(op *command.Op, c *record.Cell, v meter.Verdict) {
	if op.Flags.Any(command.FlagForce) && op.Kind.IsLimit() && !ck.store.Rules.WaitLeavesOutForcedCharge {
		v.WaitAfter = meter.ByKind[op.Kind].Wait(op, c)
	}
	ck.txn.Out = meter.ByKind[op.Kind].Report(ck.txn.Out, op, c, v)
}

// Checker runs the commands that ask for quota: checks, holds and spends.
type Checker struct {
	store *store.Store
	txn   *txn.Txn

	// The working space of the command in hand.
	checks    *checks
	jointHold *jointHold
}

// NewChecker takes the command in hand from t.
func NewChecker(ks *store.Store, t *txn.Txn) *Checker { return &Checker{store: ks, txn: t} }
