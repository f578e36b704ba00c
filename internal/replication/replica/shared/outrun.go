package shared

import (
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
)

// Outrun is what peers have said of their logs while a process was loading its folder for the first time. If those
// no longer reach back to the saved state, that is loaded in vain. It is only a hint: nothing is given up on its word.
type Outrun struct {
	mu sync.Mutex
	// Of the cluster and the epoch that were heard last, historyFrom is the furthest that any peer's log reaches back.
	cluster, epoch, historyFrom uint64
	over                        bool
}

// Hear takes the HistoryFrom of a peer's offer.
func (o *Outrun) Hear(name lineage.Name, epoch, historyFrom uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if name.Cluster == o.cluster && epoch == o.epoch {
		historyFrom = min(historyFrom, o.historyFrom)
	}
	o.cluster, o.epoch, o.historyFrom = name.Cluster, epoch, historyFrom
}

// Passes reports that all who have been heard are too far ahead of a cut.
func (o *Outrun) Passes(cluster, epoch, cut uint64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.over && cluster == o.cluster && epoch == o.epoch && cut < o.historyFrom
}

// End follows the first Open. Every later one loads what it finds.
func (o *Outrun) End() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.over = true
}
