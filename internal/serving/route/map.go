package route

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Stage says how much a Router knows.
type Stage uint8

const (
	// Learning lasts until each group has been heard, or is one of several and down. Commands wait, since the set may yet prove wrong.
	Learning Stage = iota
	// Whole is for one cluster that has said that it is no group. It gets every command.
	Whole
	// Mapped means that those which have been heard fit together.
	Mapped
	// Wrong means that they do not. Every command is refused, since nobody can tell which of them was meant.
	Wrong
)

// View is what a Router knows at one time. It never changes, so any goroutine may use it.
type View struct {
	Stage Stage
	// Map is there when it is Mapped, unless too few groups have been heard to tell which store is meant.
	Map *slot.Map
	// Fault says why it is Wrong.
	Fault error
	// InUse lists the groups that have slots, or may have.
	InUse []int
	// Members are those that have ever been heard. Successions counts the times that one has turned out to be a cluster which was not expected.
	Members     []session.Member
	Successions int
}

// passesOn reports that commands need no look at their keys. A lone cluster's session client keeps them until that has been heard.
func (v *View) passesOn() bool { return v.Stage == Whole || v.Stage == Learning && len(v.InUse) == 1 }

// owner returns where a command of some slot would go, or -1.
func (v *View) owner(at slot.Slot) (group int) {
	if v.passesOn() {
		return 0
	} else if v.Map == nil || at >= slot.Count {
		return -1
	}
	group, _ = v.Map.Owner(at)
	return group
}

// GroupOf returns where a command would go, or -1.
func (v *View) GroupOf(cmd command.Command) int {
	if v.Map == nil {
		return v.owner(slot.Count)
	}
	return v.owner(v.Map.Of(cmd))
}

// ownerOf is owner for a command.
func (v *View) ownerOf(cmd command.Command) (group int) {
	if v.Map == nil {
		return v.owner(slot.Any)
	}
	return v.owner(v.Map.Of(cmd))
}

func (v *View) refusal() command.Reply {
	if v.Fault == nil {
		return command.GroupDown
	}
	return command.AppendError(nil, command.CodeClusterDown, v.Fault.Error())
}

// View returns the same pointer until something changes.
func (r *Router) View() *View { return r.view }

// review makes the view again if a group has news.
func (r *Router) review(now time.Duration) {
	changed, awaited := false, false
	for _, g := range r.groups {
		changed, g.changed = changed || g.changed, false
		awaited = awaited || g.claim.Born == 0 && !g.claim.Heard && !g.Down()
	}
	if !changed {
		return
	}
	if r.view.Stage != Learning || !awaited {
		r.followSplits(now)
	}
	if view := r.judge(); view.Stage == Wrong || r.view.Stage != Learning || !awaited {
		r.setView(now, view)
	}
}

func (r *Router) judge() *View {
	switch lone := r.groups[0]; {
	case len(r.inUse) > 1 || lone.mixed:
	case !lone.claim.Heard:
		return &View{Stage: Learning}
	case !lone.claim.Ownership.HasSlots():
		return &View{Stage: Whole}
	}
	claims := make([]slot.Claim, len(r.groups))
	for i, g := range r.groups {
		if claims[i] = g.claim; !g.inUse() {
			claims[i] = slot.Claim{Given: slot.Set{}}
		} else if g.mixed {
			return &View{Stage: Wrong, Fault: fmt.Errorf("the addresses of %s lead to different groups; put commas between a group's replicas, and a slash between groups", g.claim.Who)}
		}
	}
	m, err := slot.NewMap(claims)
	if m != nil && r.store != "" && m.Name != r.store {
		err = fmt.Errorf("the groups belong to store %s, and not to %s", m.Name, r.store)
	}
	if err != nil {
		return &View{Stage: Wrong, Fault: err}
	}
	if m == nil || !r.confirmStore(m.Name) {
		return &View{Stage: Mapped}
	}
	return &View{Stage: Mapped, Map: m}
}

// confirmStore does for a store what a session client does for a cluster. Unless it was named, more than half
// of the groups that were given must have borne its name. Those that answer might otherwise be a mistake in the list.
func (r *Router) confirmStore(name string) bool {
	lead := 0
	for _, g := range r.groups {
		switch {
		case g.parent != nil:
		case g.claim.Heard || r.isNamed(g):
			lead++
		default:
			lead--
		}
	}
	if name == r.store || lead > 0 {
		r.confirmed = name
	}
	return name == r.confirmed
}

func (r *Router) setView(now time.Duration, view *View) {
	for _, g := range r.inUse {
		view.InUse = append(view.InUse, g.index)
		if g.member.Rank != 0 {
			view.Members = append(view.Members, g.member)
		}
	}
	for _, g := range r.groups {
		view.Successions += g.successions
	}
	// What was queued for a whole cluster has not been looked at. If it was never one, Envoy's keys lack their tags.
	unfit := view.Stage == Wrong || r.view.Stage == Whole && view.Map != nil && view.Map.Origin == 0
	if r.view = view; unfit {
		for _, g := range r.groups {
			g.Input().GiveUp(now, view.refusal())
		}
	}
	for _, early := range r.early {
		if !early.source.closed {
			r.Submit(now, early.source, early.commands, early.terms.After(now-early.at))
		}
	}
	r.early, r.timekeeper.until = nil, 0
}
