package eval

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// planOp runs TH.PLAN.
func (e *Evaluator) planOp(op *command.Op) {
	e.checker.ForgetPlans()
	var p command.Plan
	found, key := e.store.IDs.LoadPlan(&p, op.Key), &e.store.IDs.PlanKey.Key
	switch {
	case op.IsOnTier():
		e.tierOp(op, key)
	case op.CopiesPlan():
		e.copyPlan(op, key)
	case op.Flags.Any(command.FlagPlan):
		e.storePlan(key, e.nextPlanVersion(key), op.Facts)
		e.txn.Out = command.AppendOK(e.txn.Out)
	case !op.Flags.Any(command.FlagGet):
		e.deletePlan(key, found)
		e.txn.Out = command.AppendInt(e.txn.Out, record.OneIf(found))
	case found:
		describePlan(startMap(&e.txn.Out), op.Key, &p)
	default:
		e.txn.Out = command.AppendNil(e.txn.Out)
	}
}

// nextPlanVersion follows the time, so that a group which has been restored does not give out a version again.
func (e *Evaluator) nextPlanVersion(key *table.Key) uint64 {
	if e.store.Format < format.Nine {
		return 0
	}
	last := record.DecodeRemembered(e.store.Get(key)).Fingerprint
	return max(min(last, math.MaxUint64-1)+1, uint64(max(e.txn.Stamp, e.store.Clock))+e.store.IDs.Lead())
}

func (e *Evaluator) copyPlan(op *command.Op, key *table.Key) {
	ours := record.DecodeRemembered(e.store.Get(key)).PlanCopy()
	if op.Flags.Any(command.FlagGet) {
		e.txn.Out = command.AppendBulk(e.txn.Out, []byte(ours))
		return
	}
	if theirs := command.PlanCopy(op.Facts); theirs.Compare(ours) > 0 {
		e.storePlan(key, theirs.Version(), theirs.Plan())
	}
	e.txn.Out = command.AppendOK(e.txn.Out)
}

func (e *Evaluator) storePlan(key *table.Key, version uint64, plan []byte) {
	held := record.Remembered{Deadline: command.Never, Fingerprint: version, Reply: command.AppendBytes([]byte{byte(command.TypePlan)}, plan)}
	e.store.IDs.PlanSum.Add(held.PlanHash(key.Name) - record.DecodeRemembered(e.store.Get(key)).PlanHash(key.Name))
	e.store.IDs.Put(key, held)
	e.store.IDs.Changed(key, held)
	e.store.Accounts.NoteTier(key.Name, held)
}

func (e *Evaluator) deletePlan(key *table.Key, found bool) {
	switch {
	case e.store.Format < format.Nine || !e.store.Place.Ownership.IsGroup():
		e.store.IDs.PlanSum.Add(-record.DecodeRemembered(e.store.Get(key)).PlanHash(key.Name))
		e.store.Remove(record.SpaceOnce, key)
	case found:
		e.storePlan(key, e.nextPlanVersion(key), nil)
	}
}
