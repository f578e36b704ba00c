package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A group's ownership names its children for good, so the addresses of a store's first groups lead to all the
// others. The Router connects to a child once that is planned, and uses it once either side says that it has its slots.

// kin is for a group that the Router was not given, but has heard of from its parent.
type kin struct {
	parent *Group
	// parentName is that of the cluster which planned it, and firstName what its own is called until it is restored.
	parentName, firstName uint64
	// begun means that it has been in use. dropped means that it was undone or replaced, or that it is one of those given.
	begun, dropped bool
}

// Dropped reports that the way to the group will not be needed again.
func (g *Group) Dropped() bool { return g.dropped && g.client.Idle() }

func (g *Group) isKnown() bool { return g.claim.Heard || g.claim.Given != nil }

// mayBeChild judges who answers at a child's addresses. Those may be followers of the parent still, or have been put to another
// use since. So only a Router that has met the child itself there takes a restored copy for its successor.
func (g *Group) mayBeChild(cluster uint64, o *slot.Ownership) bool {
	return cluster == g.firstName || g.member.Cluster != 0 && cluster != g.parentName && bornOf(o) == g.claim.Born
}

func (g *Group) inUse() bool {
	if g.parent == nil {
		return !g.replaced
	}
	return !g.dropped && g.isKnown()
}

// followSplits brings the groups into line with what they say of their children.
func (r *Router) followSplits(now time.Duration) {
	for _, parent := range r.groups {
		if o := parent.claim.Ownership; o != nil && parent.inUse() {
			for _, child := range o.Children {
				r.follow(parent, child)
			}
		}
	}
	r.inUse = nil
	for _, g := range r.groups {
		switch {
		case g.parent == nil:
			g.replaced = slices.ContainsFunc(r.groups, func(parent *Group) bool { return parent.disowns(g.claim.Cluster, bornOf(g.claim.Ownership)) })
			if g.replaced {
				g.Input().Disown(now, command.GroupDown)
			}
		case g.dropped:
		case g.parent.disowns(g.firstName, g.claim.Born):
			g.dropped = true
			g.Input().Disown(now, command.GroupDown)
		default:
			g.dropped = r.wasGiven(g.claim.Born)
		}
		if !g.inUse() {
			continue
		}
		if r.inUse = append(r.inUse, g); g.parent != nil && !g.begun {
			g.begun, g.lookedAt = true, now
			g.plans.sound = g.plans.sound || g.successions == 0 && g.parent.plans.sound // it has its parent's plans
			g.plans.original = g.plans.original || g.successions == 0 && g.parent.plans.original
			g.Input().Succeed(now, g.parent.client)
		}
	}
}

func (r *Router) follow(parent *Group, child slot.Child) {
	i := slices.IndexFunc(r.groups, func(g *Group) bool { return g.claim.Born == child.Born })
	if i < 0 {
		if len(child.Addresses) == 0 || r.wasGiven(child.Born) || len(r.groups) >= 2*slot.MaxGroups {
			return
		}
		if child.State != slot.Planned && r.mayHaveBeenGiven(child) {
			return
		}
		g := r.Reach(child.Addresses)
		i, r.groups = len(r.groups), append(slices.Clip(r.groups), g)
		g.index, g.parent, g.claim.Born = i, parent, child.Born
		g.parentName, g.firstName = parent.claim.Cluster, slot.ChildName(parent.claim.Cluster, child.Born)
		g.claim.Cluster = g.firstName
		g.claim.Succeeds = child.Succeeds
	}
	if child.State != slot.Planned {
		r.groups[i].claim.Given = child.Ranges
	}
}

// isNamed reports that some group tells of a child at one of this one's addresses.
func (r *Router) isNamed(g *Group) bool {
	return slices.ContainsFunc(r.children(), func(child slot.Child) bool { return r.places.overlap(g.addresses, child.Addresses) })
}

// children are all that the groups tell of.
func (r *Router) children() (all []slot.Child) {
	for _, g := range r.groups {
		if o := g.claim.Ownership; o != nil {
			all = append(all, o.Children...)
		}
	}
	return all
}

// disowns reports that this very cluster planned a child, and has since undone or replaced it.
func (g *Group) disowns(cluster, born uint64) bool {
	o := g.claim.Ownership
	return born != 0 && o.VersionOrZero() > born && !slices.ContainsFunc(o.Children, func(c slot.Child) bool { return c.Born == born }) &&
		cluster == slot.ChildName(g.claim.Cluster, born)
}

// mayHaveBeenGiven reports that a silent group of the list may be the successor of whoever runs at a child's first addresses.
// One at another child's addresses, or that is needed for slots of which nobody else knows, cannot be that.
func (r *Router) mayHaveBeenGiven(child slot.Child) bool {
	unheard := 0
	for _, g := range r.groups {
		switch {
		case g.parent != nil || g.claim.Heard:
		case r.places.overlap(g.addresses, child.Addresses):
			return true
		case !r.isNamed(g):
			unheard++
			r.lookUp(g.addresses) // it may be a child's, spelt otherwise
			for _, other := range r.children() {
				r.lookUp(other.Addresses)
			}
		}
	}
	if unheard != 1 {
		return unheard > 1
	}
	var known []slot.Set
	for _, g := range r.groups {
		if o := g.claim.Ownership; o != nil {
			known = append(known, o.Ranges)
			for _, child := range o.Children {
				known = append(known, child.Ranges)
			}
		}
	}
	gaps := slot.SetOf(func(s slot.Slot) bool {
		return !slices.ContainsFunc(known, func(set slot.Set) bool { return set.Has(s) })
	})
	return len(gaps) == 0
}

func (r *Router) wasGiven(born uint64) bool {
	return slices.ContainsFunc(r.groups, func(g *Group) bool {
		return g.parent == nil && g.claim.Ownership != nil && g.claim.Ownership.Born == born
	})
}

// forward sends a command on that a group has handed back. The news of its new owner has come ahead of that.
func (r *Router) forward(now time.Duration, from *Group, moved session.Moved) {
	s, ok := moved.Source.Owner.(*Source)
	if !ok || s.closed {
		return
	}
	tag, cmd, _, _ := moved.Command.Next()
	if m := r.view.Map; m == nil || r.view.owner(m.Of(cmd)) == from.index {
		s.Deliver(submit.Pack(nil).Append(tag, r.view.refusal()))
		return
	}
	r.handOn(now, s, moved.Command, moved.Terms)
}
