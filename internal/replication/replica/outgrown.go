package replica

import (
	"cmp"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// This file is for replicas whose bounds differ. Proposers admit only what the smallest has room
// for. One that has lost its folder may not know how small that is, so each also watches its own keys.

// assumeRooms is for the time until the peers are heard. One of which nothing is saved is taken to have the usual room.
func (n *Node) assumeRooms(saved rooms, usual quota.Footprint) {
	for id := range n.Protocol.Replicas {
		if n.seat.votes() {
			n.beacons.Rooms.Assume(id, cmp.Or(saved[id], usual))
		}
	}
}

func (n *Node) followRooms() {
	var known rooms
	for id := range n.Protocol.Replicas {
		known[id] = n.beacons.Rooms.Known(id)
	}
	n.label.noteRooms(known)
	n.intake.confine()
}

// stopIfOutgrown ends a replica that is given more keys than its bounds hold. Among equal bounds
// it never does: any excess there is small and alike on all, and stopping would stop them all.
func (a *applier) stopIfOutgrown() {
	if a.beacons.Rooms.AnyLarger(a.Bounds.Machine.Room()) {
		a.stopIfBeyondBounds()
	}
}

func (a *applier) stopIfBeyondBounds() {
	size := a.executor.Summary().Footprint()
	if a.weighing || size.AtMost(a.Bounds.Machine.MaxFootprint()) == size {
		return
	}
	var err error
	a.weighing = true
	a.executor.Do(func(m *quota.Machine) { err = a.Bounds.hold(m) }, func() {
		if a.weighing = false; err != nil {
			a.stop(err)
		}
	})
}

// holdAtLoad fails long before a state that is far too large has been loaded. The log may yet make
// the keys fewer, so they may borrow the front ends' memory, which nobody uses until then.
func (b Bounds) holdAtLoad(m *quota.Machine) error {
	if bytes := m.Footprint().MemoryBytes; bytes > b.Machine.MaxFootprint().MemoryBytes+b.FrontBytes {
		return fmt.Errorf("the keys take more than %d bytes of memory, and --max-memory leaves room for %d: raise it", bytes, b.Machine.MaxMemoryBytes)
	}
	return nil
}

// holdAtReplay does not count what has ended.
func (b Bounds) holdAtReplay(m *quota.Machine) error {
	if b.holdAtLoad(m) != nil {
		m.SweepAll()
	}
	return b.holdAtLoad(m)
}
