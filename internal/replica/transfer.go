package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wal"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// manifestIndex stands for the manifest in a chunkRequest.
const manifestIndex = -1

// maxAskedChunks binds when chunks are tiny. A transfer then takes chunks /
// maxAskedChunks round trips, and must end before its checkpoint is overwritten.
const maxAskedChunks = 256

type chunkRequest struct {
	id    uint64
	index int
}

func (m chunkRequest) write(w *wire.Writer) {
	w.Uint(m.id)
	w.Int(m.index + 1)
}

// chunkReply has no data if the donor cannot serve that checkpoint.
type chunkReply struct {
	chunkRequest
	data []byte
}

// transfer pulls one checkpoint from all the peers that have it, into the
// folder's older snapshot slot. Each chunk is verified against the manifest,
// so any donor may supply any of them.
type transfer struct {
	name     checkpointName
	manifest checkpoint.Manifest
	// writer is nil until the manifest is here and the slot is open.
	writer *checkpoint.Writer

	missing []int
	asked   []askedChunk
	// storing chunks are being verified; stored ones are on the disk.
	storing, stored int
	bytes           int64
	chunkBytes      int
	// lacking has a bit for each donor that has failed.
	lacking   uint
	donor     int
	startedAt time.Duration

	logStart             wal.Position
	restated, committing bool
}

type askedChunk struct {
	index, donor int
	at           time.Duration
}

func (n *Node) beginTransfer() {
	// One that has just failed is tried again only if there is no other.
	name := n.newestAmongPeers(n.failed)
	if name.id <= n.paxos.Base() {
		name = n.newestAmongPeers(checkpointName{})
	}
	if name.id <= n.paxos.Base() || n.capture != nil && n.capture.committing {
		return
	}
	n.abortCapture()
	n.transfer = &transfer{name: name, missing: []int{manifestIndex}, startedAt: n.now, chunkBytes: n.Bounds.PieceBytes}
	n.Log.Info("the missing history is gone; fetching a snapshot", "checkpoint", name.id, "base", n.paxos.Base())
}

func (n *Node) advanceTransfer() {
	t := n.transfer
	if t == nil {
		return
	}
	if t.writer != nil && t.stored == len(t.manifest.Digests) {
		n.install(t)
		return
	}
	t.asked = slices.DeleteFunc(t.asked, func(a askedChunk) bool {
		lost := n.now-a.at > 5*n.Protocol.ElectionTimeout || !n.paxos.Peer(a.donor).Connected
		if lost {
			t.missing = append(t.missing, a.index)
		}
		return lost
	})
	window := min(max(8*n.Bounds.PieceBytes/t.chunkBytes, 2), maxAskedChunks)
	for len(t.missing) > 0 && len(t.asked)+t.storing < window && n.transferDue(t) {
		if !n.nextDonor(t) {
			// Donors pin nothing. The next attempt starts on a younger
			// checkpoint, and does not hold back.
			n.reached("outlived the checkpoint that it was fetching")
			n.transfer, n.failed, n.Totals.hurry = nil, t.name, true
			return
		}
		w := appendHeader(n.frame[:0], kindChunkRequest, n.cluster)
		chunkRequest{t.name.id, t.missing[0]}.write(&w)
		n.env.Send(t.donor, w, false)
		t.asked, t.missing = append(t.asked, askedChunk{t.missing[0], t.donor, n.now}), t.missing[1:]
	}
}

// transferDue paces the transfer, unless service is waiting for this replica
// or a paced attempt has already come too late.
func (n *Node) transferDue(t *transfer) bool {
	voters := 0
	for id := range n.peers {
		if p := n.paxos.Peer(id); p.Connected && p.Voting {
			voters++
		}
	}
	return voters < n.majority() || n.Totals.hurry ||
		float64(t.bytes) <= (n.now-t.startedAt).Seconds()*float64(n.Bounds.TransferBytesPerSecond)
}

func (n *Node) nextDonor(t *transfer) bool {
	for range n.peers {
		t.donor = (t.donor + 1) % len(n.peers)
		if t.lacking&(1<<t.donor) == 0 && n.paxos.Peer(t.donor).Connected && slices.Contains(n.peers[t.donor].checkpoints, t.name) {
			return true
		}
	}
	return false
}

func (n *Node) hearChunk(from int, m *chunkReply) {
	t := n.transfer
	if t == nil || m.id != t.name.id {
		return
	}
	i := slices.IndexFunc(t.asked, func(a askedChunk) bool { return a.index == m.index })
	if i < 0 {
		return
	}
	t.asked = slices.Delete(t.asked, i, i+1)
	failed := func() {
		t.lacking |= 1 << from
		t.missing = append(t.missing, m.index)
	}
	if m.index == manifestIndex {
		manifest, err := checkpoint.ParseManifest(m.data)
		if err != nil || manifest.Digest() != t.name.digest {
			failed()
			return
		}
		n.openSlot(t, manifest)
		return
	}

	var invalid error
	t.storing++
	t.bytes, t.chunkBytes = t.bytes+int64(len(m.data)), max(len(m.data), 1)
	n.background(SnapshotWorker, func() error {
		var chunk []byte
		if chunk, invalid = checkpoint.Unpack(nil, m.data); invalid != nil {
			return nil
		}
		if invalid = verifyChunk(t.manifest, m.index, chunk); invalid != nil {
			return nil
		}
		return t.writer.AddPacked(m.index, t.manifest.Digests[m.index], m.data)
	}, func() {
		if t.storing--; invalid != nil {
			failed()
		} else {
			t.stored++
		}
	})
}

func verifyChunk(m checkpoint.Manifest, index int, chunk []byte) error {
	digest, err := quota.ChunkDigest(chunk)
	if err == nil && digest != m.Digests[index] {
		err = fmt.Errorf("chunk %d does not match its digest", index)
	}
	return err
}

// openSlot keeps the chunks that an interrupted attempt had already stored.
func (n *Node) openSlot(t *transfer, manifest checkpoint.Manifest) {
	var writer *checkpoint.Writer
	var missing []int
	n.background(SnapshotWorker, func() (err error) {
		if writer, err = n.store.Begin(manifest.ID); err != nil {
			return err
		}
		for index, want := range manifest.Digests {
			if digest, ok := writer.Has(index); !ok || digest != want {
				missing = append(missing, index)
			}
		}
		return nil
	}, func() {
		t.manifest, t.writer, t.missing = manifest, writer, missing
		if t.stored = len(manifest.Digests) - len(missing); t.stored > 0 {
			n.reached("resumed a transfer")
		}
	})
}

// install makes the snapshot the folder's newest, and ends this incarnation.
// The snapshot points at a restatement, so no promise, vote or accepted
// extension beyond its cover is lost, whenever the power fails.
func (n *Node) install(t *transfer) {
	if !t.restated {
		if n.paxos.Base() >= t.name.id {
			n.transfer = nil // it has caught up some other way
			return
		}
		// A recent restatement will do, and may be all that there is room for.
		if int64(n.logEnd-n.restatedAt) > n.Bounds.LogBytes/4 {
			n.restatedAt = n.paxos.Restate(false)
		}
		t.restated, t.logStart = true, n.restatedAt
	}
	if t.committing || n.durableEnd <= t.logStart {
		return
	}
	t.committing = true
	n.background(SnapshotWorker, func() error {
		_, err := t.writer.Commit(t.manifest, t.logStart)
		return err
	}, func() {
		n.reached("installed a snapshot")
		n.Log.Info("installed a snapshot", "checkpoint", t.name.id, "bytes", t.bytes, "took", n.now-t.startedAt)
		// If this one turns out too old to continue from, the next is unpaced.
		n.Totals.hurry = true
		n.stop(ErrReopen)
	})
}
