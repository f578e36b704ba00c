package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wal"
)

const (
	// captureBytesPerSecond is the pace of a capture when nothing hurries it.
	captureBytesPerSecond = 32 * mib
	// minCheckpointBytes keeps a small store from checkpointing all the time.
	minCheckpointBytes = 512 * mib
	// maxCapturePieces are on their way to the disk at once.
	maxCapturePieces = 4
)

// checkpointer decides when barriers and checkpoints are due, and writes them.
type checkpointer struct {
	capture *capture
	// newest is the durable checkpoint, and snapshotBytes its size.
	newest        checkpointName
	snapshotBytes int64

	// When and where in the log the last barrier was passed.
	barrierAt  time.Duration
	barrierLog wal.Position
	// wanted asks for a checkpoint as soon as may be.
	wanted bool
}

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

// checkpointEvery is the history after which a checkpoint is due. Half of the
// room leaves three eighths to write it in, and an eighth for bad luck.
func (n *Node) checkpointEvery() int64 {
	every := n.CheckpointBytes
	if every == 0 {
		every = max(minCheckpointBytes, 2*n.snapshotBytes)
	}
	return min(every, n.Bounds.historyBytes()/2)
}

// logPressed reports that this replica cannot wait for the others to want a checkpoint.
func (n *Node) logPressed() bool { return n.uncoveredBytes() >= n.Bounds.historyBytes()/10*7 }

// WantCheckpoint asks for a checkpoint, and returns a number that its id will exceed.
func (n *Node) WantCheckpoint() (after uint64) {
	n.wanted = true
	if n.paxos == nil {
		return 0
	}
	return n.paxos.Base()
}

// proposeBarriers leaves the routine ones to the coordinator, so that none
// hangs in the windows while there is no coordinator to place it.
func (n *Node) proposeBarriers() {
	state := n.paxos.State()
	if !state.Member || !state.CaughtUp || !state.Led || !n.knowsTime() {
		return
	}
	idle := n.capture == nil && n.transfer == nil
	due := state.Coordinator && n.uncoveredBytes() >= n.checkpointEvery() && !n.mostPeersCapturing()
	switch {
	case idle && (due || n.wanted || n.logPressed()):
		n.paxos.ProposeBarrier(paxos.Checkpoint, n.Stamp())
	case state.Coordinator && (n.now-n.barrierAt >= n.BarrierEvery || int64(n.logEnd-n.barrierLog) >= n.Bounds.LogBytes/16):
		n.paxos.ProposeBarrier(paxos.Routine, n.Stamp())
	}
}

// passBarrier runs while the machine's state is exactly the barrier's cover.
// That is so at every barrier, so a replica that is short of room may capture
// one that the others do not.
func (n *Node) passBarrier(b paxos.Barrier) {
	n.adopt(n.paxos.State().Identity)
	n.machine.Barrier(b.Stamp)
	n.barrierAt, n.barrierLog = n.now, n.logEnd
	if n.Observer != nil {
		n.Observer.Passed(n.paxos.Base(), b)
	}
	if n.replaying || n.capture != nil || n.transfer != nil || !b.Checkpoint && !n.logPressed() {
		return
	}
	if !b.Checkpoint {
		n.reached("captured a barrier on its own")
	}
	n.wanted = false
	n.restateAndCapture()
}

// compactLog takes a checkpoint between barriers. Without it, restarts and
// elections that never get a barrier chosen would in the end fill the log with
// records that nothing can free.
func (n *Node) compactLog() {
	grown := int64(n.logEnd-n.restatedAt) >= n.Bounds.LogBytes/8
	if n.capture != nil || n.transfer != nil || !n.logPressed() || !grown || !n.fits(n.paxos.RestatementBytes()) {
		return
	}
	state := n.paxos.State()
	switch {
	case state.Member && state.CaughtUp && state.Led && n.room(): // a barrier is on its way
	case n.paxos.AtBase():
		n.reached("took a checkpoint between barriers")
		n.restateAndCapture()
	case !n.room() && n.now-n.barrierAt > 20*n.Protocol.ElectionTimeout:
		n.stop(ErrReopen) // a replay applies no fast commands
	}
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
	return c.chunks == total ||
		float64(c.bytes) <= (n.now-c.startedAt).Seconds()*captureBytesPerSecond ||
		done <= float64(n.uncoveredBytes()-from)/float64(allowed) ||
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
