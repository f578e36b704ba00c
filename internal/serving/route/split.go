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

var replyNoWithdrawal = command.AppendError(nil, command.CodeTryAgain, "the store has been split, and a withdrawal has no key by which to find its group")

// kin is for a group that the Router was not given, but has heard of from its parent.
type kin struct {
	parent *Group
	// begun means that it has been in use. dropped means that it was undone or replaced, or that it is one of those given.
	begun, dropped bool
}

// Dropped reports that the way to the group will not be needed again.
func (g *Group) Dropped() bool { return g.dropped && g.client.Idle() }

func (g *Group) isKnown() bool { return g.claim.Heard || g.claim.Given != nil }

// IsChild reports that the addresses which a parent has named lead to its child, and no longer to followers of its own.
func (g *Group) IsChild() bool {
	return g.parent != nil && g.claim.Ownership != nil && g.claim.Ownership.Born == g.claim.Born
}

func (g *Group) inUse() bool {
	return g.parent == nil || !g.dropped && (g.claim.Given != nil || g.IsChild())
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
		case g.parent == nil || g.dropped:
		case g.wasUndone():
			g.dropped = true
			g.Input().GiveUp(now, command.GroupDown)
		default:
			g.dropped = r.wasGiven(g.claim.Born)
		}
		if !g.inUse() {
			continue
		}
		if r.inUse = append(r.inUse, g); g.parent != nil && !g.begun {
			g.begun, g.lookedAt = true, now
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
		g := r.Reach(child.Addresses)
		i, r.groups = len(r.groups), append(slices.Clip(r.groups), g)
		g.index, g.parent, g.claim.Born = i, parent, child.Born
	}
	if child.State != slot.Planned {
		r.groups[i].claim.Given = child.Ranges
	}
}

func (g *Group) wasUndone() bool {
	o := g.parent.claim.Ownership
	return o != nil && o.Version > g.claim.Born && !slices.ContainsFunc(o.Children, func(c slot.Child) bool { return c.Born == g.claim.Born })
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
	r.Submit(now, s, moved.Command, moved.Terms)
}
