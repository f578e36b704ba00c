package bounds

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Hold fails if a bound has been lowered beneath what a machine holds already.
// What has ended does not count. Sessions count at the most that they may take, or a start that
// was let through could serve until they had grown, and the next one would fail.
func (b Bounds) Hold(m *quota.Machine) error { return b.holdWithout(m, m.FeedFootprint()) }

// HoldWithFeed is Hold for a follower that runs. Nobody makes the feed smaller for its sake.
func (b Bounds) HoldWithFeed(m *quota.Machine) error { return b.holdWithout(m, price.Footprint{}) }

func (b Bounds) holdWithout(m *quota.Machine, feed price.Footprint) error {
	if b.HoldsAnyState {
		return nil
	}
	weigh := func() error { return b.RoomFor(m.FootprintWithFullSessions().Without(feed, b.addedSinceFormat7(m))) }
	if weigh() != nil {
		m.SweepAll()
	}
	return weigh()
}

// addedSinceFormat7 is how much fuller these bounds are with a state than they were in version 0.1. Whatever
// fitted under one release must open under the next with the same flags, so any new cost of old records belongs here.
func (b Bounds) addedSinceFormat7(m *quota.Machine) price.Footprint {
	added := m.LapseListFootprint()
	if b.ArePlanned() { // in a small memory, the events took their room from the keys
		takenFromKeys := shareOut(b.DiskBytes, b.MemoryBytes, 1).Machine.MaxMemoryBytes - b.Machine.MaxMemoryBytes
		added.MemoryBytes += min(takenFromKeys, FeedBytes+events.WaitingBytes)
	}
	return added
}

func (b Bounds) RoomFor(size price.Footprint) error {
	switch limit := b.Machine; {
	case size.SnapshotBytes > limit.MaxSnapshotBytes:
		return fmt.Errorf("the keys may take %d bytes on disk, and --max-disk leaves room for %d: raise it", size.SnapshotBytes, limit.MaxSnapshotBytes)
	case size.MemoryBytes > limit.MaxMemoryBytes:
		return fmt.Errorf("the keys may take %d bytes of memory, and --max-memory leaves room for %d: raise it", size.MemoryBytes, limit.MaxMemoryBytes)
	}
	return nil
}

// HoldAtLoad fails long before a state that is far too large has been loaded. The log may yet make
// the keys fewer, so they may borrow the front ends' memory, which nobody uses until then.
func (b Bounds) HoldAtLoad(m *quota.Machine) error {
	if b.HoldsAnyState {
		return nil
	}
	if bytes := m.Footprint().Without(m.FeedFootprint(), b.addedSinceFormat7(m)).MemoryBytes; bytes > b.Machine.MaxFootprint().MemoryBytes+b.FrontBytes {
		return fmt.Errorf("the keys take more than %d bytes of memory, and --max-memory leaves room for %d: raise it", bytes, b.Machine.MaxMemoryBytes)
	}
	return nil
}

// HoldAtReplay does not count what has ended.
func (b Bounds) HoldAtReplay(m *quota.Machine) error {
	if b.HoldAtLoad(m) != nil {
		m.SweepAll()
	}
	return b.HoldAtLoad(m)
}

// ReplayBytes is the memory that a replay has for batches: their own part, and what the keys, the clients
// and the peers do not use yet. A batch counts twice, since it is both read and kept.
func (b Bounds) ReplayBytes(keys price.Footprint, replicas int) int {
	unused := max(b.Machine.MaxFootprint().MemoryBytes-keys.MemoryBytes, 0) + b.FrontBytes
	return (int(unused) + 2*b.ReadAheadBytes + replicas*(b.PeerQueueBytes+4*b.LaneBytes)) / 2
}
