package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// Totals counts what a replica's incarnations have done between them.
type Totals struct {
	fast, classic, applied, shed, oom, unknown uint64
	elections, syncs, fetchedBytes             uint64
	latency                                    [len(LatencyBoundsMicros) + 1]uint64
	latencySumMicros                           uint64 // as a Duration it would overflow within a year
	syncTime                                   time.Duration
	manager                                    checkpoint.Totals
	calls                                      script.Totals
}

func (t *Totals) observe(latency time.Duration) {
	bucket := 0
	for bucket < len(LatencyBoundsMicros) && latency > time.Duration(LatencyBoundsMicros[bucket])*time.Microsecond {
		bucket++
	}
	t.latency[bucket]++
	t.latencySumMicros += uint64(latency.Microseconds())
}

func (t *Totals) answered() uint64 { return t.fast + t.classic }

func (t *Totals) fill(s *Status) {
	s.CommandsFast, s.CommandsClassic, s.CommandsApplied = t.fast, t.classic, t.applied
	s.Calls, s.CallConflicts, s.CallsAborted = t.calls.Calls, t.calls.Conflicts, t.calls.Aborted
	s.CommandsShed, s.CommandsOOM, s.CommandsUnknown = t.shed, t.oom, t.unknown
	s.Elections, s.Syncs, s.Checkpoints = t.elections, t.syncs, t.manager.Merges
	s.Deltas, s.Repairs, s.FetchedBytes = t.manager.Deltas, t.manager.Repairs, t.fetchedBytes
	s.PeakChangesBytes = t.manager.PeakChangesBytes
	s.SyncMicros = uint64(t.syncTime.Microseconds())
	s.Latency, s.LatencySumMicros = t.latency, t.latencySumMicros
}
