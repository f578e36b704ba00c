package replica

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// ErrReopen ends a Node whose folder has changed under it. Open another.
var ErrReopen = errors.New("the folder must be opened again")

// never is the time of something that is not due.
const never = time.Duration(math.MaxInt64)

// life is the little that all parts of one Node share: the settings, the time, the
// standing, and the means to start background work and to end. It knows none of the parts.
type life struct {
	Settings
	env Env
	// now is read once for each turn or frame, so that all its decisions see one time.
	now      time.Duration
	standing standing
	seat     seat
	relays   relays
	// Until excusedUntil, a voter that has been seeded lets commands wait for its first sync and its peers' clocks.
	excusedUntil time.Duration
	// draining means that the process is about to stop, and takes no new commands.
	draining bool
	// cameLate means that a founder has heard of a cluster from a peer which had never heard of its id.
	cameLate bool
	// label is nil while the Node is blank.
	label *label.Kept
	// err is why the Node has ended, if it has.
	err error
	// panicked is why its machine has failed, if for a bug. halted is why it is blank, if for that. See halt.go.
	panicked *quota.Panic
	halted   *Halt
	// busy counts the background work that is not done.
	busy       int
	diskFailed atomic.Bool
	// slotsChanged, if set, is called at once when the Node has other slots, or another seat.
	slotsChanged func()
}

// stop ends the Node. The first reason counts, unless that was only to open the folder again.
func (l *life) stop(err error) {
	if l.err == nil || l.err == ErrReopen {
		l.err = err
	}
}

// obstacle returns why every new command is refused, if that has nothing to do with the peers.
func (l *life) obstacle() health.Reason {
	switch {
	case l.draining:
		return health.Stopping
	case l.err != nil:
		return health.Loading
	case l.halted != nil:
		return health.Halted
	case l.standing == blank:
		return health.Joining
	}
	return health.None
}

// background runs disk work off the loop. A failure ends the Node: after a
// failed sync nobody can know what the disk holds.
func (l *life) background(worker Worker, work func() error, done func()) {
	var err error
	finish := func() {
		l.busy--
		if err != nil {
			l.stop(fmt.Errorf("disk: %w", err))
		} else if l.err == nil && !l.diskFailed.Load() {
			done()
		}
	}
	l.busy++
	if l.standing == replaying { // there is no loop yet
		if l.err == nil {
			err = l.labelAndDo(work)
		}
		finish()
		return
	}
	l.env.Go(worker, func() {
		// Later work may depend on what failed.
		if !l.diskFailed.Load() {
			if err = l.labelAndDo(work); err != nil {
				l.diskFailed.Store(true)
			}
		}
	}, finish)
}

// runMachine is the executor's worker.
func (l *life) runMachine(work, done func()) {
	if l.standing == replaying { // there is no loop yet
		work()
		done()
		return
	}
	l.env.Go(MachineWorker, work, func() {
		l.now = l.env.Now()
		done()
	})
}

// assert panics if an invariant is broken. Its values are put on the heap even if it
// holds, so the path of a command tests for itself, and calls broken.
func assert(ok bool, format string, values ...any) {
	if !ok {
		broken(format, values...)
	}
}

func broken(format string, values ...any) { panic("replica: " + fmt.Sprintf(format, values...)) }

// rebuild ends a Node that cannot trust its memory or its disk. The next one
// loads the disk again, and if that is damaged, is filled from the others.
func (l *life) rebuild(cause error) {
	if l.err != nil {
		return
	}
	l.Totals.manager.Repairs++
	if _, damaged := errors.AsType[table.Damage](cause); damaged || errors.Is(cause, checkpoint.ErrMemoryDiffers) {
		l.trace.Print("found its memory changed")
	}
	l.Log.Error("this replica stops answering, and opens its folder again", "cause", cause)
	l.stop(ErrReopen)
}
