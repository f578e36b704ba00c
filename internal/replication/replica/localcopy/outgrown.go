package localcopy

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// stopIfOutgrown ends a replica that is given more keys than its bounds hold. Among equal bounds
// it never does: any excess there is small and alike on all, and stopping would stop them all.
func (a *applier) stopIfOutgrown() {
	if a.beacons.Rooms.AnyLarger(a.shared.Bounds.Machine.Room()) {
		a.StopIfBeyondBounds(bounds.Bounds.Hold)
	}
}

func (a *applier) StopIfBeyondBounds(hold func(bounds.Bounds, *quota.Machine) error) {
	size := a.executor.Summary().Footprint()
	if a.weighing || size.AtMost(a.shared.Bounds.Machine.MaxFootprint()) == size {
		return
	}
	var err error
	a.weighing = true
	a.executor.Do(func(m *quota.Machine) { err = hold(a.shared.Bounds, m) }, func() {
		if a.weighing = false; err != nil {
			a.shared.Stop(err)
		}
	})
}
