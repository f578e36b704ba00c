package replica

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

const (
	kib = 1 << 10
	mib = 1 << 20

	// chunks is part of the disk format, and the same in every cluster.
	chunks = 4096

	minDiskBytes   = 16 * mib
	minMemoryBytes = 160 * mib
	// programBytes is set aside for the binary and the Go runtime.
	programBytes = 48 * mib
)

// Bounds shares the disk and the memory out. Each part is enforced where it is
// used, so that their sum holds at the peak.
type Bounds struct {
	DiskBytes, MemoryBytes int64
	// Machine limits the keys, both in memory and as one snapshot.
	Machine quota.Config
	// LogBytes is the ring of log files, each of LogFileBytes.
	LogBytes, LogFileBytes int64
	// LaneBytes caps one lane's unsettled batches.
	LaneBytes int
	// KeptBytes caps the old values that a capture holds on to.
	KeptBytes int64
	// QueueBytes caps the commands waiting to be proposed.
	QueueBytes int
	// PeerQueueBytes caps what is waiting to be sent to one peer.
	PeerQueueBytes int
	// FrontBytes is for the front ends' connections and requests.
	FrontBytes int64
	// PieceBytes is the unit in which history and snapshots move.
	PieceBytes int
	// TransferBytesPerSecond is the pace of a transfer, summed over its donors.
	TransferBytesPerSecond int
}

// planBounds gives 36% of the disk to each of two snapshots and the rest to the
// log, and 60% of the memory to the keys. 4 GiB of each then holds 20 million
// keys of 32 bytes.
func planBounds(diskBytes, memoryBytes int64, replicas int) (Bounds, error) {
	if diskBytes < minDiskBytes {
		return Bounds{}, fmt.Errorf("--max-disk of %d bytes cannot hold two snapshots and a log: give at least %dMiB", diskBytes, minDiskBytes/mib)
	}
	if memoryBytes < minMemoryBytes {
		return Bounds{}, fmt.Errorf("--max-memory of %d bytes cannot hold the program and its keys: give at least %dMiB", memoryBytes, minMemoryBytes/mib)
	}
	const smallFilesBytes = 256 * kib // the label and the evidence
	slot := diskBytes / 100 * 36
	log := diskBytes - 2*slot - smallFilesBytes
	free := memoryBytes - programBytes
	lane := min(log/20, free/80) / int64(replicas)
	// The transport can hold four times its limit for each peer.
	peerQueue := min(max(free/40/int64(replicas), mib), 32*mib)
	return Bounds{
		DiskBytes: diskBytes, MemoryBytes: memoryBytes,
		Machine: quota.Config{
			Chunks: chunks, SessionHorizon: quota.DefaultSessionHorizon, OffHeap: true,
			MaxMemoryBytes:   free / 100 * 60,
			MaxSnapshotBytes: slot - checkpoint.Overhead(chunks) - 64*kib,
		},
		LogBytes: log, LogFileBytes: min(log/32, 32*mib) &^ (4*kib - 1),
		LaneBytes:      int(min(lane, 32*mib)),
		KeptBytes:      free / 100 * 10,
		QueueBytes:     int(min(free/100, 16*mib)),
		PeerQueueBytes: int(peerQueue),
		FrontBytes:     free / 100 * 10,
		PieceBytes:     int(min(log/32, peerQueue/8, 512*kib)),

		TransferBytesPerSecond: 64 * mib,
	}, nil
}

// historyBytes is how much of the log new commands may fill. The rest is kept
// for what frees it again: every lane's unsettled batches, the way to the next
// barrier, and the restatement there.
func (b Bounds) historyBytes() int64 { return b.LogBytes / 4 * 3 }
