package replica

import (
	"errors"
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A fetched state is loaded by the next Node, and the peers' logs may not last that long. That Node must then fetch
// a state too, and to load it would take as long again. So it leaves its machine to the one after it, which applies only what
// has changed. Each such round is shorter than the last, since the changes are fewer than the commands that made them.

// usedMachine has the history of a cover, which includes the cut savedAt.
type usedMachine struct {
	*quota.Machine
	cover   paxos.Cover
	savedAt uint64
}

// machineToReuse is for a Node that is about to install a state. It returns nil unless the Node began with one too, and has never been ready.
func (f *fetcher) machineToReuse() *usedMachine {
	if !f.Handover.filling || f.wholeAt == 0 || !f.paxos.AtBase() {
		return nil
	}
	return &usedMachine{cover: f.paxos.Cover(), savedAt: f.wholeAt}
}

// closeMachine is for a Node that is Idle.
func (n *Node) closeMachine() {
	if used := n.fetcher.used; used != nil && n.err == ErrReopen {
		used.Machine, n.Handover.used = n.executor.Borrow(), used
	} else {
		n.executor.Close()
	}
}

// reuse reports whether it has brought the last Node's machine to the saved state. Otherwise that is freed, to make room for a load.
func (f *loadedFolder) reuse(s *Settings) bool {
	used := s.Handover.used
	if s.Handover.used = nil; used == nil {
		return false
	}
	if used.cover.Identity != f.cover.Identity || used.cover.Format != f.cover.Format {
		used.Close()
		return false
	}
	err := f.store.Update(used.Machine, used.savedAt)
	if p, panicked := errors.AsType[*quota.Panic](err); panicked {
		s.trace.Print(tracelog.Panicked, slog.Any("panic", p))
	}
	if err != nil && !errors.Is(err, checkpoint.ErrGone) {
		s.trace.Print("failed to update its machine")
	}
	if err != nil {
		s.Log.Info("cannot bring the keys in memory up to date, so they are loaded again", "cause", err)
		used.Close()
		return false
	}
	s.trace.Print("updated its machine")
	s.Log.Info("brought the keys in memory up to date", "since", used.savedAt)
	f.machine = used.Machine
	return true
}

// dropUsedMachine follows an Open that has not come as far as reuse.
func (h *Handover) dropUsedMachine() {
	if h.used != nil {
		h.used.Close()
		h.used = nil
	}
}
