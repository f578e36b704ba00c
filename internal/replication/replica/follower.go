package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/digest"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// follower is the role of a Node that only keeps a copy. Package follow describes it.
type follower struct {
	*Node
	// confirmed is the newest checkpoint whose digest most voters have too, and differs the newest of which some have another.
	confirmed, differs uint64
	recorder           recorder
	// logged is what the log last heard of its readiness.
	logged health.Reason
	// timeDueAt is when the machine is next told the cluster's time.
	timeDueAt time.Duration
}

func newFollower(n *Node) *follower {
	return &follower{Node: n, logged: health.Loading, recorder: recorder{life: n.life}}
}

func (f *follower) checkPlace() {
	if !f.Handover.joined && f.scout.amongForeigners() && !f.holdsAChild {
		f.stop(ErrForeign)
	}
}

func (f *follower) await() {
	f.report()
	f.awaitCluster(f.scout.cluster, f.scout.watch.Serving(f.now) >= f.scout.majority())
}

func (f *follower) work() (next time.Duration) {
	f.barriers.cutBetween()
	f.path.TendQueue(f.refusal(), false)
	f.path.TendSetAside(f.refusal())
	more := f.fetcher.advance()
	more = f.applier.learnOrdered() || more
	if f.role != f {
		return f.now // it has passed a Stop
	}
	if f.standing == whole {
		f.scout.watch.Reach(f.paxos.Base())
	}
	if at, known := f.scout.watch.CurrentAt(); known {
		f.Handover.currentAt = at
	}
	if f.now >= f.choresAt && f.err == nil {
		f.chores()
	}
	next = f.donor.serve()
	f.log.write(false)
	f.saved.advance()
	f.followProtocol()
	if more {
		return f.now
	}
	return min(next, f.choresAt)
}

func (f *follower) chores() {
	f.keepHouse()
	f.readiness.rest()
	f.log.write(true)
	f.recorder.record(f.Name(), f.paxos, f.scout.watch)
	if cluster, at, known := f.reckon(); known && f.scout.watch.IsClose(f.now) && f.now >= f.timeDueAt {
		f.timeDueAt = f.now + f.Protocol.Timeouts.Beacon()
		f.beacons.Time.Observe(cluster, at)
		f.rememberTime()
	}
	if !f.scout.watch.Fits(f.Bounds.Machine.Room()) {
		f.applier.stopIfBeyondBounds(bounds.Bounds.HoldWithFeed)
	}
	f.compare()
}

func (f *follower) windDown() {}

func (f *follower) awaitsMachine() bool { return false }

func (f *follower) resign() {}

// ErrNoFollowersYet ends a follower of a cluster that can still be rolled back to a release without followers.
var ErrNoFollowersYet = fmt.Errorf("followers need format %d", follow.LeastFormat)

// compare acts on the voters' digests, as a referee does. They never act on a follower's.
func (f *follower) compare() {
	if f.standing != whole {
		return
	}
	for _, ours := range f.saved.merged {
		if ours.ID <= f.confirmed || f.err != nil {
			return
		}
		switch verdict, theirs := f.scout.watch.Judge(ours, f.Handover.newest); {
		case verdict == digest.Confirmed:
			f.confirmed = ours.ID
			f.saved.becomeWitness() // for when it votes
		case verdict == digest.Outvoted && f.scout.watch.Offers(f.now, theirs, f.paxos.Base()):
			f.saved.giveUp(ours, theirs)
		case theirs.ID != 0:
			f.differs = max(f.differs, ours.ID)
		}
	}
}

func (f *follower) refusal() health.Reason { return health.Following }

// notReady returns why the follower could not take a voter's place now.
func (f *follower) notReady() health.Reason {
	if reason := f.life.obstacle(); reason != health.None {
		return reason
	}
	switch {
	case f.log.hangs():
		return health.DiskStalled
	case f.scout.watch.Serving(f.now) == 0:
		return health.NoMajority
	case !f.scout.watch.Fits(f.Bounds.Machine.Room()):
		return health.TooSmall
	case f.standing != whole || f.scout.isBehind() || !f.scout.watch.KeepsUp(f.now):
		return health.Behind
	case f.differs > f.confirmed:
		return health.StateDiffers
	case f.confirmed == 0:
		return health.Unconfirmed
	}
	return health.None
}

// complete adds a follower's part to a report, and tells the log if that has changed.
func (f *follower) complete(m *follow.Report) {
	if m.NotReady = f.NotReady(); f.mayVote() {
		m.SpareAfter = f.SpareAfter
	}
	m.WantsCheckpoint = f.standing != blank && f.wantsCheckpoint(m)
	f.hurryMergeFor(m)
	f.logReadiness(m.NotReady)
}

// wantsCheckpoint waits for merges that are under way, since those may bring the verdict.
func (f *follower) wantsCheckpoint(m *follow.Report) bool {
	merging := f.saved.manager.Status().Active || f.scout.watch.Count(f.now, func(b follow.Bulletin) bool { return b.Merging }) >= f.scout.majority()
	return !merging && (m.AwaitsVerdict() || m.NotReady == health.None && f.barriers.wanted)
}

func (f *follower) logReadiness(is health.Reason) {
	was := f.logged
	switch f.logged = is; {
	case is == was:
	case is == health.None:
		f.Log.Info("following", "cluster", f.Name(), "keys", f.executor.Summary().Keys)
	case was == health.None || is == health.TooSmall:
		f.Log.Warn("this follower is not ready", "reason", is.Explain())
	}
}

func (f *follower) describe(s *Status) {
	s.Following.LagSeconds, s.Following.NotReady, s.Following.Base = f.lag().Seconds(), s.NotReady, s.Base
	s.ClockOffsetSeconds = f.scout.clockOffset().Seconds()
	for id, m := range f.Handover.newest.Members {
		var b follow.Bulletin
		if i := slices.Index(f.scout.sources[:], m.Address); i >= 0 {
			b = f.scout.watch.Voter(f.now, roster.FirstSource+i)
		}
		s.Peers = append(s.Peers, PeerStatus{ID: id, Reachable: b.Member, Voter: b.Serving, Coordinator: b.Serving && b.Coordinator, Base: b.Base})
	}
	if f.standing != blank {
		s.CatchUp = f.fetcher.progress(s.NotReady != health.Behind, max(s.Base, f.scout.watch.Furthest(f.now)))
	}
}
