package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
)

// readiness says whether a write can succeed here now, and if not, why. It goes by
// when it last saw each sign of a cluster that works.
type readiness struct {
	*life
	paxos    *paxos.Node
	beacons  *beacon.Exchange
	log      *logWriter
	saved    *savedState
	room     *room
	path     *propose.Path
	barriers *barriers
	referee  *referee

	// majorityAt is by paxos's Listened clock. After a stall of our own every peer
	// seems dead, until its frames have been read.
	majorityAt time.Duration
	// workedAt is when a write last got through, or would have.
	workedAt time.Duration
	// syncedAt is when the log last finished a write, or had none to finish.
	syncedAt time.Duration
	// The totals at the last look.
	answered, syncs uint64
}

// watch runs in every turn.
func (r *readiness) watch() {
	if r.paxos.HasMajority() {
		r.majorityAt = r.paxos.Listened()
	}
	if r.Totals.syncs != r.syncs || !r.log.syncing() {
		r.syncedAt = r.now
	}
	// An obstacle is a reason of its own, and a stall is counted from its end.
	if r.Totals.path.Answered() != r.answered || r.idleAndAble() || r.obstacle() != health.None {
		r.workedAt = r.now
	}
	r.answered, r.syncs = r.Totals.path.Answered(), r.Totals.syncs
}

// rest stands in for watch on a follower, which would otherwise seem stalled as it becomes a voter.
func (r *readiness) rest() { r.workedAt, r.syncedAt = r.now, r.now }

// idleAndAble lets the routine barriers stand in for writes when there are none,
// so that a replica whose clients have left can still tell how it is.
func (r *readiness) idleAndAble() bool {
	return !r.path.AwaitsBatches() && r.now-r.barriers.passedAt < 2*r.BarrierEvery && r.path.MayPropose()
}

// obstacle returns why every new command is refused now, if it is.
func (r *readiness) obstacle() health.Reason {
	if reason := r.life.obstacle(); reason != health.None {
		return reason
	}
	switch state := r.paxos.State(); {
	case (!state.Member || !r.beacons.Time.FellIn()) && r.now >= r.excusedUntil || r.saved.hollow():
		return health.Joining
	case r.referee.disputed():
		return health.StateDiffers
	case !state.CaughtUp || r.standing == fetching:
		return health.Behind
	case !r.paxos.HasMajority() && r.paxos.Listened()-r.majorityAt > r.Protocol.Timeouts.NoMajority():
		return health.NoMajority
	}
	return health.None
}

// awaitsMore reports that only more replicas, or an operator's word, can let this one start.
func (r *readiness) awaitsMore() bool { return r.paxos.AwaitsMore() || r.awaitsName() }

func (r *readiness) awaitsName() bool { return r.cameLate && !r.beacons.Names.Own().Complete() }

// notReady returns why an ordinary write cannot succeed here now, or health.None.
func (r *readiness) notReady() health.Reason {
	obstacle := r.obstacle()
	if obstacle == health.Joining && r.log.hangs() {
		return health.DiskStalled
	}
	if obstacle == health.Joining && r.awaitsMore() {
		return health.Unverified
	}
	switch obstacle {
	case health.Stopping, health.Loading, health.Joining, health.StateDiffers:
		return obstacle
	case health.None:
		// Writes succeed on the others' votes. But nobody may count on a replica whose own disk has hung.
		if r.now-min(r.workedAt, r.syncedAt) < timeouts.Unready {
			return health.None
		}
	}
	// Trouble with the disk is named first, since it also costs a cluster its
	// majority and its coordinator, and leaves replicas behind.
	switch {
	case r.now-r.syncedAt > timeouts.Overdue:
		return health.DiskStalled
	case r.log.full() || !r.room.forBatch():
		return health.LogFull
	case obstacle != health.None:
		return obstacle
	case !r.hearsCoordinator():
		return health.NoCoordinator
	}
	return health.NoProgress
}

// hearsCoordinator does not go by the election timeout, which may have been set too long.
func (r *readiness) hearsCoordinator() bool {
	for id := range r.Protocol.Replicas {
		if id != r.Protocol.ID && r.paxos.Peer(id).Coordinator && r.beacons.Silence(r.now, id) < timeouts.Overdue {
			return true
		}
	}
	return r.paxos.State().Coordinator
}
