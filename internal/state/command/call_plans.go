package command

import (
	"bytes"
	"slices"
	"strings"
)

// PlanList has the plans that somebody may spend under, parted by @. A name that ends in * stands for all that begin so.
type PlanList []byte

// EveryPlan is the list of whoever needs none.
var EveryPlan = PlanList("*")

// NewPlanList takes names without @.
func NewPlanList(names ...string) PlanList { return PlanList(strings.Join(names, "@")) }

// Lacks returns the first of some names, parted by @, that is not listed, or nil. They may be a plan with its calendar, or another list.
func (l PlanList) Lacks(names []byte) (unlisted []byte) {
	for name := range bytes.SplitSeq(names, []byte("@")) {
		if len(name) > 0 && !l.has(name) {
			return name
		}
	}
	return nil
}

func (l PlanList) has(name []byte) bool {
	for listed := range bytes.SplitSeq(l, []byte("@")) {
		if start, isPattern := bytes.CutSuffix(listed, []byte("*")); bytes.Equal(name, listed) || isPattern && bytes.HasPrefix(name, start) {
			return true
		}
	}
	return false
}

// Within returns the plans that another list has too.
func (l PlanList) Within(other PlanList) PlanList {
	var both []string
	for _, pair := range [...][2]PlanList{{l, other}, {other, l}} {
		for name := range bytes.SplitSeq(pair[0], []byte("@")) {
			if pair[1].has(name) && !slices.Contains(both, string(name)) {
				both = append(both, string(name))
			}
		}
	}
	return NewPlanList(both...)
}

// A call's flags follow its owner.
const (
	callFlagsAt = 1 + 4

	callReadOnly   = 1
	callListsPlans = 2 // a PlanList follows the program
	callShunsPlans = 4
)

// UsablePlans are those under which the call may spend.
func (c Call) UsablePlans() PlanList {
	if c.ListsPlans {
		return c.Plans
	}
	return EveryPlan
}

// PlansInDoubt is the reply to a call that uses a plan though it must shun them.
var PlansInDoubt = AppendError(nil, CodeTryAgain, "the groups have different plans, so this script, which uses one, did not run; an edge whose user is an admin repairs that")

// IsPlansInDoubt reports that reply.
func (r Reply) IsPlansInDoubt() bool { return bytes.Equal(r, PlansInDoubt) }
