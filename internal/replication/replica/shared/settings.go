package shared

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// Settings are what a Node is opened with.
type Settings struct {
	// Protocol's LaneBytes and EarlyBytes are taken from Bounds, and its Trace from Log.
	Protocol paxos.Config
	// Peers are the first voters, by id. If Follow is set they are only some to begin with, and Protocol's ID and
	// Replicas mean nothing. A Node keeps those two up to date in its own copy.
	Peers  []string
	Follow bool
	Self   roster.Contact
	// SpareAfter, unless it is zero, has it take the place of a voter that has been dead for so long, whenever it is a follower.
	SpareAfter time.Duration
	// Barred reports that its certificate is a follower's. It may be nil.
	Barred func() bool
	Bounds bounds.Bounds
	Folder disk.Folder
	// Marker remembers how far the Folder has got.
	Marker marker.Marker
	// Generation is like marker.Generation. It may be nil.
	Generation func() uint64
	// Home stands for where the Folder is kept, as disk.Home does.
	Home uint64
	// Formats are those at which this release can run.
	Formats format.Range

	// BatchPace is the least time between two batches that are not full, while the first is unanswered.
	BatchPace time.Duration
	// BarrierEvery is the time between routine barriers.
	BarrierEvery time.Duration
	// CheckpointBytes is how much log is written between checkpoints. Zero leaves it to the
	// bound and the size of the state.
	CheckpointBytes int64
	// ScrubPeriod is how often all keys are checked, in memory and on disk.
	ScrubPeriod time.Duration
	// CleanupThreads is how many threads a delta or a merge may use once it has fallen behind. Zero means one.
	CleanupThreads int
	// Timeout is how long a command may wait to be proposed, unless its sender
	// says. After GiveUp more without an outcome, its answer is UNKNOWN.
	Timeout, GiveUp time.Duration

	// Tenants returns those that are configured now. It may be nil.
	Tenants func() *tenant.Set

	// Calendar outlives the Node, and Stopwatch the process, so that neither's end lets time jump. They may be nil.
	Calendar  *clock.Calendar
	Stopwatch *marker.Stopwatch

	// Totals and Handover outlive the Node. All the Nodes of one process share them.
	Totals   *Totals
	Handover *Handover
	Log      *slog.Logger
	// Trace is the part of the Log that tells each step. Open sets it.
	Trace tracelog.Log
	// Steps, if set, has the log replayed step by step.
	Steps *Stepper
}

func (s *Settings) Lone() bool { return s.Handover.Duties().Lone() }

func (s *Settings) MayVote() bool { return s.Barred == nil || !s.Barred() }

func (s *Settings) Rand() *rand.Rand { return s.Protocol.Rand }

// Format is the newest that the cluster is known to have chosen.
func (s *Settings) Format() format.Number { return s.Handover.Format.Get() }

func (s *Settings) CurrentTenants() *tenant.Set {
	if s.Tenants == nil {
		return nil
	}
	return s.Tenants()
}
