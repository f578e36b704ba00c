package uplink

import (
	"context"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/serving/route"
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
func (u *Uplink) reach(ctx context.Context, addresses []string) *route.Group {
	tuning := u.config.Tuning
	tuning.Cluster = 0
	g := newGroup(addresses, tuning)
	g.life, g.hangUp = context.WithCancel(ctx)
	u.state.Groups = append(u.state.Groups, g)
	u.config.Log.Info("connecting to the group of a split", "replicas", addresses)
	for _, l := range g.links {
		u.running.Go(func() { u.keepConnected(g.life, l) })
	}
	return g.Group
}

// GroupsInUse is for any goroutine.
func (u *Uplink) GroupsInUse() []*Group { return *u.inUse.Load() }
