package edge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var errPlansNotLevel = errors.New("a group is down or full, a plan from format 8 must be set again, or this edge's user is no admin")

// RepairPlans gives groups the changes of plans and tiers that they have missed, until the edge is closed.
func (e *Edge) RepairPlans() {
	var seen sightings
	for tick := time.Tick(timeouts.PlansApart / 10); ; {
		select {
		case <-e.Uplink.Life().Done():
			return
		case <-tick:
		}
		var differences []uint64
		e.Uplink.Between(func(s *uplink.State) { differences = s.Router.PlanDifferences() })
		lasting := seen.note(time.Now(), differences)
		if lasting == nil {
			continue
		}
		e.log.Warn("the groups have different plans; giving each the newest")
		lasting.dueAt = time.Time{} // what is left after that has no versions, and needs an admin
		if err := e.levelPlans(e.Uplink.Life()); err != nil {
			e.log.Error("the groups' plans could not be made alike", "cause", err)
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
	var repair *route.Repair
	e.Uplink.Between(func(s *uplink.State) { repair = s.Router.BeginRepair() })
	pages, unlisted := e.Uplink.EachGroup(ctx, func(g *uplink.Group) uplink.Page { return e.plansOf(ctx, g) })
	failure := unlisted
	levelled := map[string]bool{}
	for _, p := range pages {
		for _, name := range p.Items {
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
		e.Uplink.Between(func(*uplink.State) { repair.End() })
	}
	return failure
}

// plansOf returns all their names as one page.
func (e *Edge) plansOf(ctx context.Context, g *uplink.Group) (all uplink.Page) {
	for more := true; more && all.Err == nil; more = all.Number != 0 {
		l := command.Listing{Of: command.Plans, Count: 100, Cursor: all.Number}
		asking, cancel := context.WithTimeout(ctx, timeouts.NativeBrowse)
		p := e.Uplink.Ask(asking, g, func(ctx context.Context, c *upstream.Client) (p uplink.Page) {
			p.Number, p.Items, p.Err = c.List(ctx, l)
			return p
		})
		cancel()
		for _, item := range p.Items {
			all.Items = append(all.Items, command.ListedName(item))
		}
		all.Number, all.Err = p.Number, p.Err
	}
	return all
}

func (e *Edge) levelPlan(ctx context.Context, repair *route.Repair, name []byte) (ok bool) {
	done := make(chan bool, 1)
	e.Uplink.Between(func(s *uplink.State) { repair.Level(s.Elapsed(), name, func(ok bool) { done <- ok }) })
	e.Uplink.Wake()
	select {
	case ok = <-done:
	case <-ctx.Done():
	}
	return ok
}
