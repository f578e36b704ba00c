package edge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var errPlansNotLevel = errors.New("a group is down or full, a plan from format 8 must be set again, or this edge's user is no admin")

// RepairPlans gives groups the changes of plans that they have missed, until the edge is closed.
func (e *Edge) RepairPlans() {
	var seen []uint64
	var dueAt time.Time
	for tick := time.Tick(timeouts.PlansApart / 10); ; {
		select {
		case <-e.life.Done():
			return
		case <-tick:
		}
		e.mu.Lock()
		differences := e.router.PlanDifferences()
		e.mu.Unlock()
		if !slices.Equal(differences, seen) {
			// A change of another plan alters the differences for a moment, and must not put the repair off.
			if soon := time.Now().Add(timeouts.PlansApart); seen == nil || dueAt.IsZero() || dueAt.After(soon) {
				dueAt = soon
			}
			seen = differences
		}
		if seen == nil || dueAt.IsZero() || time.Now().Before(dueAt) {
			continue
		}
		e.config.Log.Warn("the groups have different plans; giving each the newest")
		dueAt = time.Time{} // what is left after that has no versions, and needs an admin
		if err := e.levelPlans(e.life); err != nil {
			e.config.Log.Error("the groups' plans could not be made alike", "cause", err)
			dueAt = time.Now().Add(timeouts.PlansAgain)
		}
	}
}

// levelPlans goes on past a group that is down, since the others can still give each other theirs.
func (e *Edge) levelPlans(ctx context.Context) error {
	pages, failure := overGroups(ctx, e.known, each(func(g *group) page { return e.plansOf(ctx, g) }))
	levelled := map[string]bool{}
	for _, p := range pages {
		for _, name := range p.items {
			if !levelled[string(name)] && !e.levelPlan(ctx, name) {
				failure = errPlansNotLevel
			}
			levelled[string(name)] = true
		}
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
			_, fields, _ := command.Reply(item).CutArray()
			name, _, _ := fields.Next()
			all.items = append(all.items, name.Bytes)
		}
		all.number, all.err = p.number, p.err
	}
	return all
}

func (e *Edge) levelPlan(ctx context.Context, name []byte) (ok bool) {
	done := make(chan bool, 1)
	e.mu.Lock()
	e.router.LevelPlan(e.now(), name, func(ok bool) { done <- ok })
	e.mu.Unlock()
	e.inbox.loop.Wake()
	select {
	case ok = <-done:
	case <-ctx.Done():
	}
	return ok
}
