package replica

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// evidenceFile holds the manifest of a checkpoint that differed from the others'.
const evidenceFile = "diverged"

// StateDigest sums up a checkpoint's keys and nothing else, so it is the same
// in a cluster that was restored from it.
func StateDigest(m checkpoint.Manifest) uint64 {
	var w wire.Writer
	for _, digest := range m.Digests {
		w.Fixed(digest)
	}
	return xxh3.Hash(w)
}

// compareDigests stops this replica if a majority agrees on another digest for
// its newest checkpoint.
func (n *Node) compareDigests() {
	for id := range n.peers {
		for _, theirs := range n.peers[id].checkpoints {
			if theirs.id == n.newest.id && theirs != n.newest &&
				n.countPeers(func(p *peerBeacon) bool { return slices.Contains(p.checkpoints, theirs) }) >= n.majority() {
				n.diverged(theirs)
				return
			}
		}
	}
}

// diverged keeps the evidence and gives the folder up, so that the next
// incarnation rebuilds it from the others.
func (n *Node) diverged(theirs checkpointName) {
	n.reached("diverged")
	n.Log.Error("THIS REPLICA'S STATE DIFFERS FROM THE MAJORITY'S: it stops answering and rebuilds. Suspect its memory, or a bug",
		"checkpoint", theirs.id, "ours", fmt.Sprintf("%016x", n.newest.digest), "theirs", fmt.Sprintf("%016x", theirs.digest),
		"evidence", evidenceFile)
	evidence := n.store.Newest().Manifest.Append(nil)
	n.stop(ErrReopen)
	n.background(SnapshotWorker, func() error {
		if err := disk.WriteAtomic(n.Folder, evidenceFile, evidence); err != nil {
			return err
		}
		return removeLabel(n.Folder)
	}, nil)
}
