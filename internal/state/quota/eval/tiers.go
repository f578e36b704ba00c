package eval

import (
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// tierOp runs TH.TIER, or reads or writes a tier's copy. The key is that of its record among the plans.
func (e *Evaluator) tierOp(op *command.Op, key *table.Key) {
	var c account.Command
	var err error
	if name, _ := command.TierOf(op.Key); !op.CopiesPlan() {
		err = c.DecodeTier(op, e.store.Format)
	} else if op.Flags.Any(command.FlagPlan) {
		err = account.CheckTier(name, command.PlanCopy(op.Facts).Plan())
	}
	if err == nil {
		err = c.Window.CheckForTier(e.store.Accounts.MomentAt(e.txn.Stamp))
	}
	switch {
	case err != nil:
		e.txn.Out = account.AppendError(e.txn.Out, err)
	case op.CopiesPlan():
		e.copyPlan(op, key)
	default:
		var changed []byte
		if e.txn.Out, changed = e.store.Accounts.Tiers.Run(e.txn.Out, &c); changed != nil {
			e.storePlan(key, e.nextPlanVersion(key), changed)
		}
	}
}
