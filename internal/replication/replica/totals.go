package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// Totals counts what a replica's incarnations have done between them.
type Totals struct {
	fast, classic, applied, shed, oom, unknown uint64
	elections, syncs, fetchedBytes             uint64
	latency, syncWaits, coreWaits              latency.Histogram
	manager                                    checkpoint.Totals
	calls                                      script.Totals
}

func (t *Totals) answered() uint64 { return t.fast + t.classic }

func (t *Totals) fill(s *Status) {
	s.CommandsFast, s.CommandsClassic, s.CommandsApplied = t.fast, t.classic, t.applied
	s.Calls, s.CallConflicts, s.CallsAborted = t.calls.Calls, t.calls.Conflicts, t.calls.Aborted
	s.CommandsShed, s.CommandsOOM, s.CommandsUnknown = t.shed, t.oom, t.unknown
	s.Elections, s.Syncs, s.Checkpoints = t.elections, t.syncs, t.manager.Merges
	s.Deltas, s.Repairs, s.FetchedBytes = t.manager.Deltas, t.manager.Repairs, t.fetchedBytes
	s.PeakChangesBytes = t.manager.PeakChangesBytes
	s.SyncMicros, s.SyncWaits, s.CoreWaits = t.syncWaits.SumMicros, t.syncWaits, t.coreWaits
	s.Latency, s.LatencySumMicros = t.latency.Counts, t.latency.SumMicros
}
