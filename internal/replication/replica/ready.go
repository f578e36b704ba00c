package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// readiness says whether a write can succeed here now, and if not, why. It goes by
// when it last saw each sign of a cluster that works.
type readiness struct {
	shared   *shared.State
	paxos    *paxos.Node
	beacons  *beacon.Exchange
	log      *localcopy.Log
	saved    *localcopy.Saved
	room     *localcopy.Room
	path     *propose.Path
	barriers *localcopy.Barriers
	digests  *localcopy.Digests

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
	if r.shared.Totals.Syncs != r.syncs || !r.log.Syncing() {
		r.syncedAt = r.shared.Now
	}
	// Over a very slow link, answers go on coming long after it has lost the time, and so stopped taking writes.
	answers := r.shared.Totals.Path.Answered() != r.answered && r.beacons.Time.KeepsTime(r.shared.Now)
	// An obstacle is a reason of its own, and a stall is counted from its end.
	if answers || r.idleAndAble() || r.obstacle() != health.None {
		r.workedAt = r.shared.Now
	}
	r.answered, r.syncs = r.shared.Totals.Path.Answered(), r.shared.Totals.Syncs
}

// rest stands in for watch on a follower, which would otherwise seem stalled as it becomes a voter.
func (r *readiness) rest() { r.workedAt, r.syncedAt = r.shared.Now, r.shared.Now }

// idleAndAble lets the routine barriers stand in for writes when there are none,
// so that a replica whose clients have left can still tell how it is.
func (r *readiness) idleAndAble() bool {
	return !r.path.AwaitsBatches() && r.shared.Now-r.barriers.PassedAt < 2*r.shared.BarrierEvery && r.path.MayPropose()
}

// obstacle returns why every new command is refused now, if it is.
func (r *readiness) obstacle() health.Reason {
	if reason := r.shared.Obstacle(); reason != health.None {
		return reason
	}
	switch state := r.paxos.State(); {
	case (!state.Member || !r.beacons.Time.FellIn()) && r.shared.Now >= r.shared.ExcusedUntil || r.saved.Hollow():
		return health.Joining
	case r.digests.Disputed():
		return health.StateDiffers
	case !state.CaughtUp || r.shared.Standing == shared.Fetching:
		return health.Behind
	case !r.paxos.HasMajority() && r.paxos.Listened()-r.majorityAt > r.shared.Protocol.Timeouts.NoMajority():
		return health.NoMajority
	}
	return health.None
}

// awaitsMore reports that only more replicas, or an operator's word, can let this one start.
func (r *readiness) awaitsMore() bool { return r.paxos.AwaitsMore() || r.awaitsName() }

func (r *readiness) awaitsName() bool { return r.shared.CameLate && !r.beacons.Names.Own().Complete() }

// notReady returns why an ordinary write cannot succeed here now, or health.None.
func (r *readiness) notReady() health.Reason {
	obstacle := r.obstacle()
	if obstacle == health.Joining && r.log.Hangs() {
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
		if r.shared.Now-min(r.workedAt, r.syncedAt) < timeouts.Unready {
			return health.None
		}
	}
	// Trouble with the disk is named first, since it also costs a cluster its
	// majority and its coordinator, and leaves replicas behind.
	switch {
	case r.shared.Now-r.syncedAt > timeouts.Overdue:
		return health.DiskStalled
	case r.log.Full() || !r.room.ForBatch():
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
	for id := range r.shared.Protocol.Replicas {
		if id != r.shared.Protocol.ID && r.paxos.Peer(id).Coordinator && r.beacons.Silence(r.shared.Now, id) < timeouts.Overdue {
			return true
		}
	}
	return r.paxos.State().Coordinator
}
