package command

import (
	"bytes"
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

// A call's flags follow its owner. Until format 9 is in force, a runner may take any of them for callReadOnly.
const (
	callFlagsAt = 1 + 4

	callReadOnly   = 1
	callListsPlans = 2 // a PlanList follows the program
	callLostPlans  = 4 // it has no plans, whatever it lists
)

// UsablePlans are those under which the call may spend.
func (c Call) UsablePlans() PlanList {
	switch {
	case c.lostPlans:
		return nil
	case c.ListsPlans:
		return c.Plans
	}
	return EveryPlan
}

// TakePlansFrom takes all plans from the calls of a valid command that claim too many, in place.
func (c Command) TakePlansFrom(claimsTooMany func(Call) bool) {
	for part := range c.Parts() {
		if call, ok := part.Call(); ok && claimsTooMany(call) {
			part[callFlagsAt] |= callLostPlans
		}
	}
}

// Anonymize wipes out what the processes on a call's way may change, which can differ from one copy to the next.
func (c Command) Anonymize() {
	c.Restrict(func(Owner) Owner { return Nobody }, func([]byte) Access { return AccessRead })
	c.Retrail(func(uint64) uint64 { return 0 })
	for part := range c.Parts() {
		if part.Kind() == KindCall {
			part[callFlagsAt] &^= callLostPlans
		}
	}
}
