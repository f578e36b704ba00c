package shared

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// Env is the world around a Node.
type Env interface {
	// Now is the time since some fixed moment. It never jumps.
	Now() time.Duration
	// Wall is this machine's clock, which may be wrong.
	Wall() command.Time
	// Send copies a frame for a peer, and may lose it. Bulk frames must not
	// delay the others. Background work may call it too.
	Send(to int, frame []byte, bulk bool)
	// Connect says which links to keep from now on, and Linked whether one of them works.
	Connect(Ties)
	Linked(link int) bool
	// BulkBytes is how much of the bulk frames for a peer the link has not taken yet.
	BulkBytes(to int) int
	// Go runs work in the background, after that worker's earlier work, and
	// then calls done between two turns.
	Go(worker Worker, work, done func())
	// Worked is how long a worker has taken over all its finished work, without the time that it took to wake.
	Worked(worker Worker) time.Duration
	// AtLowPriority is for a worker. It runs work on a thread that gives way to
	// all others when cores are short, and waits for it.
	AtLowPriority(work func() error) error
	// GiveWay is for the middle of long work. At low priority it lets a waiting thread have the core.
	GiveWay()
	// Each calls work for 0 to n-1, perhaps in parallel, and returns an error
	// if any call does. The calls have the caller's priority.
	Each(n int, work func(i int) error) error
}

// Worker names a queue of background work.
type Worker int

// There are several workers so that nothing waits behind a sync of the log,
// and a sync of the log waits behind nothing.
const (
	LogWorker Worker = iota
	SpareWorker
	StateWorker
	DonorWorker
	// MachineWorker runs the state machine, and never touches the disk.
	MachineWorker
	// The runner's follow.
	FirstScriptWorker
	Workers = FirstScriptWorker + script.Workers
)

// Ties is how a process is to be connected with the others.
type Ties struct {
	Links roster.Links
	// Notice is for Node.Notified, at any process that calls for other links. It is nil in the first epoch.
	Notice  []byte
	Cluster uint64
	// ID is roster.Nobody for a follower.
	ID int
	// Voters are the newest that are known, and Planned those who may be next.
	Voters, Planned roster.Roster
	// IsVoter means that the process is among the Voters, though it may have yet to reach their epoch.
	IsVoter bool
}
