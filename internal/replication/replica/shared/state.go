package shared

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// ErrReopen ends a Node whose folder has changed under it. Open another.
var ErrReopen = errors.New("the folder must be opened again")

// ErrClosed ends a Node whose process is stopping.
var ErrClosed = errors.New("the replica is closed")

// ErrLoading is the answer to a question that needs the keys, before they are here.
var ErrLoading = errors.New("this replica is catching up")

// Never is the time of something that is not due.
const Never = time.Duration(math.MaxInt64)

// State is the little that all parts of one Node share: the settings, the time, the
// standing, and the means to start background work and to end. It knows none of the parts.
type State struct {
	Settings
	Env Env
	// Now is read once for each turn or frame, so that all its decisions see one time.
	Now        time.Duration
	Standing   Standing
	Membership Membership
	names      *lineage.Census
	// Until ExcusedUntil, a voter that has been seeded lets commands wait for its first sync and its peers' clocks.
	ExcusedUntil time.Duration
	// Draining means that the process is about to stop, and takes no new commands.
	Draining bool
	// CameLate means that a founder has heard of a cluster from a peer which had never heard of its id.
	CameLate bool
	// Label is nil while the Node is blank.
	Label *label.Kept
	// Err is why the Node has ended, if it has.
	Err error
	// Panicked is why its machine has failed, if for a bug. Halted is why it is blank, if for that. See halt.go.
	Panicked *quota.Panic
	Halted   *Halt
	// resumed means that it has ended because its machine was resumed from a snapshot.
	resumed bool
	// Busy counts the background work that is not done.
	Busy       int
	DiskFailed atomic.Bool
	// SlotsChanged, if set, is called at once when the Node has other slots, or another Membership.
	SlotsChanged func()
}

// Stop ends the Node. The first reason counts, unless that was only to open the folder again.
func (s *State) Stop(err error) {
	if s.Err == nil || s.Err == ErrReopen {
		s.Err = err
	}
}

// Obstacle returns why every new command is refused, if that has nothing to do with the peers.
func (s *State) Obstacle() health.Reason {
	switch {
	case s.Draining:
		return health.Stopping
	case s.Err != nil:
		return health.Loading
	case s.Halted != nil:
		return health.Halted
	case s.Standing == Blank:
		return health.Joining
	}
	return health.None
}

// Background runs disk work off the loop. A failure ends the Node: after a
// failed sync nobody can know what the disk holds.
func (s *State) Background(worker Worker, work func() error, done func()) {
	var err error
	finish := func() {
		s.Busy--
		if err != nil {
			s.Stop(fmt.Errorf("disk: %w", err))
		} else if s.Err == nil && !s.DiskFailed.Load() {
			done()
		}
	}
	s.Busy++
	if s.Standing == Replaying { // there is no loop yet
		if s.Err == nil {
			err = s.labelAndDo(work)
		}
		finish()
		return
	}
	s.Env.Go(worker, func() {
		// Later work may depend on what failed.
		if !s.DiskFailed.Load() {
			if err = s.labelAndDo(work); err != nil {
				s.DiskFailed.Store(true)
			}
		}
	}, finish)
}

// RunMachine is the executor's worker.
func (s *State) RunMachine(work, done func()) {
	if s.Standing == Replaying { // there is no loop yet
		work()
		done()
		return
	}
	s.Env.Go(MachineWorker, work, func() {
		s.Now = s.Env.Now()
		done()
	})
}

// Assert panics if an invariant is broken. Its values are put on the heap even if it
// holds, so the path of a command tests for itself, and calls broken.
func Assert(ok bool, format string, values ...any) {
	if !ok {
		Broken(format, values...)
	}
}

func Broken(format string, values ...any) { panic("replica: " + fmt.Sprintf(format, values...)) }

// Rebuild ends a Node that cannot trust its memory or its disk. The next one
// loads the disk again, and if that is damaged, is filled from the others.
func (s *State) Rebuild(cause error) {
	if s.Err != nil {
		return
	}
	s.Totals.Manager.Repairs++
	if _, damaged := errors.AsType[table.Damage](cause); damaged || errors.Is(cause, checkpoint.ErrMemoryDiffers) {
		s.Trace.Print("found its memory changed")
	}
	s.Log.Error("this replica stops answering, and opens its folder again", "cause", cause)
	s.Stop(ErrReopen)
}

// New returns that of a blank Node. names knows its cluster's name.
func New(s Settings, env Env, names *lineage.Census) *State {
	return &State{Settings: s, Env: env, Now: env.Now(), names: names}
}

// Name returns as much as is known of the name of the Node's cluster.
func (s *State) Name() lineage.Name { return s.names.Own() }

func (s *State) StopAtFork(err error) {
	s.Stop(fmt.Errorf("%w. %s", err, datadir.ForkAdvice))
	s.Background(StateWorker, func() error { return disk.WriteAtomic(s.Folder, datadir.ForkFile, []byte(err.Error())) }, nil)
}

// Retire ends a Node that has been superseded.
func (s *State) Retire() {
	s.Stop(paxos.ErrSuperseded)
	s.Background(StateWorker, s.Label.Retire, nil)
}

// StopIfResumed makes a machine that has been resumed from a snapshot count as rebooted. It reports whether that is so.
func (s *State) StopIfResumed() bool {
	if s.resumed || s.Generation == nil || s.Standing == Blank {
		return s.resumed
	}
	if generation := s.Generation(); generation != s.Handover.Generation {
		s.resumed, s.Handover.Generation, s.Handover.Vouched = true, generation, false
		s.Handover.Path.GiveUpLoaders() // what waits may have run since the snapshot
		s.Trace.Print(tracelog.NewGeneration)
		s.Log.Warn("this machine has been resumed from a snapshot, which counts as a reboot")
		s.Stop(ErrReopen)
		// It follows any write that is under way, which would set the marker again.
		s.Background(LogWorker, func() error { return s.Marker.Set(marker.Mark{}) }, nil)
	}
	return s.resumed
}
