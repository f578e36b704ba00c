package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// A group may have missed a change of a plan, because that was interrupted, or because the group has been restored.
// Pongs have a hash of each group's plans, and an edge levels every plan if those stay apart (edge/plans.go).
//
// That takes a while. An interrupted change has not been acknowledged, so nobody need wait for it. But a group that stems from a restore
// or a promotion may lack one that has been. So unless a group says that it is original, a Router doubts it until it has seen the hashes agree.
// Meanwhile it levels each plan before that group's commands use it (held.go). It cannot tell which plans a script will use, so it forbids that any.

// mostLevelled bounds the names that are remembered, since a client may make them up.
const mostLevelled = 1 << 14

// plansSeen is what a Router knows of one group's plans.
type plansSeen struct {
	// hash is from the last ready pong, if its cluster has told any. fresh means that it came after the doubt began.
	hash        uint64
	told, fresh bool
	// format is the highest in those pongs, since a replica that restarts may tell of a lower one.
	format format.Number
	// suspect tells reviewPlans to begin one anew, if any group is not sound.
	suspect bool
	// sound means that it has every change that was acknowledged: it is original, its hash has
	// once been that of all the other groups, or a Repair has left it the newest of every plan.
	sound bool
}

// doubt lasts while some group is not sound.
type doubt struct {
	// levelled has the names of the plans that need no more levelling, and underWay those of the plans that are getting it.
	levelled, underWay map[string]bool
	// The groups are next asked for their hashes at askAt, after a rest.
	askAt, rest time.Duration
}

// PlanDifferences is nil if the groups that serve have the same plans, or keep no versions by which to mend that.
// Otherwise it stays the same for as long as they differ in the same way.
func (r *Router) PlanDifferences() (differences []uint64) {
	var first *Group
	for _, g := range r.inUse {
		switch {
		case !g.plans.told || g.Down():
		case first == nil:
			first = g
		case g.plans.hash != first.plans.hash:
			differences = append(differences, g.claim.Cluster, g.plans.hash-first.plans.hash)
		}
	}
	if differences == nil || !r.ordersPlans() {
		return nil
	}
	return differences
}

// Repair is one pass over all plans.
type Repair struct {
	router *Router
	view   *View
	// doubted are the groups that may still lack the newest copy of some plan.
	doubted map[*Group]bool
}

// BeginRepair must come before the plans are listed.
func (r *Router) BeginRepair() *Repair { return &Repair{r, r.view, map[*Group]bool{}} }

// Level has done called in a later Flush, with whether every group has the newest.
func (p *Repair) Level(now time.Duration, name []byte, done func(ok bool)) {
	p.router.level(now, levelling{name: name, needsAll: true}, func(_ time.Duration, lacking []*Group) {
		for _, g := range lacking {
			p.doubted[g] = true
		}
		done(len(lacking) == 0)
	})
}

// End says that each plan of every group has been through Level. A full group that refuses a copy then casts no doubt on the others.
func (p *Repair) End() {
	r := p.router
	if r.view != p.view || slices.ContainsFunc(r.groups, func(g *Group) bool { return g.changed }) {
		return
	}
	for _, g := range r.inUse {
		g.plans.sound = g.plans.sound || !p.doubted[g]
	}
}

// reviewPlans begins a doubt or ends it.
func (r *Router) reviewPlans() {
	before := r.doubt
	switch {
	case !slices.ContainsFunc(r.inUse, (*Group).isDoubted):
		r.doubt = nil
	case r.doubt == nil || slices.ContainsFunc(r.inUse, func(g *Group) bool { return g.plans.suspect }):
		r.doubt = &doubt{levelled: map[string]bool{}, underWay: map[string]bool{}}
		for _, g := range r.inUse {
			g.plans.suspect = false
			g.plans.fresh = false
		}
	case !slices.ContainsFunc(r.inUse, func(g *Group) bool { return !g.plans.fresh || g.plans.hash != r.inUse[0].plans.hash }):
		r.doubt = nil
		for _, g := range r.inUse {
			g.plans.sound = true
		}
	}
	if r.doubt != before {
		r.heldDueAt = 0
	}
}

func (g *Group) isDoubted() bool { return !g.plans.sound }

// mayHaveOldPlans reports a cluster that may have been promoted or restored without an acknowledged change.
func (r *Router) mayHaveOldPlans(g *Group) bool {
	return g.isDoubted() && r.ordersPlans() && (!g.plans.told || r.PlanDifferences() != nil)
}

// comparePlans asks all groups for their hashes at once when a doubt begins. It
// does so again while they seem to differ, since pongs from different moments may have a change between them.
func (r *Router) comparePlans(now time.Duration) (next time.Duration) {
	d := r.doubt
	if d == nil || len(r.inUse) == 1 || d.rest > 0 && r.PlanDifferences() == nil {
		return never
	}
	if now >= d.askAt {
		d.rest = min(2*d.rest+time.Millisecond, timeouts.PlansApart/10)
		d.askAt = now + d.rest
		for _, g := range r.inUse {
			g.Input().PingAll(now)
		}
	}
	return d.askAt
}

// levelForUse levels a plan once for all the commands that wait for it in this doubt. Every gateway may be waiting for the tiers.
func (r *Router) levelForUse(now time.Duration, name string) {
	d := r.doubt
	if d.underWay[name] {
		return
	}
	d.underWay[name] = true
	r.level(now, levelling{name: []byte(name), forUse: true}, func(_ time.Duration, lacking []*Group) {
		if len(d.levelled) >= mostLevelled {
			clear(d.levelled)
		}
		d.levelled[name] = !slices.ContainsFunc(lacking, (*Group).serves)
		delete(d.underWay, name)
		if d == r.doubt {
			r.noteLevelled(name, lacking)
		}
	})
}
