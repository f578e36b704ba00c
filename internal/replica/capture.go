package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wal"
)

const (
	// captureBytesPerSecond is the pace of a capture on an idle replica.
	captureBytesPerSecond = 32 * mib
	// maxCapturePieces are on their way to the disk at once.
	maxCapturePieces = 4
)

// capture is a checkpoint that is being written. The machine keeps the old
// value of whatever changes before it is saved, so commands go on meanwhile.
type capture struct {
	manifest checkpoint.Manifest
	logStart wal.Position
	// writer is used only by the SnapshotWorker.
	writer *checkpoint.Writer

	startedAt time.Duration
	// chunks and bytes count what the machine has handed over.
	chunks int
	bytes  int64
	// piece gathers whole chunks, which end at ends.
	piece      []byte
	ends       []int
	spare      [][]byte
	writing    int
	committing bool
}

func (n *Node) restateAndCapture() {
	n.restatedAt = n.paxos.Restate(true)
	n.beginCapture(n.restatedAt)
}

func (n *Node) beginCapture(logStart wal.Position) {
	n.abortCapture()
	cover := n.paxos.Cover()
	c := &capture{logStart: logStart, startedAt: n.now}
	c.manifest = checkpoint.Manifest{ID: cover.Base, Cover: cover.Encode(), Digests: make([]uint64, n.Bounds.Machine.Chunks)}
	n.capture = c
	if n.Observer != nil {
		n.Observer.Capturing(cover.Base)
	}
	n.machine.BeginCapture()
	n.background(SnapshotWorker, func() (err error) {
		c.writer, err = n.store.Begin(cover.Base)
		return err
	}, func() {})
}

func (n *Node) abortCapture() {
	if n.capture != nil && n.capture.chunks < n.Bounds.Machine.Chunks {
		n.machine.AbortCapture()
	}
	n.capture = nil
}

// paceCapture takes the steps that are due, and reports whether more are.
func (n *Node) paceCapture() (more bool) {
	c := n.capture
	if c == nil {
		return false
	}
	// Each turn takes a bounded share, so that commands are never far behind.
	for until := c.bytes + 64*kib; n.captureDue(c); {
		if c.bytes >= until {
			return true
		}
		if !n.advanceCapture() {
			break
		}
	}
	return false
}

// captureDue spreads the work as thinly as the bounds allow: the capture keeps
// ahead of the log that it must free and of the memory that it holds.
func (n *Node) captureDue(c *capture) bool {
	total := n.Bounds.Machine.Chunks
	done := float64(c.chunks) / float64(total)
	from := int64(c.logStart - n.logStart)
	allowed := max(1, min(n.Bounds.historyBytes()/8*3, n.Bounds.historyBytes()-from))
	logged := n.uncoveredBytes() - from
	// Beyond that it goes faster only with the time that commands leave it.
	spare := (n.now-c.startedAt).Seconds()*captureBytesPerSecond - float64(2*logged)
	return c.chunks == total || float64(c.bytes) <= spare ||
		done <= float64(logged)/float64(allowed) ||
		n.machine.KeptBytes() > n.Bounds.KeptBytes/2
}

// advanceCapture takes one bounded step, unless it must wait for the disk.
func (n *Node) advanceCapture() bool {
	c := n.capture
	total := n.Bounds.Machine.Chunks
	if c.chunks == total {
		n.commitCapture(c)
		return false
	}
	if c.writing == maxCapturePieces {
		return false
	}
	before := len(c.piece)
	var chunkDone bool
	c.piece, chunkDone = n.machine.CaptureStep(c.piece)
	const stepBytes = 256 // so that empty chunks are paced too
	c.bytes += int64(max(len(c.piece)-before, stepBytes))
	if chunkDone {
		c.chunks++
		if c.ends = append(c.ends, len(c.piece)); len(c.piece) >= n.Bounds.PieceBytes/4 || c.chunks == total {
			n.writePiece(c)
		}
	}
	return true
}

func (n *Node) writePiece(c *capture) {
	piece, ends, first := c.piece, c.ends, c.chunks-len(c.ends)
	c.piece, c.ends = nil, nil
	if last := len(c.spare) - 1; last >= 0 {
		c.piece, c.spare = c.spare[last], c.spare[:last]
	}
	c.writing++
	n.background(SnapshotWorker, func() error {
		from := 0
		for i, end := range ends {
			digest, err := quota.ChunkDigest(piece[from:end])
			if err == nil {
				err = c.writer.Add(first+i, digest, piece[from:end])
			}
			if err != nil {
				return err
			}
			c.manifest.Digests[first+i], from = digest, end
		}
		return nil
	}, func() {
		c.writing--
		c.spare = append(c.spare, piece[:0])
	})
}

// commitCapture waits for the restatement, which the snapshot points to.
func (n *Node) commitCapture(c *capture) {
	if c.committing || n.durableEnd <= c.logStart {
		return
	}
	c.committing = true
	var snapshot *checkpoint.Snapshot
	n.background(SnapshotWorker, func() (err error) {
		snapshot, err = c.writer.Commit(c.manifest, c.logStart)
		return err
	}, func() {
		n.capture = nil
		n.Totals.checkpoints++
		n.noteCheckpoint(snapshot)
		if !n.replaying {
			n.releaseLog()
		}
		n.Log.Debug("checkpoint is durable", "id", snapshot.ID, "bytes", snapshot.RawBytes, "took", n.now-c.startedAt)
	})
}

func (n *Node) noteCheckpoint(s *checkpoint.Snapshot) {
	n.newest = checkpointName{s.ID, s.Digest()}
	n.logStart, n.snapshotBytes = s.LogStart, s.RawBytes
	n.publish(n.newest, StateDigest(s.Manifest))
	if n.Observer != nil {
		n.Observer.Saved(n.newest.id, n.newest.digest)
	}
}
