package quota

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Each group of a store has a copy of every plan, and routers make the highest version prevail (route/plans.go).
// A record has its version where an id has its fingerprint. In a group, a deleted plan leaves a record with no contents.
// That stays for good, since a backup of any age may bring the plan back in another group.

func (first remembered) planCopy() command.PlanCopy {
	return command.NewPlanCopy(first.fingerprint, first.contents(command.TypePlan))
}

// nextPlanVersion follows the time, so that a group which has been restored does not give out a version again.
func (e *evaluator) nextPlanVersion(key *table.Key) uint64 {
	if e.format < format.Nine {
		return 0
	}
	last := decodeRemembered(e.table.Get(key)).fingerprint
	return max(min(last, math.MaxUint64-1)+1, uint64(max(e.stamp, e.clock)))
}

func (e *evaluator) copyPlan(op *command.Op, key *table.Key) {
	ours := decodeRemembered(e.table.Get(key)).planCopy()
	if op.Flags.Any(command.FlagGet) {
		e.out = command.AppendBulk(e.out, []byte(ours))
		return
	}
	if theirs := command.PlanCopy(op.Facts); theirs.Compare(ours) > 0 {
		e.storePlan(key, theirs.Version(), theirs.Plan())
	}
	e.out = command.AppendOK(e.out)
}

func (e *evaluator) storePlan(key *table.Key, version uint64, plan []byte) {
	record := remembered{command.Never, version, command.AppendBytes([]byte{byte(command.TypePlan)}, plan)}
	e.planSum.Add(record.planHash(key.Name) - decodeRemembered(e.table.Get(key)).planHash(key.Name))
	e.putRemembered(key, record)
	e.changedOnce(key, record)
}

func (e *evaluator) deletePlan(key *table.Key, found bool) {
	switch {
	case e.format < format.Nine || !e.place.ownership.IsGroup():
		e.planSum.Add(-decodeRemembered(e.table.Get(key)).planHash(key.Name))
		e.remove(spaceOnce, key)
	case found:
		e.storePlan(key, e.nextPlanVersion(key), nil)
	}
}

// planHash is a record's part of Summary.Plans. It is zero unless that has a plan.
func (first remembered) planHash(id []byte) uint64 {
	if plan := first.contents(command.TypePlan); len(plan) > 0 {
		return xxh3.HashSeed(plan, xxh3.Hash(id))
	}
	return 0
}
