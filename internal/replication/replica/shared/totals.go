package shared

import (
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// Totals counts what a replica's incarnations have done between them.
type Totals struct {
	Applied, Elections, Syncs, FetchedBytes uint64
	SyncWaits, CoreWaits                    latency.Histogram
	Manager                                 checkpoint.Totals
	Path                                    propose.Totals
}
