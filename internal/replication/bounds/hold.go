package bounds

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Hold fails if a bound has been lowered beneath what a machine holds already.
// What has ended does not count. Sessions count at the most that they may take, or a start that
// was let through could serve until they had grown, and the next one would fail.
func (b Bounds) Hold(m *quota.Machine) error {
	if b.RoomFor(m.FootprintWithFullSessions()) != nil {
		m.SweepAll()
	}
	return b.RoomFor(m.FootprintWithFullSessions())
}

func (b Bounds) RoomFor(size quota.Footprint) error {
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
	if bytes := m.Footprint().MemoryBytes; bytes > b.Machine.MaxFootprint().MemoryBytes+b.FrontBytes {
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
func (b Bounds) ReplayBytes(keys quota.Footprint, replicas int) int {
	unused := max(b.Machine.MaxFootprint().MemoryBytes-keys.MemoryBytes, 0) + b.FrontBytes
	return (int(unused) + 2*b.ReadAheadBytes + replicas*(b.PeerQueueBytes+4*b.LaneBytes)) / 2
}
