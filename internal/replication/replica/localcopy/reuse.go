package localcopy

import (
	"errors"
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// machineToReuse is for a Node that is about to install a state. It returns nil unless the Node began with one too, and has never been ready.
func (f *Fetcher) machineToReuse() *shared.UsedMachine {
	if !f.shared.Handover.Filling || f.wholeAt == 0 || !f.paxos.AtBase() {
		return nil
	}
	return &shared.UsedMachine{Cover: f.paxos.Cover(), SavedAt: f.wholeAt}
}

// closeMachine is for a Node that is Idle.
func (c *Copy) closeMachine() {
	if used := c.Fetcher.used; used != nil && c.shared.Err == shared.ErrReopen {
		used.Machine, c.shared.Handover.Used = c.Executor.Borrow(), used
	} else {
		c.Executor.Close()
	}
}

// reuse reports whether it has brought the last Node's machine to the saved state. Otherwise that is freed, to make room for a load.
func (f *LoadedFolder) reuse(s *shared.Settings) bool {
	used := s.Handover.Used
	if s.Handover.Used = nil; used == nil {
		return false
	}
	if used.Cover.Identity != f.Cover.Identity || used.Cover.Format != f.Cover.Format {
		used.Close()
		return false
	}
	err := f.store.Update(used.Machine, used.SavedAt)
	if p, panicked := errors.AsType[*quota.Panic](err); panicked {
		s.Trace.Print(tracelog.Panicked, slog.Any("panic", p))
	}
	if err != nil && !errors.Is(err, checkpoint.ErrGone) {
		s.Trace.Print("failed to update its machine")
	}
	if err != nil {
		s.Log.Info("cannot bring the keys in memory up to date, so they are loaded again", "cause", err)
		used.Close()
		return false
	}
	s.Trace.Print("updated its machine")
	s.Log.Info("brought the keys in memory up to date", "since", used.SavedAt)
	f.Machine = used.Machine
	return true
}
