package replica

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const (
	kib = 1 << 10
	mib = 1 << 20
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
	// trace is the part of the Log that tells each step. Open sets it.
	trace tracelog.Log
	// steps, if set, has the log replayed step by step.
	steps *stepper
}

// Handover is what a Node leaves for the next one in the same process, besides the folder.
type Handover struct {
	// first is the process's seat in the first epoch, and newest the last voters that it has heard of.
	first  seat
	newest roster.Roster
	// labelID is the label's, or else the flags'. The marker goes by that, so a folder that is rebuilt keeps it.
	labelID int
	// heardOf is the cluster whose voters a blank Node has taken for its own.
	heardOf lineage.Name
	duties  atomic.Pointer[Duties]
	// haltedAt is a base that the machine could not reach. Only a state from there on will do.
	haltedAt uint64
	// filling lasts from when one of them has installed a state, or has begun with none, until one is ready.
	filling bool
	// used is the last one's machine, if the next may reuse it.
	used *usedMachine
	// joined is set once any of them has joined.
	joined bool
	// vouched means that an operator has just said that the folder is not an old copy.
	vouched bool
	// generation is the machine's when the Marker was last known to be of this life.
	generation uint64
	// currentAt is when a follower's copy was last current, or else zero, which is when the process began.
	currentAt time.Duration
	// damage is what was last logged of a folder that cannot be opened.
	damage string
	// history is shared, so that a stream goes on while a fetched state is loaded.
	history *catchup.HistoryReader
	// format is the highest that is known to have been chosen. The replica may hold
	// batches or bundles of it before its own base has got there.
	format format.Highest
	path   propose.Handover
	// child is the name of the group that one of them has founded, though perhaps not durably.
	child lineage.Name
	// fences are the clusters that this one has replaced. The list only grows.
	fences []follow.Fence
	// fenceAsks is how many more times each voter is to be asked for its own.
	fenceAsks [paxos.MaxReplicas]int
}

func (s *Settings) lone() bool { return s.Handover.Duties().Lone() }

func (s *Settings) mayVote() bool { return s.Barred == nil || !s.Barred() }

func (s *Settings) rand() *rand.Rand { return s.Protocol.Rand }

func (s *Settings) catchUpConfig() catchup.Config {
	source := s.rand() // the HistoryReader may outlive this Node, and must not keep it
	return catchup.Config{
		Replicas: roster.FirstSeat, Followers: follow.AllSeats, PieceBytes: s.Bounds.PieceBytes, ReadAheadBytes: s.Bounds.ReadAheadBytes,
		Stall: s.Protocol.Timeouts.Missing(), Timeout: s.Protocol.Timeouts.Dead,
		NewStreamID: func() uint64 { return source.Uint64() | 1 },
	}
}
