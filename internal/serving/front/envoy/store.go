package envoy

import (
	"fmt"
	"slices"
	"strings"
)

// storeID is what an edge knew of its store when a report came. A store's name will not do, since two can have the same.
type storeID struct {
	// Clusters has the names of those that it had heard, with spaces between them.
	Clusters string
	// Route is Config.Route.
	Route string
}

// store says what the edge knows now, and whether it has heard every group.
func (r *reports) store() (id storeID, isComplete bool) {
	names, isComplete := r.config.Clusters()
	if len(names) > 0 {
		r.lastClusters.Store(new(strings.Trim(fmt.Sprintf("%x", names), "[]")))
	}
	return storeID{*r.lastClusters.Load(), r.config.Route}, isComplete
}

// owns reports whether a report is surely for this store. One cluster in common is enough, since groups are split and restored.
func (id storeID) owns(report storeID) bool {
	if report.Clusters == "" {
		return report.Route == id.Route
	}
	ours := strings.Fields(id.Clusters)
	return slices.ContainsFunc(strings.Fields(report.Clusters), func(name string) bool { return slices.Contains(ours, name) })
}
