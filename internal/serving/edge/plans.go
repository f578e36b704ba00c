package edge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var errPlansNotLevel = errors.New("a group is down or full, a plan from format 8 must be set again, or this edge's user is no admin")

// RepairPlans gives groups the changes of plans and tiers that they have missed, until the edge is closed.
func (e *Edge) RepairPlans() {
	var seen sightings
	for tick := time.Tick(timeouts.PlansApart / 10); ; {
		select {
		case <-e.life.Done():
			return
		case <-tick:
		}
		e.mu.Lock()
		differences := e.router.PlanDifferences()
		e.mu.Unlock()
		lasting := seen.note(time.Now(), differences)
		if lasting == nil {
			continue
		}
		e.config.Log.Warn("the groups have different plans; giving each the newest")
		lasting.dueAt = time.Time{} // what is left after that has no versions, and needs an admin
		if err := e.levelPlans(e.life); err != nil {
			e.config.Log.Error("the groups' plans could not be made alike", "cause", err)
			lasting.dueAt = time.Now().Add(timeouts.PlansAgain)
		}
	}
}

// sightings has each way in which the groups' plans have lately differed. A change on its way makes
// them differ in a new way for a moment, which must neither cause a repair nor put one off.
type sightings []*sighting

type sighting struct {
	differences   []uint64
	lastAt, dueAt time.Time
}

// note returns the sighting of these differences if its repair is due.
func (all *sightings) note(now time.Time, differences []uint64) *sighting {
	if differences == nil {
		*all = nil
		return nil
	}
	s := &sighting{differences: differences, dueAt: now.Add(timeouts.PlansApart)}
	if at := slices.IndexFunc(*all, func(o *sighting) bool { return slices.Equal(o.differences, differences) }); at >= 0 {
		s = (*all)[at]
	} else {
		*all = append(*all, s)
	}
	s.lastAt = now
	*all = slices.DeleteFunc(*all, func(o *sighting) bool { return now.Sub(o.lastAt) > timeouts.PlansAgain })
	if s.dueAt.IsZero() || now.Before(s.dueAt) {
		return nil
	}
	return s
}

// levelPlans goes on past a group that is down, since the others can still give each other theirs.
func (e *Edge) levelPlans(ctx context.Context) error {
	e.mu.Lock()
	repair := e.router.BeginRepair()
	e.mu.Unlock()
	pages, unlisted := overGroups(ctx, e.known, each(func(g *group) page { return e.plansOf(ctx, g) }))
	failure := unlisted
	levelled := map[string]bool{}
	for _, p := range pages {
		for _, name := range p.items {
			if !levelled[string(name)] && !e.levelPlan(ctx, repair, name) {
				failure = errPlansNotLevel
			}
			levelled[string(name)] = true
		}
	}
	if !e.levelPlan(ctx, repair, []byte(command.AllTiers)) {
		failure = errPlansNotLevel
	}
	if unlisted == nil && ctx.Err() == nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		repair.End()
	}
	return failure
}

// plansOf returns all their names as one page.
func (e *Edge) plansOf(ctx context.Context, g *group) (all page) {
	for more := true; more && all.err == nil; more = all.number != 0 {
		l := command.Listing{Of: command.Plans, Count: 100, Cursor: all.number}
		asking, cancel := context.WithTimeout(ctx, timeouts.NativeBrowse)
		p := e.browse(asking, g, func(ctx context.Context, c *upstream.Client) (p page) {
			p.number, p.items, p.err = c.List(ctx, l)
			return p
		})
		cancel()
		for _, item := range p.items {
			all.items = append(all.items, command.ListedName(item))
		}
		all.number, all.err = p.number, p.err
	}
	return all
}

func (e *Edge) levelPlan(ctx context.Context, repair *route.Repair, name []byte) (ok bool) {
	done := make(chan bool, 1)
	e.mu.Lock()
	repair.Level(e.now(), name, func(ok bool) { done <- ok })
	e.mu.Unlock()
	e.inbox.loop.Wake()
	select {
	case ok = <-done:
	case <-ctx.Done():
	}
	return ok
}
