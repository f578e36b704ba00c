package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// errDamaged covers what passes its checksums and still makes no sense.
var errDamaged = errors.New("the folder is damaged")

// Open loads the saved state and replays the log. It blocks while it does.
// An empty or damaged folder gives a blank Node, which waits for the cluster.
func Open(s Settings, env Env) (*Node, error) {
	s.complete()
	n := newNode(s, env)
	began := n.now
	err := n.recover()
	s.Handover.dropUsedMachine()
	if err == nil {
		s.Handover.damage, s.Handover.heardOf = "", lineage.Name{}
		return n, nil
	}
	n.Close()
	if n.halted != nil {
		return openHalted(n, s, env), nil
	}
	if n.panicked != nil {
		return openAfterPanic(n, s, env)
	}
	if n.label == nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) && !holdsALog(s.Folder)) {
		if err := requireOnlyOurFiles(s.Folder); err != nil {
			return nil, err
		}
	}
	n.take(n.seatUnder(s.Handover.newest))
	damaged := slices.ContainsFunc([]error{errDamaged, disk.ErrDamaged, checkpoint.ErrBeyondRepair},
		func(kind error) bool { return errors.Is(err, kind) })
	var uncalled error
	switch {
	case !damaged && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case n.lone() && damaged:
		uncalled = fmt.Errorf("%w; with no other replica to repair it from, restore a backup", err)
	case n.lone():
		s.Log.Warn("the folder is not formatted; waiting for other voters to call. Only if this is to be a new and empty cluster, stop this replica and run init first")
	case damaged:
		s.trace.Print("found its disk damaged")
		if s.Handover.damage != err.Error() {
			s.Log.Error("the folder is damaged; it will be rebuilt once a majority of the other replicas is running, and read again until then", "cause", err)
		}
		s.Handover.damage = err.Error()
	case !n.seat.votes():
		s.Log.Info("the folder is empty; waiting for a majority of the voters")
	default:
		s.Log.Info("the folder is empty; waiting for a majority of the other replicas (to found a cluster, run init)")
	}
	if uncalled != nil && n.label != nil {
		return nil, uncalled // the folder itself says that its replica is alone
	}
	waiting := newNode(s, env)
	waiting.uncalled, waiting.holdsALog = uncalled, holdsALog(s.Folder)
	child := n.unsavedChild()
	waiting.holdsAChild = child.Complete()
	waiting.beacons.Adopt(cmp.Or(child, n.nameOnceBlank()))
	if damaged && uncalled == nil { // a large folder is slow to read, and the peers must be heard in between
		waiting.rereadAt = waiting.now + max(timeouts.Reread, waiting.now-began)
	}
	return waiting, nil
}

// complete fills in the settings that follow from others.
func (s *Settings) complete() {
	if h := s.Handover; h.first.voters.Members == nil && h.newest.Members == nil {
		if h.first = (seat{roster.Of(0, s.Peers), s.Protocol.ID}); s.Follow {
			h.first = seat{id: roster.Nobody}
		}
		h.labelID, _ = h.first.inLabel()
	}
	s.trace = tracelog.New(s.Log)
	s.Protocol.Trace = s.trace
	s.Protocol.Commands = new(propose.Conflicts)
	s.Protocol.EarlyBytes = s.Bounds.ReadAheadBytes / 2 // batches are kept parsed, which may double them
	s.Protocol.FoundingFormat = cmp.Or(s.Protocol.FoundingFormat, s.Formats.Newest)
}

// recover makes a blank Node one that runs on its folder.
func (n *Node) recover() error {
	if err := checkNotForked(n.Folder); err != nil {
		return err
	}
	if err := checkNotDeposed(n.Folder); err != nil {
		return err
	}
	id, replicas := n.Handover.first.inLabel()
	kept, err := label.Open(n.Folder, n.Formats, id, replicas, n.Self.Address)
	if err != nil {
		return err
	}
	began := n.env.Now()
	if err := n.load(kept); err != nil {
		return err
	}
	loaded, logStart := n.env.Now(), n.log.start
	if err := n.replayLog(); err != nil {
		return err
	}
	n.Log.Info("read the folder", "state_took", (loaded - began).Round(time.Millisecond),
		"log_took", (n.env.Now() - loaded).Round(time.Millisecond), "log_bytes", n.log.end-logStart)
	return nil
}

// load leaves the Node ready to replay its log.
func (n *Node) load(kept *label.Kept) error {
	l := kept.Label()
	n.label = kept
	n.Handover.format.Raise(l.Format)
	n.beacons.Adopt(l.Name)
	n.Protocol.Disk = l.Salt
	n.recallVoters(l)
	f := &loadedFolder{label: l}
	err := f.load(&n.Settings, n.env, kept)
	if cluster := f.cover.Identity.Cluster; cluster != 0 {
		n.beacons.Adopt(lineage.Name{Founding: l.Name.Founding, Cluster: cluster})
		err = cmp.Or(err, n.forgetChild())
	}
	if err != nil {
		f.close()
		if p, panicked := errors.AsType[*quota.Panic](err); panicked {
			return n.haltAtLoad(p, f.cover.Base)
		}
		return err
	}
	n.Protocol.Disk = cmp.Or(l.Salt, f.wal.Salt()) // a salvage may lack the label, and a split names its followers by their disks
	n.take(n.seatUnder(f.cover.Roster))
	n.recallTime(l.Lag)
	n.trace.Print(tracelog.Resumed, slog.Uint64("base", f.cover.Base), slog.Uint64("cluster", f.cover.Identity.Cluster))
	n.standing.become(replaying)
	n.hold(f)
	n.wire(f)
	if n.namesDisk(n.seat) {
		n.paxos.Trust()
	}
	return nil
}

// loadedFolder is a folder whose files are open, and whose saved state is in a machine.
type loadedFolder struct {
	label   label.Label
	store   *checkpoint.Store
	wal     *wal.Log
	machine *quota.Machine
	// cover is the history that led to the machine's state.
	cover     paxos.Cover
	ownership *slot.Ownership
}

// load keeps whatever it has opened or read, even if it fails.
func (f *loadedFolder) load(s *Settings, env Env, kept *label.Kept) (err error) {
	options := s.Bounds.StoreOptions()
	options.ChainsCuts = func() bool { return kept.DurableFormat() >= format.Eight }
	options.GiveWay, options.LoadBytes, options.CheckLoad = env.GiveWay, s.Bounds.ChangesBytes/2, s.Bounds.HoldAtLoad
	options.Threads, options.RunBytes, options.Each = s.CleanupThreads, min(s.Bounds.ChangesBytes/8, 16*mib), env.Each
	if f.store, err = checkpoint.Open(s.Folder, options); err != nil {
		return err
	}
	if err := f.store.Trim(); err != nil {
		return err
	}
	if f.wal, err = wal.Open(s.Folder, wal.Options{FileBytes: s.Bounds.LogFileBytes, MaxBytes: s.Bounds.LogBytes, Salt: f.label.Salt}); err != nil {
		return err
	}
	v := f.store.View()
	if v.Head.ID == 0 {
		f.machine = s.newMachine()
		return nil
	}
	cover, err := paxos.ParseCover(v.Head.Cover)
	if err == nil {
		f.ownership, err = slot.ParseOwnership(cover.Identity.Ownership)
	}
	if err != nil {
		return fmt.Errorf("%w: the cover of cut %d", errDamaged, v.Head.ID)
	}
	f.cover = cover
	if reused := f.reuse(s); reused {
		return nil
	}
	f.machine = s.newMachine()
	f.machine.SetFormat(cover.Format)
	f.machine.SetSecrets(cover.Identity.Secrets)
	if v.Hollow {
		f.machine.Resume(v.Head.Moment)
	} else if err := f.store.Load(f.machine, env.Each); err != nil {
		return err
	}
	f.machine.SetOwnership(f.ownership)
	return nil
}

func (s *Settings) newMachine() *quota.Machine {
	m, log := quota.NewMachine(s.Bounds.Machine), s.Log // it may outlive this Node, and must not keep it
	m.SetTenants(s.tenants())
	m.ReportStrays(func(key []byte) {
		log.Error("a SET came between two holds, so this balance may be wrong: activate format 9, and then set it again", "key", string(key))
	})
	return m
}

func (f *loadedFolder) close() {
	if f.wal != nil {
		f.wal.Close()
	}
	if f.store != nil {
		f.store.Close()
	}
	if f.machine != nil {
		f.machine.Close()
	}
}

func (n *Node) replayLog() error {
	head := n.paxos.Base()
	n.room.tellProtocol()
	if n.Bounds.ArePlanned() {
		n.log.wal.LimitReplay(n.Bounds.ReplayBytes(n.executor.Summary().Footprint(), n.Protocol.Replicas))
	}
	err := n.log.replay(n.applier.replayExtension, n.afterReplayedGroup)
	if errors.Is(err, wal.ErrTooLarge) {
		return errMemoryLowered
	}
	if err == nil {
		n.executor.Do(func(m *quota.Machine) { err = n.Bounds.Hold(m) }, nil)
		n.executor.Flush()
	}
	if err = cmp.Or(n.err, err, n.checkLogAtStart()); err != nil {
		return err
	}
	n.standing.become(n.saved.standingAtRest())
	n.Handover.filling = n.Handover.filling || n.paxos.Base() == 0
	n.now = n.env.Now()
	n.saved.releaseLog()
	// A cut that the last Node had begun frees its part of the log after all: there
	// may be no room to reach another.
	if n.log.restatedAt > n.log.start && n.standing == whole {
		n.saved.cut(false)
	}
	n.paxos.Start(n.now, n.log.end)
	n.donor.surveyLog(catchup.NewSurvey(n.catchUpConfig(), n.log.wal, head, n.log.end))
	return n.log.verify()
}

func (n *Node) afterReplayedGroup() error {
	if err := n.saved.saveDuringReplay(); err != nil {
		return err
	}
	var err error
	n.executor.Guard(func() { err = n.Bounds.HoldAtReplay(n.executor.Borrow()) })
	return cmp.Or(n.err, err, n.checkBatchesAtReplay(n.executor.Summary().Footprint()))
}

// retire ends a Node that has been superseded.
func (n *Node) retire() {
	n.stop(paxos.ErrSuperseded)
	n.background(StateWorker, n.label.Retire, nil)
}

// putBackDeleted is a lone replica's last chance at files that were deleted under it: they end when
// they are closed, and no peer has their contents.
func (n *Node) putBackDeleted() {
	if !n.lone() || n.diskFailed.Load() || n.err != ErrReopen && n.err != errClosed {
		return
	}
	err := errors.Join(n.log.wal.PutBack(), n.saved.store.PutBack())
	if err == nil {
		_, err = n.label.Repair()
	}
	if err != nil {
		n.Log.Error("files were deleted from the folder, and cannot be made again", "cause", err)
	}
}

// Close frees a Node that is Idle.
func (n *Node) Close() {
	if n.standing != blank {
		n.putBackDeleted()
		n.log.wal.Close()
		n.saved.store.Close()
		n.closeMachine()
	}
}
