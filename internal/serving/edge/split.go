package edge

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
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

	p := presenceOf(view, e.groups[0].cluster, e.presence.Load())
	p.Members, p.Successions = upstream.EncodeMembers(view.Members), view.Successions
	p.Skews = e.presence.Load().Skews
	e.presence.Store(p)
}

func (e *Edge) presentSkews(skews string) {
	if last := e.presence.Load(); skews != last.Skews {
		p := *last
		p.Skews = skews
		e.presence.Store(&p)
	}
}

func presenceOf(view *route.View, lone uint64, last *submit.Presence) *submit.Presence {
	whole := &slot.Ownership{Ranges: slot.Set{slot.Part(0, 1)}}
	switch m := view.Map; {
	case m != nil:
		if whole.Store = m.Store; !m.Final {
			whole.Rule = slot.Counted
		}
		return &submit.Presence{Cluster: cmp.Or(m.Origin, xxh3.HashString(m.Name)|1), Ownership: whole, Serves: true}
	case view.Stage == route.Learning:
		return new(submit.Presence)
	case view.Stage != route.Whole:
		return &submit.Presence{Cluster: last.Cluster, Ownership: last.Ownership}
	case last.Ownership == nil:
		return &submit.Presence{Cluster: lone, Serves: true}
	}
	whole.Store, whole.Rule = last.Ownership.Store, slot.Lifted
	return &submit.Presence{Cluster: lone, Ownership: whole, Serves: true}
}
