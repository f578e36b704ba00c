package propose

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Host is all that a Path knows of the replica around it.
type Host interface {
	// TurnTime is when this turn began, so that all its decisions see one time. Now reads the same clock again.
	TurnTime() time.Duration
	Now() time.Duration
	// Ended reports that this incarnation has, and Reopening that another is to follow.
	Ended() bool
	Reopening() bool
	// Fetching reports that the replica is receiving a newer state from its peers.
	Fetching() bool
	Voters() int
	// Backlog is how long chosen commands wait to be applied, in the cluster as a whole. An overloaded replica overlooks less of that.
	Backlog(overloaded bool) time.Duration
	// LogHasRoom reports whether the log can take another batch.
	LogHasRoom() bool
	// Ownership is the cluster's slots as of the last barrier. It is nil if the cluster has never been asked to split.
	Ownership() *slot.Ownership
	// TenantOf returns the name of the tenant of a command's first key, or nothing.
	TenantOf(command.Command) string
	// RunScript runs work on one of the script.Workers, and then calls done between two turns.
	RunScript(worker int, work, done func())
}

// Config is what a Path is made with.
type Config struct {
	Host Host
	// Bounds are read at each use, since their shares change with the voters.
	Bounds *bounds.Bounds
	// Timeout is how long a command may wait to be proposed, unless its sender says.
	Timeout time.Duration
	// BatchPace is the least time between two batches that are not full, while the first is unanswered.
	BatchPace time.Duration
	// FeedReviewEvery is the time between two looks at the size of the feed of events.
	FeedReviewEvery time.Duration
	Totals          *Totals
	Handover        *Handover
	Trace           tracelog.Log
}

// Handover is what a Path leaves for the next one in the same process.
type Handover struct {
	loaders loaders
	// leaps outlast a Path, as the commands that have waited through them do.
	leaps clock.Leaps
}

// Totals counts what the Paths of one process have done between them.
type Totals struct {
	// The commands that were answered, by how they were learned, and by how long they took.
	Fast, Classic uint64
	Latency       latency.Histogram
	// Those that got TRYAGAIN, LOADING or CLUSTERDOWN; OOM; UNKNOWN.
	Shed, OOM, Unknown uint64
	Calls              script.Totals
}

// Answered counts the commands of this replica's own that have been applied.
func (t *Totals) Answered() uint64 { return t.Fast + t.Classic }
