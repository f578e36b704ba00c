package uplink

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
func overGroups(ctx context.Context, list func(context.Context) ([]*Group, error), ask func([]*Group) []Page) (pages []Page, err error) {
	var asked []*Group
	for {
		groups, err := list(ctx)
		if err != nil || slices.Equal(groups, asked) {
			return pages, err
		}
		asked, pages = groups, ask(groups)
		for _, p := range pages {
			if p.Err != nil {
				return pages, p.Err
			}
		}
	}
}

// EachGroup asks all the groups of a confirmed store at once, as overGroups does. Some may never have answered.
func (u *Uplink) EachGroup(ctx context.Context, ask func(*Group) Page) ([]Page, error) {
	return overGroups(ctx, u.known, each(ask))
}

// each asks all the groups at once.
func each(ask func(*Group) Page) func([]*Group) []Page {
	return func(groups []*Group) []Page {
		pages := make([]Page, len(groups))
		var asking sync.WaitGroup
		for i, g := range groups {
			asking.Go(func() { pages[i] = ask(g) })
		}
		asking.Wait()
		return pages
	}
}

// currentView has all the news that has come so far. It waits for a first word as long as a command would.
func (u *Uplink) currentView(ctx context.Context) (*route.View, error) {
	posted, began := u.news.posted.Load(), time.Now()
	err := Await(ctx, func() bool {
		return u.news.published.Load() >= posted && (u.view.Load().Stage != route.Learning || time.Since(began) >= timeouts.DefaultDeadline)
	})
	view := u.view.Load()
	if view.Stage == route.Learning {
		return nil, errNoReplica
	}
	return view, cmp.Or(err, view.Fault)
}

// inOrder returns the groups by their numbers, if they are known to make a whole store.
func (u *Uplink) inOrder(ctx context.Context) ([]*Group, error) {
	switch view, err := u.currentView(ctx); {
	case err != nil:
		return nil, err
	case view.Order() == nil:
		return nil, ErrGroupDown
	default:
		return u.groupsAt(view.Order()), nil
	}
}

// known returns the groups of a confirmed store, of which some may never have answered.
func (u *Uplink) known(ctx context.Context) ([]*Group, error) {
	switch view, err := u.currentView(ctx); {
	case err != nil:
		return nil, err
	case view.Stage != route.Whole && view.Map == nil:
		return nil, ErrGroupDown
	default:
		return u.groupsAt(view.InUse), nil
	}
}

func (u *Uplink) groupsAt(indexes []int) (groups []*Group) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, index := range indexes {
		groups = append(groups, u.state.Groups[index])
	}
	return groups
}
