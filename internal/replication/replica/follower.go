package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/digest"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/joining"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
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
	return &follower{Node: n, logged: health.Loading, recorder: recorder{shared: n.shared}}
}

func (f *follower) checkPlace() {
	if !f.shared.Handover.Joined && f.sources.AmongForeigners() && !f.search.HoldsAChild {
		f.shared.Stop(joining.ErrForeign)
	}
}

func (f *follower) await() {
	reader{f.Node}.report()
	f.search.AwaitCluster(f.sources.Cluster, f.sources.Watch.Serving(f.shared.Now) >= f.sources.Majority())
}

func (f *follower) work() (next time.Duration) {
	f.local.Barriers.CutBetween()
	f.path.TendQueue(f.refusal(), false)
	f.path.TendSetAside(f.refusal())
	more := f.local.Fetcher.Advance()
	more = f.local.Applier.LearnOrdered() || more
	if f.role != f {
		return f.shared.Now // it has passed a Stop
	}
	if f.shared.Standing == shared.Whole {
		f.sources.Watch.Reach(f.paxos.Base())
	}
	if at, known := f.sources.Watch.CurrentAt(); known {
		f.shared.Handover.CurrentAt = at
	}
	if f.shared.Now >= f.choresAt && f.shared.Err == nil {
		f.chores()
	}
	next = f.local.Donor.Serve()
	f.local.Log.Write(false)
	f.local.Saved.Advance()
	f.local.FollowProtocol()
	if more {
		return f.shared.Now
	}
	return min(next, f.choresAt)
}

func (f *follower) chores() {
	f.keepHouse()
	f.readiness.rest()
	f.local.Log.Write(true)
	f.recorder.record(f.Name(), f.paxos, f.sources.Watch)
	if cluster, at, known := f.reckon(); known && f.sources.Watch.IsClose(f.shared.Now) && f.shared.Now >= f.timeDueAt {
		f.timeDueAt = f.shared.Now + f.shared.Protocol.Timeouts.Beacon()
		f.beacons.Time.Observe(cluster, at)
		f.timekeeper.RememberTime()
	}
	if !f.sources.Watch.Fits(f.shared.Bounds.Machine.Room()) {
		f.local.Applier.StopIfBeyondBounds(bounds.Bounds.HoldWithFeed)
	}
	f.compare()
}

func (f *follower) windDown() {}

func (f *follower) awaitsMachine() bool { return false }

func (f *follower) resign() {}

// compare acts on the voters' digests, as a voter's Digests do. They never act on a follower's.
func (f *follower) compare() {
	if f.shared.Standing != shared.Whole {
		return
	}
	for _, ours := range f.local.Saved.Merged {
		if ours.ID <= f.confirmed || f.shared.Err != nil {
			return
		}
		switch verdict, theirs := f.sources.Watch.Judge(ours, f.shared.Handover.Newest); {
		case verdict == digest.Confirmed:
			f.confirmed = ours.ID
			f.local.Saved.BecomeWitness() // for when it votes
		case verdict == digest.Outvoted && f.sources.Watch.Offers(f.shared.Now, theirs, f.paxos.Base()):
			f.local.Saved.GiveUp(ours, theirs)
		case theirs.ID != 0:
			f.differs = max(f.differs, ours.ID)
		}
	}
}

func (f *follower) refusal() health.Reason { return health.Following }

// notReady returns why the follower could not take a voter's place now.
func (f *follower) notReady() health.Reason {
	if reason := f.shared.Obstacle(); reason != health.None {
		return reason
	}
	switch {
	case f.local.Log.Hangs():
		return health.DiskStalled
	case f.sources.Watch.Serving(f.shared.Now) == 0:
		return health.NoMajority
	case !f.sources.Watch.Fits(f.shared.Bounds.Machine.Room()):
		return health.TooSmall
	case f.shared.Standing != shared.Whole || f.sources.IsBehind() || !f.sources.Watch.KeepsUp(f.shared.Now):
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
	if m.NotReady = f.NotReady(); f.shared.MayVote() {
		m.SpareAfter = f.shared.SpareAfter
	}
	m.WantsCheckpoint = f.shared.Standing != shared.Blank && f.wantsCheckpoint(m)
	f.local.HurryMergeFor(m)
	f.logReadiness(m.NotReady)
}

// wantsCheckpoint waits for merges that are under way, since those may bring the verdict.
func (f *follower) wantsCheckpoint(m *follow.Report) bool {
	merging := f.local.Saved.Manager.Status().Active || f.sources.Watch.Count(f.shared.Now, func(b follow.Bulletin) bool { return b.Merging }) >= f.sources.Majority()
	return !merging && (m.AwaitsVerdict() || m.NotReady == health.None && f.local.Barriers.Wanted)
}

func (f *follower) logReadiness(is health.Reason) {
	was := f.logged
	switch f.logged = is; {
	case is == was:
	case is == health.None:
		f.shared.Log.Info("following", "cluster", f.Name(), "keys", f.executor.Summary().Keys)
	case was == health.None || is == health.TooSmall:
		f.shared.Log.Warn("this follower is not ready", "reason", is.Explain())
	}
}

func (f *follower) describe(s *Status) {
	s.Following.LagSeconds, s.Following.NotReady, s.Following.Base = f.local.Lag().Seconds(), s.NotReady, s.Base
	s.ClockOffsetSeconds = f.sources.ClockOffset().Seconds()
	for id, m := range f.shared.Handover.Newest.Members {
		var b follow.Bulletin
		if i := slices.Index(f.sources.Addresses[:], m.Address); i >= 0 {
			b = f.sources.Watch.Voter(f.shared.Now, roster.FirstSource+i)
		}
		s.Peers = append(s.Peers, PeerStatus{ID: id, Reachable: b.Member, Voter: b.Serving, Coordinator: b.Serving && b.Coordinator, Base: b.Base})
	}
	if f.shared.Standing != shared.Blank {
		s.CatchUp = f.local.Fetcher.Progress(s.NotReady != health.Behind, max(s.Base, f.sources.Watch.Furthest(f.shared.Now)))
	}
}

// recorder keeps a follower's Standby up to date.
type recorder struct {
	shared *shared.State

	furthest uint64
	written  datadir.Standby
	dueAt    time.Duration
}

// record writes behind the log, so that the record never claims more than that holds.
func (r *recorder) record(name lineage.Name, p *paxos.Node, watch *follow.Watch) {
	r.furthest = max(r.furthest, watch.Furthest(r.shared.Now))
	currentAt, known := watch.CurrentAt()
	if r.shared.Now < r.dueAt || !known || r.shared.Standing != shared.Whole || p.UnsealedBytes() > 0 {
		return
	}
	s := datadir.Standby{Name: name, Voters: r.shared.Handover.Newest.Addresses(), Base: p.Base(), Furthest: r.furthest}
	s.CurrentAt, _ = watch.Time(currentAt)
	s.ServedAt, _ = watch.Time(watch.ServedAt())
	if s.Base == r.written.Base && s.Furthest == r.written.Furthest && s.ServedAt == r.written.ServedAt {
		return
	}
	r.written, r.dueAt = s, shared.Never
	r.shared.Background(shared.LogWorker, func() error { return s.Write(r.shared.Folder) }, func() { r.dueAt = r.shared.Now + timeouts.RecordStandbyEvery })
}
