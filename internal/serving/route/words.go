package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file makes a group's claim from what its replicas say.

// word is what a replica has said of its cluster.
type word struct {
	heard     bool
	cluster   uint64
	ownership *slot.Ownership
}

// LinkUp is session.Client's, with the slots that came with the hello.
func (g *Group) LinkUp(now time.Duration, replica int, pong session.Pong, ownership *slot.Ownership) {
	pong = g.vet(now, replica, pong, ownership)
	g.Input().LinkUp(now, replica, pong)
	g.hear(now, replica, pong, ownership)
}

// Pong is session.Client's, with the last slots that the link has told of.
func (g *Group) Pong(now time.Duration, replica int, pong session.Pong, ownership *slot.Ownership) {
	pong = g.vet(now, replica, pong, ownership)
	g.Input().Pong(now, replica, pong)
	g.hear(now, replica, pong, ownership)
}

// vet leaves a stranger neither a name nor readiness, so that it gets no command and has no say.
func (g *Group) vet(now time.Duration, replica int, pong session.Pong, o *slot.Ownership) session.Pong {
	pong.Cluster = g.client.NameOf(now, replica, pong)
	if g.isTorn(pong.Cluster, o) || g.parent != nil && !g.mayBeChild(pong.Cluster, o) {
		pong.Cluster, pong.Ready = 0, false
	}
	if o != nil {
		pong.Skews.Store = &o.Store
	}
	pong.Vouched = g.isSurelyMeant(pong, o)
	return pong
}

// isSurelyMeant lets one address do for a group: it is the very child that its parent has named, or a group of the store
// that was named and no restored copy, which would bear that name too.
func (g *Group) isSurelyMeant(pong session.Pong, o *slot.Ownership) bool {
	if g.parent != nil {
		return pong.Cluster == g.firstName
	}
	return pong.Original && o != nil && g.store != "" && o.Name == g.store
}

// isTorn reports a parent's name with its child's slots, which a replica of release 0.2 may say as it goes from one to the other.
func (g *Group) isTorn(cluster uint64, o *slot.Ownership) bool {
	return g.claim.Heard && cluster == g.claim.Cluster && o != nil && o.Born != bornOf(g.claim.Ownership)
}

func bornOf(o *slot.Ownership) uint64 {
	if o == nil {
		return 0
	}
	return o.Born
}

func (g *Group) hear(now time.Duration, replica int, pong session.Pong, ownership *slot.Ownership) {
	// A follower tells of no slots, and a replica on an empty folder learns its cluster's name before them.
	if pong.Ready || pong.Cluster != 0 && ownership != nil {
		if last := g.said[replica]; last.cluster != pong.Cluster {
			g.bequeath(last)
		}
		g.said[replica] = word{true, pong.Cluster, ownership}
	}
	earlier := cmp.Or(g.member.Cluster, g.firstName)
	g.weighWords() // any pong may have made a majority for a cluster
	if earlier != 0 && g.claim.Heard && g.claim.Cluster != earlier {
		g.noteSuccessor(now)
	}
	if pong.Ready && g.claim.Heard && pong.Cluster == g.claim.Cluster {
		if !g.plans.told { // one that has been founded anew, in place of a lost one, begins with no plans
			g.plans.original = g.plans.original || pong.Original && pong.Plans != 0 && !g.hasSucceeded
		}
		g.plans.isCopy = !pong.Original && pong.Format >= format.Eleven
		g.plans.hash, g.plans.told, g.plans.fresh = pong.Plans, true, true
		g.plans.format, g.election = max(g.plans.format, pong.Format), pong.Election
	}
}

// noteSuccessor refuses what has waited for the cluster before, since it was let through by that one's plans.
func (g *Group) noteSuccessor(now time.Duration) {
	g.hasSucceeded = true
	if g.claim.Ownership.IsGroup() { // a lone cluster has no other plans to go by
		g.Input().GiveUp(now, command.GroupDown)
	}
}

// bequeath keeps the last word of a replica that has left its cluster. The others there may have retired, and told of no slots since.
func (g *Group) bequeath(last word) {
	for i, w := range g.said {
		if w.heard && w.cluster == last.cluster && isNewer(last.ownership, w.ownership) {
			g.said[i] = last
		}
	}
}

// HearSlots takes a replica's news between two pongs. If that has gone to another group, its next pong will say so.
func (g *Group) HearSlots(replica int, ownership *slot.Ownership) {
	if said := &g.said[replica]; said.heard && ownership != nil && ownership.Born == bornOf(said.ownership) {
		said.ownership = ownership
		g.weighWords()
	}
}

// Repoint is session.Client's.
func (g *Group) Repoint(replica int, address string) {
	if g.Input().Repoint(replica, address); replica == len(g.said) {
		g.said = append(g.said, word{})
	}
}

func (g *Group) weighWords() {
	var best word
	for _, w := range g.said {
		switch {
		case !w.heard || w.cluster != g.client.Cluster():
		case !best.heard || isNewer(w.ownership, best.ownership):
			best = w
		case w.ownership != nil && !isNewer(best.ownership, w.ownership):
			best.ownership = withPrefixesOf(w.ownership, best.ownership)
		}
	}
	if !best.heard {
		best.cluster = g.firstName
	}
	c := &g.claim
	if best.heard != c.Heard || best.cluster != c.Cluster || best.ownership != c.Ownership && best.ownership.Encode() != c.Ownership.Encode() {
		g.changed = true
	}
	if best.cluster != c.Cluster {
		g.plans = plansSeen{suspect: true}
	}
	c.Heard, c.Cluster, c.Ownership = best.heard, best.cluster, best.ownership
	if best.heard {
		g.meet(best)
	}
	// Nobody has typed a child's addresses, so they are no mistake to report.
	if mixed := g.parent == nil && !best.heard && areOfSeveralGroups(g.said); mixed != g.mixed {
		g.mixed, g.changed = mixed, true
	}
}

func (g *Group) meet(w word) {
	if w.cluster != cmp.Or(g.member.Cluster, g.firstName) {
		g.successions++
	}
	g.member = session.Member{Cluster: w.cluster}
	if w.ownership.IsGroup() && w.ownership.Version > 0 { // and so no edge
		g.member.Rank = w.ownership.Tag()
	}
}

// areOfSeveralGroups needs every word, since one that is missing may yet make a majority.
func areOfSeveralGroups(said []word) bool {
	return !slices.Contains(said, word{}) &&
		slices.ContainsFunc(said, func(w word) bool { return w.ownership.Encode() != said[0].ownership.Encode() })
}

func isNewer(a, b *slot.Ownership) bool { return a != nil && (b == nil || a.Version > b.Version) }

// withPrefixesOf allows for replicas that show this user different prefixes, since only some have read its new rights.
func withPrefixesOf(other, o *slot.Ownership) *slot.Ownership {
	store, fits := o.Store.With(other.Store)
	if !fits || slices.Equal(store.Prefixes, o.Prefixes) {
		return o
	}
	more := *o
	more.Store = store
	return &more
}
