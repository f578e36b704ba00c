package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/joining"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Open loads the saved state and replays the log. It blocks while it does.
// An empty or damaged folder gives a blank Node, which waits for the cluster.
func Open(s shared.Settings, env shared.Env) (*Node, error) {
	complete(&s)
	n := newNode(s, env)
	began := n.shared.Now
	err := n.recover()
	s.Handover.DropUsedMachine()
	s.Handover.Outrun.End()
	if err == nil {
		s.Handover.Damage, s.Handover.HeardOf = "", lineage.Name{}
		return n, nil
	}
	n.Close()
	if n.shared.Halted != nil {
		return openHalted(n, s, env), nil
	}
	if n.shared.Panicked != nil {
		return openAfterPanic(n, s, env)
	}
	if doubt, hasOtherRole := errors.AsType[*label.RoleError](err); hasOtherRole {
		return openToAskVoters(doubt, s, env), nil
	}
	if n.shared.Label == nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) && !datadir.HoldsALog(s.Folder)) {
		if err := datadir.RequireOnlyOurFiles(s.Folder); err != nil {
			return nil, err
		}
	}
	n.take(n.shared.MembershipUnder(s.Handover.Newest))
	damaged := slices.ContainsFunc([]error{localcopy.ErrDamaged, disk.ErrDamaged, checkpoint.ErrBeyondRepair},
		func(kind error) bool { return errors.Is(err, kind) })
	var uncalled error
	switch {
	case !damaged && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case n.shared.Lone() && damaged:
		uncalled = fmt.Errorf("%w; with no other replica to repair it from, restore a backup", err)
	case n.shared.Lone():
		s.Log.Warn("the folder is not formatted; waiting for other voters to call. Only if this is to be a new and empty cluster, stop this replica and run init first")
	case damaged:
		s.Trace.Print("found its disk damaged")
		if s.Handover.Damage != err.Error() {
			s.Log.Error("the folder is damaged; it will be rebuilt once a majority of the other replicas is running, and read again until then", "cause", err)
		}
		s.Handover.Damage = err.Error()
	case !n.shared.Membership.Votes():
		s.Log.Info("the folder is empty; waiting for a majority of the voters")
	default:
		s.Log.Info("the folder is empty; waiting for a majority of the other replicas (to found a cluster, run init)")
	}
	if uncalled != nil && n.shared.Label != nil {
		return nil, uncalled // the folder itself says that its replica is alone
	}
	waiting := newNode(s, env)
	waiting.search.Uncalled, waiting.search.HoldsALog = uncalled, datadir.HoldsALog(s.Folder)
	child := n.search.UnsavedChild()
	waiting.search.HoldsAChild = child.Complete()
	waiting.beacons.Adopt(cmp.Or(child, n.search.NameOnceBlank()))
	if damaged && uncalled == nil { // a large folder is slow to read, and the peers must be heard in between
		waiting.search.RereadAt = waiting.shared.Now + max(timeouts.Reread, waiting.shared.Now-began)
	}
	return waiting, nil
}

// complete fills in the settings that follow from others.
func complete(s *shared.Settings) {
	if h := s.Handover; h.First.Voters.Members == nil && h.Newest.Members == nil {
		if h.First = (shared.Membership{Voters: roster.Of(0, s.Peers), ID: s.Protocol.ID}); s.Follow {
			h.First = shared.Membership{ID: roster.Nobody}
		}
		h.LabelID, _ = h.First.InLabel()
	}
	s.Trace = tracelog.New(s.Log)
	s.Protocol.Trace = s.Trace
	s.Protocol.Commands = new(propose.Conflicts)
	s.Protocol.EarlyBytes = s.Bounds.ReadAheadBytes / 2 // batches are kept parsed, which may double them
	s.Protocol.FoundingFormat = cmp.Or(s.Protocol.FoundingFormat, s.Formats.Newest)
}

// recover makes a blank Node one that runs on its folder.
func (n *Node) recover() error {
	if err := datadir.CheckNotForked(n.shared.Folder); err != nil {
		return err
	}
	if err := datadir.CheckNotDeposed(n.shared.Folder); err != nil {
		return err
	}
	id, replicas := n.shared.Handover.First.InLabel()
	kept, err := label.Open(n.shared.Folder, n.shared.Formats, id, replicas, n.shared.Self.Address)
	if err != nil {
		return err
	}
	began := n.shared.Env.Now()
	if err := n.load(kept); err != nil {
		return err
	}
	loaded, logStart := n.shared.Env.Now(), n.local.Log.Start
	if err := n.local.ReplayLog(); err != nil {
		return err
	}
	n.shared.Log.Info("read the folder", "state_took", (loaded - began).Round(time.Millisecond),
		"log_took", (n.shared.Env.Now() - loaded).Round(time.Millisecond), "log_bytes", n.local.Log.End-logStart)
	return nil
}

// load leaves the Node ready to replay its log.
func (n *Node) load(kept *label.Kept) error {
	l := kept.Label()
	n.shared.Label = kept
	n.shared.Handover.Format.Raise(l.Format)
	n.beacons.Adopt(l.Name)
	n.shared.Protocol.Disk = l.Salt
	n.recallVoters(l)
	f := &localcopy.LoadedFolder{Label: l}
	err := f.Load(&n.shared.Settings, n.shared.Env, kept)
	if cluster := f.Cover.Identity.Cluster; cluster != 0 {
		n.beacons.Adopt(lineage.Name{Founding: l.Name.Founding, Cluster: cluster})
		err = cmp.Or(err, n.identity.ForgetChild())
	}
	if err != nil {
		f.Close()
		if p, panicked := errors.AsType[*quota.Panic](err); panicked {
			return n.shared.HaltAtLoad(p, f.Cover.Base)
		}
		return err
	}
	n.shared.Protocol.Disk = cmp.Or(l.Salt, f.Wal.Salt()) // a salvage may lack the label, and a split names its followers by their disks
	n.take(n.shared.MembershipUnder(f.Cover.Roster))
	n.timekeeper.RecallTime(l.Lag)
	n.shared.Trace.Print(tracelog.Resumed, slog.Uint64("base", f.Cover.Base), slog.Uint64("cluster", f.Cover.Identity.Cluster))
	n.shared.Standing.Become(shared.Replaying)
	n.wire(f)
	if n.shared.NamesDisk(n.shared.Membership) {
		n.paxos.Trust()
	}
	return nil
}

// Close frees a Node that is Idle.
func (n *Node) Close() { n.local.Close() }

// newNode returns a blank Node.
func newNode(s shared.Settings, env shared.Env) *Node {
	beacons := beacon.NewExchange(beacon.Config{
		Timeouts: s.Protocol.Timeouts, Clocks: env, Rand: s.Rand(), Log: s.Log,
		Calendar: s.Calendar,
	})
	state := shared.New(s, env, &beacons.Names)
	n := &Node{shared: state, beacons: beacons, sender: frames.NewSender(state, beacons), sources: discovery.NewSources(state)}
	n.path = propose.Refusing(pathConfig(n))
	n.local = localcopy.New(state, beacons, n.sender, n.sources)
	n.search = discovery.NewSearch(state, beacons, n.sources)
	n.identity = joining.NewIdentityCheck(state, n.local, beacons, n.sender, n.sources, n.followRooms)
	n.router = joining.NewRerouter(state, n.local, n.sender, voter{n}.receive)
	n.timekeeper = joining.NewTimekeeper(state, n.local, beacons, n.sender)
	n.members = members.NewChanger(state, n.local, beacons, n.sender, n.sources, changeHost{n})
	n.fences = members.NewFences(state, n.sender)
	n.take(n.shared.MembershipUnder(s.Handover.Newest))
	return n
}

// wire gives a blank Node the parts that need a state.
func (n *Node) wire(f *localcopy.LoadedFolder) {
	n.local.Attach(f, localcopy.Transitions{Enter: n.enter, BranchOff: n.branchOff})
	n.paxos, n.executor = n.local.Paxos, n.local.Executor
	admission := f.Machine.NewAdmission(n.shared.Protocol.ID, n.shared.Protocol.Replicas)
	n.path = propose.New(pathConfig(n), n.paxos, n.executor, n.beacons, admission)
	n.local.Applier.Answerer = n.path.Answerer
	n.readiness = &readiness{
		shared: n.shared, paxos: n.paxos, beacons: n.beacons, log: n.local.Log, saved: n.local.Saved, room: n.local.Room, path: n.path, barriers: n.local.Barriers,
		digests: n.local.Digests,
	}
	n.reporter = &reporter{shared: n.shared, paxos: n.paxos, executor: n.executor, admission: admission, readiness: n.readiness, fetcher: n.local.Fetcher}
	n.assumeRooms(f.Label.Rooms, n.shared.Bounds.Machine.Room())
	n.followRooms()
}

// openAfterPanic follows a Node whose machine has panicked in its replay.
func openAfterPanic(failed *Node, s shared.Settings, env shared.Env) (*Node, error) {
	if s.Steps == nil {
		s.Steps = new(shared.Stepper)
		return Open(s, env)
	}
	failed.shared.Halted, s.Handover.HaltedAt = failed.shared.Halt(), failed.paxos.Base()
	return openHalted(failed, s, env), nil
}

// openToAskVoters returns a blank Node that finds out whether the folder's role has changed while it was away.
func openToAskVoters(doubt *label.RoleError, s shared.Settings, env shared.Env) *Node {
	s.Log.Info("the folder and the flags are for different roles; asking the voters which is right")
	name := doubt.Label.Name
	if doubt.Label.ID == label.FollowerID {
		name.Cluster = 0 // a split may have given it to a child
	}
	n := newNode(s, env)
	n.beacons.Adopt(name)
	n.search.DoubtRole(doubt)
	return n
}

func openHalted(failed *Node, s shared.Settings, env shared.Env) *Node {
	n := newNode(s, env)
	n.beacons.Adopt(failed.Name())
	n.shared.Halted, n.search.HoldsALog = failed.shared.Halted, true
	n.shared.Log.Error(`this replica has halted, and keeps its folder unless the others go on; see "A replica has halted" in the runbook`, "cause", n.shared.Halted)
	return n
}
