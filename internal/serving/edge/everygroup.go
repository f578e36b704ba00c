package edge

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
)

// overGroups is the way to put a question to the store. It asks again if the groups have changed meanwhile,
// since the answers may then lack what has moved. It returns the last answers, and the first error among them.
func overGroups(ctx context.Context, list func(context.Context) ([]*group, error), ask func([]*group) []page) (pages []page, err error) {
	var asked []*group
	for {
		groups, err := list(ctx)
		if err != nil || slices.Equal(groups, asked) {
			return pages, err
		}
		asked, pages = groups, ask(groups)
		for _, p := range pages {
			if p.err != nil {
				return pages, p.err
			}
		}
	}
}

// each asks all the groups at once.
func each(ask func(*group) page) func([]*group) []page {
	return func(groups []*group) []page {
		pages := make([]page, len(groups))
		var asking sync.WaitGroup
		for i, g := range groups {
			asking.Go(func() { pages[i] = ask(g) })
		}
		asking.Wait()
		return pages
	}
}

// currentView has all the news that has come so far. It waits for a first word as long as a command would.
func (e *Edge) currentView(ctx context.Context) (*route.View, error) {
	posted, began := e.news.posted.Load(), time.Now()
	err := await(ctx, func() bool {
		return e.news.published.Load() >= posted && (e.view.Load().Stage != route.Learning || time.Since(began) >= timeouts.DefaultDeadline)
	})
	view := e.view.Load()
	if view.Stage == route.Learning {
		return nil, errNoReplica
	}
	return view, cmp.Or(err, view.Fault)
}

// inOrder returns the groups by their numbers, if they are known to make a whole store.
func (e *Edge) inOrder(ctx context.Context) ([]*group, error) {
	switch view, err := e.currentView(ctx); {
	case err != nil:
		return nil, err
	case view.Order() == nil:
		return nil, errGroupDown
	default:
		return e.groupsAt(view.Order()), nil
	}
}

// known returns the groups of a confirmed store, of which some may never have answered.
func (e *Edge) known(ctx context.Context) ([]*group, error) {
	switch view, err := e.currentView(ctx); {
	case err != nil:
		return nil, err
	case view.Stage != route.Whole && view.Map == nil:
		return nil, errGroupDown
	default:
		return e.groupsAt(view.InUse), nil
	}
}

func (e *Edge) groupsAt(indexes []int) (groups []*group) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, index := range indexes {
		groups = append(groups, e.groups[index])
	}
	return groups
}
