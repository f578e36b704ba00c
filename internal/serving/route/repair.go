package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A group may have missed a change of a plan, because that was interrupted, or because the group has been restored.
// Pongs have a hash of each group's plans, and an edge levels every plan if those stay apart (edge/plans.go).
//
// That takes a while. So from the moment at which a Router meets a cluster, or finds one again, until it has seen the hashes agree, it
// levels each plan before it lets the first command use it. It cannot tell which plans a script will use, so it forbids that any.

// mostLevelled bounds the names that are remembered, since a client may make them up.
const mostLevelled = 1 << 14

// plansSeen is what a Router knows of one group's plans.
type plansSeen struct {
	// hash is from the last ready pong, if its cluster has told any. fresh means that it came after the doubt began.
	hash        uint64
	told, fresh bool
	// format is the highest in those pongs, since a replica that restarts may tell of a lower one.
	format format.Number
	// suspect tells reviewPlans to begin one.
	suspect bool
	// matched means that the hash has once been that of all the other groups, or that a Repair has left it the newest of every plan.
	matched bool
}

// heldBack is a source's commands that wait for plans to be levelled, and those behind them.
type heldBack struct {
	queue []submission
	// lacking has the outcome for each plan of those that are being let go.
	lacking map[string][]*Group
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
		g.plans.matched = g.plans.matched || !p.doubted[g]
	}
}

// reviewPlans begins a doubt or ends it.
func (r *Router) reviewPlans() {
	if slices.ContainsFunc(r.inUse, func(g *Group) bool { return g.plans.suspect }) {
		r.levelled, r.beingLevelled = map[string]bool{}, map[string][]func(time.Duration, []*Group){}
		for _, g := range r.inUse {
			g.plans.suspect, g.plans.fresh = false, false
		}
	}
	if r.levelled != nil && !slices.ContainsFunc(r.inUse, func(g *Group) bool { return !g.plans.fresh || g.plans.hash != r.inUse[0].plans.hash }) {
		r.levelled = nil
		for _, g := range r.inUse {
			g.plans.matched = true
		}
	}
}

// mayHaveOldPlans reports a cluster that may have been promoted or restored without an acknowledged change.
func (r *Router) mayHaveOldPlans(g *Group) bool {
	return !g.plans.matched && g.successions > 0 && r.ordersPlans() && (!g.plans.told || r.PlanDifferences() != nil)
}

// comparePlans asks all groups for their hashes at once while they seem to differ, since pongs from different moments may have a change between them.
func (r *Router) comparePlans(now time.Duration) (next time.Duration) {
	if r.levelled == nil || r.PlanDifferences() == nil {
		r.comparison.rest = 0
		return never
	}
	if c := &r.comparison; now >= c.dueAt {
		c.rest = min(2*c.rest+time.Millisecond, timeouts.PlansApart/10)
		c.dueAt = now + c.rest
		for _, g := range r.inUse {
			g.Input().PingAll(now)
		}
	}
	return r.comparison.dueAt
}

// doubtedPlans returns the names of those that some commands must wait for.
func (r *Router) doubtedPlans(commands submit.Pack) (names []string) {
	if r.reviewPlans(); r.levelled == nil || !r.ordersPlans() {
		return nil
	}
	for _, cmd, rest, ok := commands.Next(); ok; _, cmd, rest, ok = rest.Next() {
		for op := range command.Command(cmd).Ops() {
			for name := range op.Plans {
				if !r.levelled[string(name)] {
					names = append(names, string(name))
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// holdBack reports whether it has taken the commands.
func (r *Router) holdBack(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) bool {
	if len(s.held.queue) == 0 && r.doubtedPlans(commands) == nil {
		return false
	}
	s.held.queue = append(s.held.queue, submission{s, slices.Clone(commands), terms, now})
	if len(s.held.queue) == 1 {
		r.levelFor(now, s)
	}
	return true
}

// levelFor levels the plans of all that a source has queued so far, and then lets that go.
func (r *Router) levelFor(now time.Duration, s *Source) {
	var commands submit.Pack
	for _, held := range s.held.queue {
		commands = append(commands, held.commands...)
	}
	count, names, lacking := len(s.held.queue), r.doubtedPlans(commands), map[string][]*Group{}
	for _, name := range names {
		r.levelForUse(now, name, func(now time.Duration, groups []*Group) {
			if lacking[name] = groups; len(lacking) == len(names) {
				r.release(now, s, count, lacking)
			}
		})
	}
	if len(names) == 0 {
		r.release(now, s, count, nil)
	}
}

// levelForUse levels a plan once for all the sources that wait for it in this doubt. Every gateway may be waiting for the tiers.
func (r *Router) levelForUse(now time.Duration, name string, then func(time.Duration, []*Group)) {
	levelled, waiting := r.levelled, r.beingLevelled
	if waiting[name] = append(waiting[name], then); len(waiting[name]) > 1 {
		return
	}
	r.level(now, levelling{name: []byte(name), forUse: true}, func(now time.Duration, lacking []*Group) {
		if len(levelled) >= mostLevelled {
			clear(levelled)
		}
		levelled[name] = !slices.ContainsFunc(lacking, (*Group).serves)
		due := waiting[name]
		delete(waiting, name)
		for _, then := range due {
			then(now, lacking)
		}
	})
}

func (r *Router) release(now time.Duration, s *Source, count int, lacking map[string][]*Group) {
	s.held.lacking = lacking
	for _, held := range s.held.queue[:count] {
		if !s.closed {
			r.divide(now, s, held.commands, held.terms.After(now-held.at))
		}
	}
	s.held = heldBack{queue: slices.Delete(s.held.queue, 0, count)}
	if len(s.held.queue) > 0 {
		r.levelFor(now, s)
	}
}

// usesOldPlan reports that a command names a plan which could not be brought up to date in its group.
func (h *heldBack) usesOldPlan(cmd command.Command, g *Group) bool {
	for op := range cmd.Ops() {
		for name := range op.Plans {
			if slices.Contains(h.lacking[string(name)], g) {
				return true
			}
		}
	}
	return false
}
