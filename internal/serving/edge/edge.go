// Package edge is what an edge process has beyond an [uplink.Uplink], which passes its commands on. It shows the store
// to the edge's own clients, says why it is not ready, shares scripts with the replicas, and keeps the groups' plans alike.
package edge

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Edge is safe for concurrent use.
type Edge struct {
	// Uplink is the backend of the front ends.
	Uplink *uplink.Uplink
	log    *slog.Logger
	seen   *observer
}

// New starts an uplink, and observes it until that is closed.
func New(config uplink.Config) (*Edge, error) {
	seen := newObserver()
	config.Observer, config.Log = seen, cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	u, err := uplink.New(config)
	if err != nil {
		return nil, err
	}
	return &Edge{Uplink: u, log: config.Log, seen: seen}, nil
}

// Progress says whether the cluster keeps answering the commands of any source.
func (e *Edge) Progress() *submit.Progress { return &e.seen.progress }

// Presence shows a store to the edge's own clients as one group that owns every slot. It has
// the name of the cluster that the store has grown from, or else a hash of the store's own.
func (e *Edge) Presence() *submit.Presence { return e.seen.presence.Load() }

// Store says how keys fall into slots. It is nil for a cluster that is no group, and while it is not known.
func (e *Edge) Store() (store *slot.Store, known bool) {
	view := e.Uplink.View()
	if view.Map == nil {
		return nil, view.Stage == route.Whole
	}
	return &view.Map.Store, true
}

// AwaitStore is Store, once the groups have confirmed it. It fails only when ctx ends.
func (e *Edge) AwaitStore(ctx context.Context) (store *slot.Store, err error) {
	err = uplink.Await(ctx, func() (known bool) {
		store, known = e.Store()
		return known
	})
	return store, err
}

// Format returns the newest whose commands the edge passes on for its own native clients.
func (e *Edge) Format() format.Number { return format.Number(e.seen.format.Load()) }

// NotReady returns why ordinary writes cannot succeed through this edge, or health.None.
func (e *Edge) NotReady() health.Reason {
	if e.Uplink.Draining() {
		return health.Stopping
	}
	reason := e.seen.notReady.Load().(health.Reason)
	if reason == health.None && (time.Until(*e.seen.datesFrom.Load()) > 0 || e.Uplink.Gathers()) {
		return health.NoReplica
	}
	return reason
}

// Clusters names the one cluster, or those of a store's groups, as far as they have been heard. No other store has any of them.
// It names no group that lies behind another edge.
func (e *Edge) Clusters() (names []uint64, areAll bool) {
	view := e.Uplink.View()
	if lone := e.Presence().Cluster; view.Stage == route.Whole && lone != 0 {
		return []uint64{lone}, true
	}
	for _, member := range view.Members {
		names = append(names, member.Cluster)
	}
	return names, view.Map != nil && (names == nil || len(names) == len(view.InUse))
}
