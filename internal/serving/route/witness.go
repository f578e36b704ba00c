package route

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// While some group is silent, the newest copy of a plan may be there alone. A witness is a group whose copy shows that it is not.

// reading is what the groups have answered about one plan, or about the list of tiers.
type reading struct {
	asked       []*Group
	replies     []command.Reply
	hashesAgree bool
}

func (r reading) replyOf(g *Group) command.Reply { return r.replies[slices.Index(r.asked, g)] }

// isHeard lets equal hashes do, if the Router's user may not read the plan.
func (r reading) isHeard(g *Group) bool {
	code := r.replyOf(g).Code()
	return code == 0 || code == command.CodeNoPerm && r.hashesAgree
}

func (r reading) hasNoCopy(g *Group) bool { return isNoCopy(r.replyOf(g).PlanCopy()) }

// isNoCopy reports the answer of a group that has never heard of the plan.
func isNoCopy(own command.PlanCopy) bool {
	return own != nil && own.Version() == 0 && len(own.Plan()) == 0
}

// lacksWitness takes no original group's word that there is no such plan, since it may have been founded anew.
func (r reading) lacksWitness() bool {
	return lacksWitness(r.asked, r.isHeard, func(g *Group) bool { return g.plans.sound || g.plans.original && !r.hasNoCopy(g) })
}

// unwitnessed returns the groups that may not go by what they have.
func (r reading) unwitnessed(l *levelling) []*Group {
	if !l.forUse || !r.lacksWitness() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.asked), func(g *Group) bool { return !g.needsWitness() })
}

// mayBeOld reports that only restored groups have the highest copy, or none has any, and that a silent group may know better.
// Before format 11 no group is original, and each is believed when it says that there is no such plan.
func (r reading) mayBeOld(highest command.PlanCopy) bool {
	if highest == nil {
		return r.lacksWitness() && slices.ContainsFunc(r.asked, func(g *Group) bool { return g.plans.original })
	}
	return r.lacksWitness() && !slices.ContainsFunc(r.asked, func(g *Group) bool {
		return !g.needsWitness() && r.replyOf(g).PlanCopy().Compare(highest) == 0
	})
}

// lacksWitness takes which groups have been heard, and which of those can bear witness.
func lacksWitness(groups []*Group, isHeard, mayWitness func(*Group) bool) bool {
	isSilent := func(g *Group) bool { return !isHeard(g) }
	isWitness := func(g *Group) bool { return isHeard(g) && mayWitness(g) }
	return slices.ContainsFunc(groups, isSilent) && !slices.ContainsFunc(groups, isWitness)
}
