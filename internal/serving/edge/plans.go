package edge

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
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
			seen, dueAt = differences, time.Now().Add(timeouts.PlansApart)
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

func (e *Edge) levelPlans(ctx context.Context) (failure error) {
	l := command.Listing{Of: command.Plans, Count: 100}
	for more := true; more; more = l.Cursor != 0 {
		asking, cancel := context.WithTimeout(ctx, timeouts.NativeBrowse)
		next, items, err := e.List(asking, l)
		cancel()
		if err != nil {
			return err
		}
		for _, item := range items {
			_, fields, _ := command.Reply(item).CutArray()
			if name, _, _ := fields.Next(); !e.levelPlan(ctx, name.Bytes) {
				failure = errPlansNotLevel
			}
		}
		l.Cursor = next
	}
	return failure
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
