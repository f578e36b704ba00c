package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// Env is the world around a Node.
type Env interface {
	// Now is the time since some fixed moment. It never jumps.
	Now() time.Duration
	// Wall is this machine's clock, which may be wrong.
	Wall() quota.Time
	// Send copies a frame for a peer, and may lose it. Bulk frames must not
	// delay the others. Background work may call it too.
	Send(to int, frame []byte, bulk bool)
	// Go runs work in the background, after that worker's earlier work, and
	// then calls done between two turns.
	Go(worker Worker, work, done func())
	// Each calls work for 0 to n-1, perhaps in parallel, and returns an error
	// if any call does.
	Each(n int, work func(i int) error) error
}

// Worker names a queue of background work.
type Worker int

// There are several workers so that nothing waits behind a sync of the log,
// and a sync of the log waits behind nothing.
const (
	LogWorker Worker = iota
	SpareWorker
	SnapshotWorker
	DonorWorker
	Workers
)

// Settings are what a Node is opened with.
type Settings struct {
	// Protocol's LaneBytes is taken from Bounds.
	Protocol paxos.Config
	Bounds   Bounds
	Folder   disk.Folder

	// BatchPace is the least time between two batches that are not full.
	BatchPace time.Duration
	// BarrierEvery is the time between routine barriers.
	BarrierEvery time.Duration
	// CheckpointBytes is the history between checkpoints. Zero leaves it to the
	// bound and the size of a snapshot.
	CheckpointBytes int64
	// Patience is how long a command may wait to be proposed, unless its sender
	// says. After GiveUp more without an outcome, its answer is UNKNOWN.
	Patience, GiveUp time.Duration

	// Totals outlives the Node.
	Totals *Totals
	Log    *slog.Logger
	// Observer, if set, sees everything that the state machine is given.
	Observer Observer
}

// Totals counts what a replica's incarnations have done between them.
type Totals struct {
	fast, classic, applied, shed, oom, unknown uint64
	elections, syncs, checkpoints              uint64
	latency                                    [len(LatencyBoundsMicros) + 1]uint64
	latencySum, syncTime                       time.Duration
	// hurry is set when a paced catch-up was overtaken by truncation.
	hurry bool
	// joined is set once any of them has joined.
	joined bool
}

// Observer follows the history that a Node learns.
type Observer interface {
	// Resumed says that the state is now that of a checkpoint.
	Resumed(base uint64)
	Applied(b *paxos.Batch, commands paxos.Bits, fast bool)
	Passed(base uint64, barrier paxos.Barrier)
	// Capturing says that the state is being saved, perhaps between barriers.
	Capturing(base uint64)
	// Saved says that a checkpoint is durable.
	Saved(base, digest uint64)
}

func (s *Settings) rand() *rand.Rand { return s.Protocol.Rand }

func (s *Settings) majority() int { return s.Protocol.Replicas/2 + 1 }

func (s *Settings) reached(path string) {
	if s.Protocol.Reached != nil {
		s.Protocol.Reached(path)
	}
}
