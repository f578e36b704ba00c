package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// shape is what stays fixed during a run.
type shape struct {
	// recentTerms is how many terms a history remembers, or zero for fewTerms.
	recentTerms int
	replicas    int
	// pool, if set, is how many machines may come to vote.
	pool int
	// foundedIn, if set, is the cluster's first format, in place of the newest.
	foundedIn format.Number

	// A frame takes delay and up to jitter more. Disk work takes up to diskTime.
	delay, jitter, diskTime time.Duration
	loss, duplication       float64
	// reorder lets a link's frames overtake each other, as TCP's do only
	// across a reconnection.
	reorder bool

	// keysMemoryBytes, keysBytes and stateBytes, if set, are in place of the usual sizes.
	keysMemoryBytes           int64
	keysBytes, stateBytes     int64
	logBytes, checkpointBytes int64
	changesBytes, cleanupPace int64
	chunks                    int
	scrubPeriod               time.Duration
	pace, barrierEvery        time.Duration
	electionTimeout           time.Duration
	sessionHorizon            time.Duration
	leastSilence              time.Duration
	strictStart, resumeEarly  bool

	// realTimeouts are in place of electionTimeout, leastSilence and the heartbeat.
	realTimeouts bool

	// moreCatalogBytes is added to the room for small files.
	moreCatalogBytes int64

	// hasLanes gives each process its own number of lanes for accounts.
	hasLanes bool

	// queueBytes and deadline, if set, are in place of the usual ones.
	queueBytes int
	deadline   time.Duration
	// commandCost is how long applying a command keeps a replica's executor busy.
	// Each of its jobs takes up to executorLag more.
	commandCost, executorLag time.Duration
	// diskBytesPerSecond, if set, makes all work on a disk wait until what was written before it has gone.
	diskBytesPerSecond int64
	// feedBytes is the least size of the feed of events. With zero there is none.
	feedBytes int64
	// readAheadBytes, if set, is in place of a quarter of the log.
	readAheadBytes int

	// maxDiskBytes, if set, is shared out as in production, in place of the sizes above. maxMemoryBytes is the least unless set.
	maxDiskBytes, maxMemoryBytes int64
}

// reachable is how many machines the clients know of.
func (s shape) reachable() int { return max(s.replicas, s.pool) }

func (s shape) foundingFormat() format.Number { return cmp.Or(s.foundedIn, format.Supported.Newest) }

// heartbeat is the same in every run: only its ratio to the other times matters.
const heartbeat = 20 * ms

// tinyChangesBytes is filled by a command or two, so that applying is always waiting for a cut.
const tinyChangesBytes = 256

// plainShape has a fixed delay, instant disks, and no accidents.
func plainShape(replicas int) shape {
	return shape{
		replicas: replicas, delay: ms, logBytes: 1 << 20, changesBytes: 1 << 20, chunks: 4, cleanupPace: 64 << 20,
		scrubPeriod:  time.Hour,
		barrierEvery: time.Hour, electionTimeout: 3 * heartbeat, sessionHorizon: time.Hour,
	}
}

func randomShape(r *rand.Rand) shape {
	return shape{
		replicas:        pick(r, 1, 3, 3, 3, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 7),
		delay:           pick(r, 50*us, 500*us, 2*ms),
		jitter:          pick(r, 0, 300*us, 2*ms, 6*ms),
		diskTime:        pick(r, 100*us, ms, 5*ms),
		loss:            pick(r, 0, 0, 0, 0.01, 0.1),
		duplication:     pick(r, 0, 0, 0.05),
		reorder:         r.IntN(4) == 0,
		logBytes:        pick[int64](r, 32<<10, 64<<10, 256<<10),
		checkpointBytes: pick[int64](r, 1<<10, 4<<10, 0),
		changesBytes:    pick[int64](r, tinyChangesBytes, 4<<10, 16<<10, 1<<20, 1<<20),
		chunks:          pick(r, 1, 4, 8),
		cleanupPace:     pick[int64](r, 1<<10, 64<<20),
		pace:            pick(r, 0, 300*us),
		barrierEvery:    pick(r, 30*ms, 200*ms, time.Second),
		electionTimeout: 3 * heartbeat,
		sessionHorizon:  pick(r, 300*ms, time.Hour, time.Hour),
		strictStart:     r.IntN(16) < 3,
		scrubPeriod:     pick(r, 300*ms, time.Hour),
		feedBytes:       1 << 10,
		executorLag:     pick(r, 0, 100*us, ms, 5*ms),
	}
}

// bounds has production's proportions at a tiny size.
func (s shape) bounds() bounds.Bounds {
	snapshotBytes, stateBytes := cmp.Or(s.keysBytes, 32<<10), cmp.Or(s.stateBytes, 52<<10)
	logTailBytes := min(s.logBytes/32, disk.PhysicalSectorBytes)
	smallFilesBytes := stateBytes/52*12 + s.moreCatalogBytes + logTailBytes
	return bounds.Bounds{
		DiskBytes: s.logBytes + stateBytes + smallFilesBytes, StateBytes: stateBytes,
		Machine: quota.Config{
			Chunks: s.chunks, SessionHorizon: s.sessionHorizon, FeedBytes: s.feedBytes,
			MaxMemoryBytes: cmp.Or(s.keysMemoryBytes, 1<<30), MaxSnapshotBytes: snapshotBytes,
		},
		LogBytes: s.logBytes, LogFileBytes: s.logBytes / 32,
		Shares:     bounds.Shares{LaneBytes: int(s.logBytes) / 20 / min(s.reachable(), paxos.MaxReplicas)},
		PieceBytes: int(s.logBytes) / 32, ReadAheadBytes: cmp.Or(s.readAheadBytes, int(s.logBytes)/4),
		ChangesBytes: s.changesBytes, QueueBytes: cmp.Or(s.queueBytes, 4<<10), CleanupBytesPerSecond: s.cleanupPace,
	}
}

const (
	// fewTerms is so few that short runs outlive them.
	fewTerms = 16
	// allTerms is so many that a history has then forgotten every term before them.
	allTerms = fewTerms + fewTerms/4
)
