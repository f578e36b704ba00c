package replica

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// This file is for replicas whose bounds differ. Proposers admit only what the smallest has room
// for. One that has lost its folder may not know how small that is, so each also watches its own keys.

// assumeRooms is for the time until the peers are heard. One of which nothing is saved is taken to have the usual room.
func (n *Node) assumeRooms(saved label.Rooms, usual quota.Footprint) {
	for id := range n.Protocol.Replicas {
		if n.seat.votes() {
			n.beacons.Rooms.Assume(id, cmp.Or(saved[id], usual))
		}
	}
}

func (n *Node) followRooms() {
	var known label.Rooms
	for id := range n.Protocol.Replicas {
		known[id] = n.beacons.Rooms.Known(id)
	}
	n.label.NoteRooms(known)
	n.path.Confine(n.seat.voters.Epoch)
}

// stopIfOutgrown ends a replica that is given more keys than its bounds hold. Among equal bounds
// it never does: any excess there is small and alike on all, and stopping would stop them all.
func (a *applier) stopIfOutgrown() {
	if a.beacons.Rooms.AnyLarger(a.Bounds.Machine.Room()) {
		a.stopIfBeyondBounds(bounds.Bounds.Hold)
	}
}

func (a *applier) stopIfBeyondBounds(hold func(bounds.Bounds, *quota.Machine) error) {
	size := a.executor.Summary().Footprint()
	if a.weighing || size.AtMost(a.Bounds.Machine.MaxFootprint()) == size {
		return
	}
	var err error
	a.weighing = true
	a.executor.Do(func(m *quota.Machine) { err = hold(a.Bounds, m) }, func() {
		if a.weighing = false; err != nil {
			a.stop(err)
		}
	})
}
