// Package bounds shares --max-disk and --max-memory out among the parts of a replica.
package bounds

import (
	"fmt"
	"sort"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

const (
	kib = 1 << 10
	mib = 1 << 20

	// Chunks is part of the disk format, and the same in every cluster.
	Chunks = 1024
	// FeedBytes is the same in every cluster too. On disk it comes out of the room for deltas.
	FeedBytes = 256 * kib

	MinDiskBytes   = 16 * mib
	MinMemoryBytes = 160 * mib
	// The unsaved changes are at most one part in ChangesInDisk of the disk, which must have room for them.
	ChangesInDisk = 10
	// ProgramBytes is set aside for the binary and the Go runtime.
	ProgramBytes = 48 * mib
	// overseeingBytes is set aside for the audit log, and for the one CLIENT LIST that is being written.
	overseeingBytes = audit.MostBytes + 1*mib
)

// Bounds shares the disk and the memory out. Each part is enforced where it is
// used, so that their sum holds at the peak.
type Bounds struct {
	DiskBytes, MemoryBytes int64
	// Machine limits the keys, both in memory and on disk.
	Machine quota.Config
	// StateBytes is the saved state. What the keys do not use of it holds deltas.
	StateBytes int64
	// LogBytes is the ring of log files, each of LogFileBytes.
	LogBytes, LogFileBytes int64
	Shares
	// ChangesBytes is the changes that are not saved yet. They can run over by half of it.
	ChangesBytes int64
	// ChunkChangesBytes is checkpoint.Options.ChunkChangesBytes.
	ChunkChangesBytes int64
	// QueueBytes caps the commands waiting to be proposed.
	QueueBytes int
	// FrontBytes is for the front ends' connections and requests.
	FrontBytes int64
	// ReplyReserveBytes is for the long replies that find no room in that: see resp.ReserveBytes.
	ReplyReserveBytes int64
	// TenantBytes limits the tenants that may be configured, by their tenant.Set.MemoryBytes.
	TenantBytes int64
	// PieceBytes is the unit in which history and saved state move between peers.
	PieceBytes int
	// ReadAheadBytes is the history that a replica which is catching up may have on its way or waiting.
	// As much again is for bundles, or for live traffic that comes before the history has reached it.
	ReadAheadBytes int
	// CleanupBytesPerSecond is the least pace of writing deltas and of merging.
	CleanupBytesPerSecond int64
	// HoldsAnyState is for a salvage, which admits nothing, and must load whatever a replica has held.
	HoldsAnyState bool
}

// Shares are the parts that change with the number of voters.
type Shares struct {
	// LaneBytes caps one lane's unsettled batches.
	LaneBytes int
	// LaneAddedBytes is the most that one lane's unsettled commands may add to the changes or the keys. Zero means no limit.
	LaneAddedBytes int
	// PeerQueueBytes caps what is waiting to be sent to one peer.
	PeerQueueBytes int
}

// Plan gives an eighth of the disk to the log, and the rest to the saved
// state, of which the keys may fill 60% of the disk. They may fill three quarters
// of the memory. Small bounds leave the keys less. 4 GiB of each holds 22 million
// keys of 64 bytes.
func Plan(diskBytes, memoryBytes int64, replicas int) (Bounds, error) {
	if diskBytes < MinDiskBytes {
		return Bounds{}, fmt.Errorf("--max-disk of %d bytes cannot hold the keys and a log: give at least %dMiB", diskBytes, MinDiskBytes/mib)
	}
	if memoryBytes < MinMemoryBytes {
		return Bounds{}, fmt.Errorf("--max-memory of %d bytes cannot hold the program and its keys: give at least %dMiB", memoryBytes, MinMemoryBytes/mib)
	}
	// In a small memory, the parts that have a least size take it from the keys. Some parts grow with
	// the disk, and count as on the largest, so that raising --max-disk never leaves less room for keys.
	b, largest := shareOut(diskBytes, memoryBytes, replicas), shareOut(1<<50, memoryBytes, replicas)
	b.Machine.MaxMemoryBytes -= max(largest.peakMemoryBytes(int64(replicas))-memoryBytes, 0)
	b.LaneAddedBytes = b.LaneChangeBytes(replicas)
	return b, nil
}

func shareOut(diskBytes, memoryBytes int64, replicas int) Bounds {
	// The catalog and its next version, the label and the evidence; and the log's tail file.
	smallFiles := max(diskBytes/1024, 640*kib) + disk.PhysicalSectorBytes
	log := min(max(diskBytes/8, 256*mib), diskBytes/100*28)
	state := diskBytes - log - smallFiles
	free := memoryBytes - ProgramBytes
	// Buffers have least sizes, so they take more of a small memory.
	buffers := max(free/4, min(free/100*40, 512*mib))
	lane := min(log/20, buffers/32) / int64(replicas)
	// The transport can hold four times its limit for each peer.
	peerQueue := min(max(buffers/20/int64(replicas), mib), 32*mib)
	changes := min(buffers/8, diskBytes/ChangesInDisk, 512*mib)
	// What unsettled commands add to the keys comes out of the room for buffers and deltas.
	unsettled := changes / 2
	front := min(free/10, buffers/3)
	return Bounds{
		DiskBytes: diskBytes, MemoryBytes: memoryBytes,
		Machine: quota.Config{
			Chunks: Chunks, SessionHorizon: command.DefaultSessionHorizon, FeedBytes: FeedBytes, OffHeap: true,
			MaxMemoryBytes: free - buffers + unsettled, MaxSnapshotBytes: state - diskBytes/100*27 + unsettled,
			UnsettledBytes: unsettled,
		},
		StateBytes: state, LogBytes: log, LogFileBytes: logFileBytes(log),
		Shares:       Shares{LaneBytes: int(min(lane, 32*mib)), PeerQueueBytes: int(peerQueue)},
		ChangesBytes: changes, ChunkChangesBytes: changes / 2,
		QueueBytes: int(min(free/100, 16*mib)),
		FrontBytes: front, ReplyReserveBytes: max(front/20, mib),
		TenantBytes:    max(min((memoryBytes-2*ProgramBytes)/16, 48*mib), memoryBytes/64),
		PieceBytes:     int(min(log/32, peerQueue/8, 512*kib)),
		ReadAheadBytes: int(min(buffers/12, 32*mib)),

		CleanupBytesPerSecond: 16 * mib,
	}
}

// SharesAmong is for a change of members. The room for keys stays as it is.
func (b Bounds) SharesAmong(replicas int) Shares {
	if !b.ArePlanned() {
		return b.Shares
	}
	shares := shareOut(b.DiskBytes, b.MemoryBytes, replicas).Shares
	shares.LaneAddedBytes = b.LaneChangeBytes(replicas)
	return shares
}

// PlanFollower leaves as much room for keys as voters with the same flags have, however many they are.
func PlanFollower(diskBytes, memoryBytes int64) (Bounds, error) {
	b, err := Plan(diskBytes, memoryBytes, 1)
	for replicas := 3; replicas <= paxos.MaxReplicas; replicas += 2 {
		other, _ := Plan(diskBytes, memoryBytes, replicas)
		b.Machine.MaxMemoryBytes = max(b.Machine.MaxMemoryBytes, other.Machine.MaxMemoryBytes)
	}
	return b, err
}

// RoomIn is the room for keys that a voter offers in an epoch. The same flags give each size of cluster a slightly different one, and a process keeps what it
// started with. So after a change all offer the least, and a voter that is left out can follow any others with its flags.
func (b Bounds) RoomIn(epoch uint64) price.Footprint {
	room := b.Machine.Room()
	if epoch == 0 || !b.ArePlanned() {
		return room
	}
	for replicas := 1; replicas <= paxos.MaxReplicas; replicas += 2 {
		other, _ := Plan(b.DiskBytes, b.MemoryBytes, replicas)
		room = room.AtMost(other.Machine.Room())
	}
	return room
}

// isOwn reports whether a room is what these bounds offer, before a change of members or after one.
func (b Bounds) isOwn(room price.Footprint) bool { return room == b.RoomIn(0) || room == b.RoomIn(1) }

func logFileBytes(logBytes int64) int64 { return min(logBytes/32, 32*mib) &^ (4*kib - 1) }

// peakMemoryBytes is the sum of all parts at their limits.
func (b Bounds) peakMemoryBytes(replicas int64) int64 {
	unsettled := 2 * replicas * int64(b.LaneBytes) // an acceptor takes twice a proposer's cap
	lookups := 3 * int64(b.LookupBytes())          // in buffers that grow by doubling, and as much again that is spare
	return ProgramBytes + overseeingBytes + FeedBytes + events.WaitingBytes + b.Machine.MaxFootprint().MemoryBytes + b.ChangesBytes/2*3 + b.FrontBytes + b.ReplyReserveBytes +
		b.TenantBytes + int64(b.QueueBytes) + lookups + replicas*int64(b.PeerQueueBytes) + 2*unsettled + 2*int64(b.ReadAheadBytes)
}

// HeapBytes is the limit for Go's heap. The keys and the lanes live outside that, and it gets what they leave.
// Only tests have more lanes than fit.
func (b Bounds) HeapBytes() int64 {
	lanes := min(b.Machine.LanesBytes(b.Machine.Lanes), b.Machine.MostLanesBytes())
	return b.MemoryBytes - b.Machine.MaxMemoryBytes - lanes - ProgramBytes/2
}

func (b Bounds) StoreOptions() checkpoint.Options {
	return checkpoint.Options{Chunks: b.Machine.SavedChunks(), Bytes: b.StateBytes, ChunkChangesBytes: b.ChunkChangesBytes}
}

// ExecutorBytes limits the executor's queue. By default that is about 10,000 commands: enough to
// ride out a pause of its thread, and few enough that a replica which cannot keep up is soon behind.
func (b Bounds) ExecutorBytes() int64 { return min(b.ChangesBytes/4, 4*mib) }

// GroupBytes limits the batches in one write to the log. So much gathers only if
// the disk has stalled: it is twice what an acceptor takes of all lanes.
func (b Bounds) GroupBytes(replicas int) int { return 4 * replicas * b.LaneBytes }

// LookupBytes limits the commands that are set aside for a look at their keys.
func (b Bounds) LookupBytes() int { return b.QueueBytes / 4 }

// LaneChangeBytes is one lane's part of what the changes can run over by, and of Machine.UnsettledBytes.
func (b Bounds) LaneChangeBytes(replicas int) int { return int(b.ChangesBytes) / 2 / replicas }

// LaneBytesWithin is no more than the LaneBytes of any replica that has that room for keys, since its bounds
// are larger than its room. It is zero if that room is this replica's own.
func (b Bounds) LaneBytesWithin(room price.Footprint, replicas int) int {
	if b.isOwn(room) {
		return 0
	}
	return max(shareOut(room.SnapshotBytes, room.MemoryBytes+ProgramBytes, replicas).LaneBytes, 1)
}

// LaneAddedBytesWithin is the LaneAddedBytes of the least bounds that have that room for keys.
func (b Bounds) LaneAddedBytesWithin(room price.Footprint, replicas int) int {
	if b.isOwn(room) {
		return b.LaneAddedBytes
	}
	roomOf := func(diskBytes, memoryBytes int64) price.Footprint {
		plan, _ := Plan(diskBytes, memoryBytes, replicas)
		return plan.Machine.Room()
	}
	diskBytes := leastThat(MinDiskBytes, b.DiskBytes, func(bytes int64) bool { return roomOf(bytes, b.MemoryBytes).SnapshotBytes >= room.SnapshotBytes })
	memoryBytes := leastThat(MinMemoryBytes, b.MemoryBytes, func(bytes int64) bool { return roomOf(diskBytes, bytes).MemoryBytes >= room.MemoryBytes })
	return shareOut(diskBytes, memoryBytes, replicas).LaneChangeBytes(replicas)
}

// leastThat searches from least to most in whole mebibytes, and rounds down.
func leastThat(least, most int64, suffices func(bytes int64) bool) int64 {
	steps := sort.Search(int((most-least)/mib), func(i int) bool { return suffices(least + int64(i+1)*mib - 1) })
	return least + int64(steps)*mib
}

// ArePlanned is false for the simulator's toy sizes, which are smaller than one command.
func (b Bounds) ArePlanned() bool { return b.LaneAddedBytes != 0 }

// MaxUnsavedLogBytes is how much of the log new commands may fill. The rest is kept
// for what frees it again: every lane's unsettled batches, the way to the next
// barrier, and the restatement there.
func (b Bounds) MaxUnsavedLogBytes() int64 { return b.LogBytes / 4 * 3 }
