package edge

import (
	"context"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// news counts the times that links have told of new slots, so that a listing can wait for the view that has them.
type news struct {
	posted, published atomic.Uint64
	handled           uint64
}

func (n *news) publish() {
	if n.published.Load() != n.handled {
		n.published.Store(n.handled)
	}
}

// reach is route.Router's. It runs in a turn.
func (e *Edge) reach(ctx context.Context, addresses []string) *route.Group {
	tuning := e.config.Tuning
	tuning.Cluster = 0
	g := newGroup(addresses, tuning)
	g.life, g.hangUp = context.WithCancel(ctx)
	e.groups = append(e.groups, g)
	e.config.Log.Info("connecting to the group of a split", "replicas", addresses)
	for _, l := range g.links {
		e.running.Go(func() { e.keepConnected(g.life, l) })
	}
	return g.Group
}

// groupsInUse is for any goroutine.
func (e *Edge) groupsInUse() []*group { return *e.inUse.Load() }

// present publishes what follows from a new view.
func (e *Edge) present(view *route.View) {
	var groups []*group
	for _, index := range view.InUse {
		groups = append(groups, e.groups[index])
	}
	e.inUse.Store(&groups)

	whole := &slot.Ownership{Ranges: slot.Set{slot.Part(0, 1)}}
	switch last := e.whole.Load(); {
	case view.Map == nil && last == nil:
		return
	case view.Map == nil:
		whole.Store, whole.Rule = last.Store, slot.Lifted
	case view.Map.Final:
		whole.Store = view.Map.Store
	default:
		whole.Store, whole.Rule = view.Map.Store, slot.Counted
	}
	e.whole.Store(whole)
}
