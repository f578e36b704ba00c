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

// Relist returns a copy of a valid command whose calls have other plans. It is still the same command to its session.
func (c Command) Relist(plansOf func(Call) PlanList) Command {
	var parts []byte
	headBytes := len(c)
	for part := range c.Parts() {
		headBytes -= len(part)
		if call, ok := part.Call(); ok {
			parts = appendRelisted(parts, part, plansOf(call))
		} else {
			parts = append(parts, part...)
		}
	}
	return slices.Concat(c[:headBytes], parts)
}

func appendRelisted(dst []byte, call Command, plans PlanList) []byte {
	r, start := NewReader(call), len(dst)
	r.Take(callTrailAt + trailBytes)
	r.Bytes() // the program
	dst = append(dst, call[:r.at]...)
	if call[callFlagsAt]&callListsPlans != 0 {
		r.Bytes()
	}
	dst[start+callFlagsAt] &^= callListsPlans
	if !bytes.Equal(plans, EveryPlan) {
		dst[start+callFlagsAt] |= callListsPlans
		dst = AppendBytes(dst, plans)
	}
	return append(dst, r.Rest()...)
}

// ShunPlans sets ShunsPlans for the calls in a valid command, in place. It is still the same command to its session.
func (c Command) ShunPlans(shuns bool) {
	for part := range c.Parts() {
		switch {
		case part.Kind() != KindCall:
		case shuns:
			part[callFlagsAt] |= callShunsPlans
		default:
			part[callFlagsAt] &^= callShunsPlans
		}
	}
}

// PlansInDoubt is the reply to a call that uses a plan though it must shun them.
var PlansInDoubt = AppendError(nil, CodeTryAgain, "the groups have different plans, so this script, which uses one, did not run; an edge whose user is an admin repairs that")

// IsPlansInDoubt reports that reply.
func (r Reply) IsPlansInDoubt() bool { return bytes.Equal(r, PlansInDoubt) }

// WithoutPlanLists returns a valid command as a release before format 9 spells it. It copies only one that has a list, or shuns plans.
func (c Command) WithoutPlanLists() Command {
	if !c.HasCall() {
		return c
	}
	for part := range c.Parts() {
		if part.Kind() == KindCall && part[callFlagsAt]&(callListsPlans|callShunsPlans) != 0 {
			plain := c.Relist(func(Call) PlanList { return EveryPlan })
			plain.ShunPlans(false)
			return plain
		}
	}
	return c
}

// Anonymize wipes out what Restrict and Retrail change, which can differ from one copy to the next.
func (c Command) Anonymize() {
	c.Restrict(func(Owner) Owner { return Nobody }, func([]byte) Access { return AccessRead })
	c.Retrail(func(uint64) uint64 { return 0 })
}
