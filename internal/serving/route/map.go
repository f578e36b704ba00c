package route

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Stage says how much a Router knows.
type Stage uint8

const (
	// Whole is for one cluster that is no group. It gets every command.
	Whole Stage = iota
	// Learning lasts until each group has been heard or is down. Commands wait, since the set may yet prove wrong.
	Learning
	// Mapped means that those which have been heard fit together.
	Mapped
	// Wrong means that they do not. Every command is refused, since nobody can tell which of them was meant.
	Wrong
)

// View is what a Router knows at one time. It never changes, so any goroutine may use it.
type View struct {
	Stage Stage
	// Map is there when it is Mapped, unless no group has been heard.
	Map *slot.Map
	// Fault says why it is Wrong.
	Fault error
	// InUse lists the groups that have slots, or may have.
	InUse []int
}

// owner returns where a command of some slot would go, or -1.
func (v *View) owner(at slot.Slot) (group int) {
	if v.Stage == Whole {
		return 0
	} else if v.Map == nil || at >= slot.Count {
		return -1
	}
	group, _ = v.Map.Owner(at)
	return group
}

func (v *View) refusal() command.Reply {
	if v.Fault == nil {
		return command.GroupDown
	}
	return command.AppendError(nil, command.CodeClusterDown, v.Fault.Error())
}

// View returns the same pointer until something changes.
func (r *Router) View() *View { return r.view }

// word is what a replica has said of its cluster.
type word struct {
	cluster   uint64
	ownership *slot.Ownership
}

// Hear takes what came with a pong, after the session client has had that.
func (g *Group) Hear(replica int, pong session.Pong, ownership *slot.Ownership) {
	said := word{pong.Cluster, ownership}
	// A replica on an empty folder learns its cluster's name before it learns whether that is a group.
	// And a child's may once have been a voter of its parent.
	unsure := ownership == nil || g.parent != nil && ownership.Born != g.claim.Born
	if pong.Cluster == 0 || unsure && !pong.Ready || g.said[replica] == said {
		return
	}
	g.said[replica] = said
	g.weighWords()
}

// Repoint is session.Client's.
func (g *Group) Repoint(replica int, address string) {
	if g.Input().Repoint(replica, address); replica == len(g.said) {
		g.said = append(g.said, word{})
	}
}

// HearSlots takes a replica's news between two pongs.
func (g *Group) HearSlots(replica int, ownership *slot.Ownership) {
	g.said[replica].ownership = ownership
	g.weighWords()
}

func (g *Group) weighWords() {
	claim := g.claim
	claim.Heard, claim.Ownership = false, nil
	for _, w := range g.said {
		if w.cluster != 0 && w.cluster == g.client.Cluster() && (!claim.Heard || isNewer(w.ownership, claim.Ownership)) {
			claim.Heard, claim.Ownership = true, w.ownership
		}
	}
	if claim.Heard != g.claim.Heard || claim.Ownership.Encode() != g.claim.Ownership.Encode() {
		g.claim, g.changed = claim, true
	}
	// Nobody has typed a child's addresses, and they may lead to its successor before the parent tells of that.
	if mixed := g.parent == nil && !claim.Heard && areOfSeveralGroups(g.said); mixed != g.mixed {
		g.mixed, g.changed = mixed, true
	}
}

// areOfSeveralGroups needs every word, since one that is missing may yet make a majority.
func areOfSeveralGroups(said []word) bool {
	return !slices.Contains(said, word{}) &&
		slices.ContainsFunc(said, func(w word) bool { return w.ownership.Encode() != said[0].ownership.Encode() })
}

func isNewer(a, b *slot.Ownership) bool { return a != nil && (b == nil || a.Version > b.Version) }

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
	if len(r.inUse) == 1 && !r.groups[0].claim.Ownership.HasSlots() && !r.groups[0].mixed {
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
	return &View{Stage: Mapped, Map: m}
}

func (r *Router) setView(now time.Duration, view *View) {
	for _, g := range r.inUse {
		view.InUse = append(view.InUse, g.index)
	}
	// What was queued for a whole cluster has not been looked at. If it was never one, Envoy's keys lack their tags.
	unfit := view.Stage == Wrong || r.view.Stage == Whole && view.Map != nil && view.Map.Origin == 0
	if r.view.Stage == Whole && view.Map != nil {
		r.groups[0].Input().DoubtEarlier(now, func(cmd command.Command) bool {
			return len(r.inUse) > 1 && view.Map.Of(cmd) == slot.Every && !cmd.IsAcknowledgement()
		})
	}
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
