package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Following makes a Node a follower.
type Following struct {
	// Address is its own peer port, and Voters are theirs, by id.
	Address string
	Voters  []string
}

// ErrFollower is the answer to whatever only a voter can do.
var ErrFollower = errors.New("this is a follower, whose copy may be out of date: ask a voter")

// follower is the role of a Node that only keeps a copy. Package follow describes it.
type follower struct {
	*Node
	watch *follow.Watch
	// cluster is the one that the watch is of. Only while the Node is blank is that not yet its own.
	cluster lineage.Name
	// tooOld are the voters whose format has no followers.
	tooOld rejoin.Set
	// confirmed is the newest checkpoint whose digest most voters have too, and differs the newest of which some have another.
	confirmed, differs uint64
	recorder           recorder
	// logged is what the log last heard of its readiness.
	logged health.Reason
}

func newFollower(n *Node) *follower {
	f := &follower{Node: n, logged: health.Loading}
	f.watchCluster(lineage.Name{})
	return f
}

func (f *follower) watchCluster(name lineage.Name) {
	f.cluster, f.tooOld, f.watch = name, 0, follow.NewWatch(f.Protocol.Replicas, f.Protocol.Timeouts, f.rand().Uint64())
}

func (f *follower) wire(*loadedFolder) {
	f.cluster = f.Name()
	f.fetcher.donors = followedVoters{f.life, f.paxos, f.watch}
	f.fetcher.history.BeginAfter(f.rand().IntN(f.Protocol.Replicas))
	f.recorder = recorder{life: f.life, paxos: f.paxos, watch: f.watch}
}

func (f *follower) start(uint64) error { return nil }

func (f *follower) checkPlace() { f.stopAmongForeigners() }

func (f *follower) await() {
	f.report()
	f.awaitCluster(f.cluster, f.watch.Serving(f.now) >= quorum.Majority(f.Protocol.Replicas))
}

func (f *follower) work() (next time.Duration) {
	f.barriers.cutBetween()
	f.clients.tend(f.refusal(), false)
	more := f.fetcher.advance()
	more = f.applier.learnOrdered() || more
	if f.standing == whole {
		f.watch.Reach(f.paxos.Base())
	}
	if at, known := f.watch.CurrentAt(); known {
		f.Handover.currentAt = at
	}
	if f.now >= f.choresAt && f.err == nil {
		f.chores()
	}
	f.saved.advance()
	f.followProtocol()
	if more {
		return f.now
	}
	return f.choresAt
}

func (f *follower) chores() {
	f.keepHouse()
	f.log.write(true)
	f.recorder.record(f.Name())
	if !f.watch.Fits(f.Bounds.Machine.Room()) {
		f.applier.stopIfBeyondBounds()
	}
	f.compare()
	f.report()
}

func (f *follower) windDown() {}

func (f *follower) awaitsMachine() bool { return false }

func (f *follower) resign() {}

func (f *follower) receive(from int, frame *Frame) {
	if !frame.name.Complete() || f.Name().Foreign(frame.name) {
		return
	}
	if frame.name != f.cluster {
		if f.watch.Serving(f.now) > 0 {
			return
		}
		f.watchCluster(frame.name)
	}
	if usable := f.checkFormat(from, frame); !usable {
		return
	}
	switch m := frame.body.(type) {
	case *follow.Bulletin:
		f.hearBulletin(from, m)
	case *catchup.Piece:
		if f.standing != blank {
			f.fetcher.hearPiece(from, m)
		}
	}
}

func (f *follower) hearBulletin(from int, b *follow.Bulletin) {
	if b.Member && f.standing != blank {
		if believed := f.paxos.HearVoter(from, b.History); !believed {
			f.lost(from)
			return
		}
	}
	f.watch.Hear(f.now, from, b)
}

// checkFormat ends a blank Node whose cluster cannot be followed yet. One voter may only be late to hear of
// the new format, and founders can have their cluster's name before they know its format.
func (f *follower) checkFormat(from int, frame *Frame) (usable bool) {
	tooOld := frame.format < follow.LeastFormat
	if b, ok := frame.body.(*follow.Bulletin); ok {
		f.tooOld.Put(from, tooOld && b.Member)
	}
	if f.standing == blank && f.tooOld.Len() >= quorum.Majority(f.Protocol.Replicas) {
		f.stop(fmt.Errorf("%w, and the cluster is in format %d: run 'tallyhouse activate' first", ErrNoFollowersYet, frame.format))
	}
	if tooOld {
		return false
	}
	return f.learnFormat(frame.format)
}

// ErrNoFollowersYet ends a follower of a cluster that can still be rolled back to a release without followers.
var ErrNoFollowersYet = fmt.Errorf("followers need format %d", follow.LeastFormat)

func (f *follower) lost(voter int) {
	if f.watch.Lost(voter); f.standing != blank {
		f.fetcher.lost(voter)
	}
}

// compare acts on the voters' digests, as a referee does. They never act on a follower's.
func (f *follower) compare() {
	if f.standing != whole {
		return
	}
	for _, ours := range f.saved.merged {
		if ours.ID <= f.confirmed || f.err != nil {
			return
		}
		switch verdict, theirs := f.watch.Judge(ours); {
		case verdict == beacon.Confirmed:
			f.confirmed = ours.ID
		case verdict == beacon.Outvoted && f.watch.Offers(f.now, theirs, f.paxos.Base()):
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
	case f.watch.Serving(f.now) == 0:
		return health.NoMajority
	case !f.watch.Fits(f.Bounds.Machine.Room()):
		return health.TooSmall
	case f.standing != whole || !f.watch.KeepsUp(f.now):
		return health.Behind
	case f.differs > f.confirmed:
		return health.StateDiffers
	case f.confirmed == 0:
		return health.Unconfirmed
	}
	return health.None
}

// report tells the voters how it is, if that is due, and the log if that has changed.
func (f *follower) report() {
	if f.now < f.watch.Due() || f.err != nil {
		return
	}
	m := follow.Report{Identity: follow.Identity{Address: f.Follow.Address}, Lag: f.lag(), NotReady: f.NotReady(), NewestFormat: f.Formats.Newest}
	if f.standing != blank {
		m.Disk, m.Base, m.WantsCheckpoint = f.Protocol.Disk, f.paxos.Base(), f.wantsCheckpoint(m.NotReady)
	}
	if m.WantsCheckpoint {
		f.saved.manager.Await(m.Base)
	}
	asked := f.watch.Ask(f.now, m)
	for to := range f.Protocol.Replicas {
		f.sender.sendReport(to, asked)
	}
	f.logReadiness(m.NotReady)
}

// wantsCheckpoint waits for merges that are under way, since those may bring the verdict.
func (f *follower) wantsCheckpoint(notReady health.Reason) bool {
	if f.fetcher.awaitedCut() != 0 {
		return true
	}
	merging := f.saved.manager.Status().Active || f.watch.Count(f.now, func(b follow.Bulletin) bool { return b.Merging }) >= quorum.Majority(f.Protocol.Replicas)
	return !merging && (notReady == health.Unconfirmed || notReady == health.StateDiffers || notReady == health.None && f.barriers.wanted)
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

// lag is the age of the copy. Until it has once been level, that goes by its last barrier, if it has passed any.
func (f *follower) lag() time.Duration {
	if at, known := f.watch.CurrentAt(); known {
		return f.now - at
	}
	if f.standing == blank || f.executor.Summary().Clock == 0 {
		return f.now - f.Handover.currentAt
	}
	return max(time.Duration(f.env.Wall()-f.executor.Summary().Clock)+f.clockOffset(), f.now-f.Handover.currentAt)
}

// clockOffset is how far the cluster's time is ahead of this machine's clock, or zero if that is not known.
func (f *follower) clockOffset() time.Duration {
	if now, known := f.watch.Time(f.env.Now()); known {
		return time.Duration(now - f.env.Wall())
	}
	return 0
}

func (f *follower) describe(s *Status) {
	s.Following.LagSeconds, s.Following.NotReady, s.Following.Base = f.lag().Seconds(), s.NotReady, s.Base
	s.ClockOffsetSeconds = f.clockOffset().Seconds()
	for id := range f.Protocol.Replicas {
		b := f.watch.Voter(f.now, id)
		s.Peers = append(s.Peers, PeerStatus{ID: id, Reachable: b.Member, Voter: b.Serving, Coordinator: b.Serving && b.Coordinator, Base: b.Base})
	}
	if f.standing != blank {
		s.CatchUp = f.fetcher.progress(s.NotReady != health.Behind, max(s.Base, f.watch.Furthest(f.now)))
	}
}
