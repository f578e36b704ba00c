package localcopy

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// ErrDamaged covers what passes its checksums and still makes no sense.
var ErrDamaged = errors.New("the folder is damaged")

// LoadedFolder is a folder whose files are open, and whose saved state is in a machine.
type LoadedFolder struct {
	Label   label.Label
	store   *checkpoint.Store
	Wal     *wal.Log
	Machine *quota.Machine
	// Cover is the history that led to the machine's state.
	Cover     paxos.Cover
	ownership *slot.Ownership
	// unloaded means that the machine is empty, though the store is not: see unloaded.go.
	unloaded bool
}

// Load keeps whatever it has opened or read, even if it fails.
func (f *LoadedFolder) Load(s *shared.Settings, env shared.Env, kept *label.Kept) (err error) {
	options := s.Bounds.StoreOptions()
	options.ChainsCuts = func() bool { return kept.DurableFormat() >= format.Eight }
	options.GiveWay, options.LoadBytes, options.CheckLoad = env.GiveWay, s.Bounds.ChangesBytes/2, s.Bounds.HoldAtLoad
	options.Threads, options.RunBytes, options.Each = s.CleanupThreads, min(s.Bounds.ChangesBytes/8, 16<<20), env.Each
	if f.store, err = checkpoint.Open(s.Folder, options); err != nil {
		return err
	}
	if err := f.store.Trim(); err != nil {
		return err
	}
	if f.Wal, err = wal.Open(s.Folder, wal.Options{FileBytes: s.Bounds.LogFileBytes, MaxBytes: s.Bounds.LogBytes, Salt: f.Label.Salt}); err != nil {
		return err
	}
	v := f.store.View()
	if v.Head.ID == 0 {
		f.Machine = newMachine(s)
		return nil
	}
	cover, err := paxos.ParseCover(v.Head.Cover)
	if err == nil {
		f.ownership, err = slot.ParseOwnership(cover.Identity.Ownership)
	}
	if err != nil {
		return fmt.Errorf("%w: the cover of cut %d", ErrDamaged, v.Head.ID)
	}
	f.Cover = cover
	if reused := f.reuse(s); reused {
		return nil
	}
	f.beginMachine(s)
	if !v.Hollow {
		if err := f.loadUnlessOutrun(s, env); err != nil {
			return err
		}
	}
	if v.Hollow || f.unloaded {
		f.Machine.Resume(v.Head.Moment)
	}
	f.Machine.SetOwnership(f.ownership)
	return nil
}

// beginMachine makes an empty one, for the history of the cover.
func (f *LoadedFolder) beginMachine(s *shared.Settings) {
	f.Machine = newMachine(s)
	f.Machine.SetFormat(f.Cover.Format)
	f.Machine.SetSecrets(f.Cover.Identity.Secrets)
}

func newMachine(s *shared.Settings) *quota.Machine {
	m, log := quota.NewMachine(s.Bounds.Machine), s.Log // it may outlive this Node, and must not keep it
	m.SetTenants(s.CurrentTenants())
	m.ReportOrphans(func(key []byte) {
		log.Error("a SET came between two holds, so this balance may be wrong: activate format 9, and then set it again", "key", string(key))
	})
	return m
}

func (f *LoadedFolder) Close() {
	if f.Wal != nil {
		f.Wal.Close()
	}
	if f.store != nil {
		f.store.Close()
	}
	if f.Machine != nil {
		f.Machine.Close()
	}
}

func (c *Copy) ReplayLog() error {
	head := c.Paxos.Base()
	c.Room.TellProtocol()
	if c.shared.Bounds.ArePlanned() {
		c.Log.Wal.LimitReplay(c.shared.Bounds.ReplayBytes(c.Executor.Summary().Footprint(), c.shared.Protocol.Replicas))
	}
	err := c.Log.replay(c.Applier.replayExtension, c.afterReplayedGroup)
	if errors.Is(err, wal.ErrTooLarge) {
		return errMemoryLowered
	}
	if err == nil {
		c.Executor.Do(func(m *quota.Machine) { err = c.shared.Bounds.Hold(m) }, nil)
		c.Executor.Flush()
	}
	if err = cmp.Or(c.shared.Err, err, c.checkLogAtStart()); err != nil {
		return err
	}
	c.shared.Standing.Become(c.Saved.standingAtRest())
	c.shared.Handover.Filling = c.shared.Handover.Filling || c.Paxos.Base() == 0
	c.shared.Now = c.shared.Env.Now()
	c.Saved.releaseLog()
	// A cut that the last Node had begun frees its part of the log after all: there
	// may be no room to reach another.
	if c.Log.restatedAt > c.Log.Start && c.shared.Standing == shared.Whole {
		c.Saved.cut(false)
	}
	c.Paxos.Start(c.shared.Now, c.Log.End)
	c.Donor.surveyLog(catchup.NewSurvey(catchUpConfig(&c.shared.Settings), c.Log.Wal, head, c.Log.End))
	return c.Log.verify()
}

func (c *Copy) afterReplayedGroup() error {
	if err := c.Saved.saveDuringReplay(); err != nil {
		return err
	}
	var err error
	c.Executor.Guard(func() { err = c.shared.Bounds.HoldAtReplay(c.Executor.Borrow()) })
	return cmp.Or(c.shared.Err, err, c.checkBatchesAtReplay(c.Executor.Summary().Footprint()))
}

// putBackDeleted is a lone replica's last chance at files that were deleted under it: they end when
// they are closed, and no peer has their contents.
func (c *Copy) putBackDeleted() {
	if !c.shared.Lone() || c.shared.DiskFailed.Load() || c.shared.Err != shared.ErrReopen && c.shared.Err != shared.ErrClosed {
		return
	}
	err := errors.Join(c.Log.Wal.PutBack(), c.Saved.Store.PutBack())
	if err == nil {
		_, err = c.shared.Label.Repair()
	}
	if err != nil {
		c.shared.Log.Error("files were deleted from the folder, and cannot be made again", "cause", err)
	}
}

// Close frees the files and the machine of a Node that is Idle.
func (c *Copy) Close() {
	if c.shared.Standing != shared.Blank {
		c.putBackDeleted()
		c.Log.Wal.Close()
		c.Saved.Store.Close()
		c.closeMachine()
	}
}

func catchUpConfig(s *shared.Settings) catchup.Config {
	source := s.Rand() // the HistoryReader may outlive this Node, and must not keep it
	return catchup.Config{
		Replicas: roster.FirstSeat, Followers: follow.AllSeats, PieceBytes: s.Bounds.PieceBytes, ReadAheadBytes: s.Bounds.ReadAheadBytes,
		Stall: s.Protocol.Timeouts.Missing(), Timeout: s.Protocol.Timeouts.Dead,
		NewStreamID: func() uint64 { return source.Uint64() | 1 },
	}
}
