package edge

import "github.com/tallyhouse/tallyhouse/internal/serving/route"

// Clusters names the one cluster, or those of a store's groups, as far as they have been heard. No other store has any of them.
// It names no group that lies behind another edge.
func (e *Edge) Clusters() (names []uint64, areAll bool) {
	view := e.view.Load()
	if lone := e.Presence().Cluster; view.Stage == route.Whole && lone != 0 {
		return []uint64{lone}, true
	}
	for _, member := range view.Members {
		names = append(names, member.Cluster)
	}
	return names, view.Map != nil && (names == nil || len(names) == len(view.InUse))
}
