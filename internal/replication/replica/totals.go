package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// Totals counts what a replica's incarnations have done between them.
type Totals struct {
	applied, elections, syncs, fetchedBytes uint64
	syncWaits, coreWaits                    latency.Histogram
	manager                                 checkpoint.Totals
	path                                    propose.Totals
}

func (t *Totals) fill(s *Status) {
	s.CommandsFast, s.CommandsClassic, s.CommandsApplied = t.path.Fast, t.path.Classic, t.applied
	s.Calls, s.CallConflicts, s.CallsAborted = t.path.Calls.Calls, t.path.Calls.Conflicts, t.path.Calls.Aborted
	s.CommandsShed, s.CommandsOOM, s.CommandsUnknown = t.path.Shed, t.path.OOM, t.path.Unknown
	s.Elections, s.Syncs, s.Checkpoints = t.elections, t.syncs, t.manager.Merges
	s.Deltas, s.Repairs, s.FetchedBytes = t.manager.Deltas, t.manager.Repairs, t.fetchedBytes
	s.PeakChangesBytes = t.manager.PeakChangesBytes
	s.SyncMicros, s.SyncWaits, s.CoreWaits = t.syncWaits.SumMicros, t.syncWaits, t.coreWaits
	s.Latency, s.LatencySumMicros = t.path.Latency.Counts, t.path.Latency.SumMicros
}
