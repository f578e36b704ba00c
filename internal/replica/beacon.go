package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// ErrForeign ends a replica that was started on another cluster's folder.
var ErrForeign = errors.New("the folder belongs to another cluster than the other replicas do; use this replica's own folder, or an empty one")

// evidenceFile holds the manifest of a checkpoint that differed from the others'.
const evidenceFile = "diverged"

// beacon is what replicas compare, outside the protocol.
type beacon struct {
	wall              quota.Time
	voting, capturing bool
	// checkpoints are the last two that became durable, newest first.
	checkpoints []checkpointName
}

type checkpointName struct{ id, digest uint64 }

type peerBeacon struct {
	beacon
	cluster uint64
	heardAt time.Duration
	clock   peerClock
}

type beacons struct {
	peers    []peerBeacon
	beaconAt time.Duration
	// saved are the checkpoints in this replica's beacon, and stateDigest the
	// newest one's.
	saved       []checkpointName
	stateDigest uint64
}

// StateDigest sums up a checkpoint's keys and nothing else, so it is the same
// in a cluster that was restored from it.
func StateDigest(m checkpoint.Manifest) uint64 {
	var w wire.Writer
	for _, digest := range m.Digests {
		w.Fixed(digest)
	}
	return xxh3.Hash(w)
}

func (n *Node) publish(name checkpointName, stateDigest uint64) {
	n.saved = append([]checkpointName{name}, n.saved[:min(len(n.saved), 1)]...)
	n.stateDigest, n.beaconAt = stateDigest, 0
}

func (n *Node) sendBeacons() {
	if n.now < n.beaconAt {
		return
	}
	n.beaconAt = n.now + 3*n.Protocol.Heartbeat
	w := appendHeader(n.frame[:0], kindBeacon, n.cluster)
	w.Fixed(uint64(n.env.Wall()))
	w.Bool(n.paxos.State().Voting)
	w.Bool(n.capture != nil)
	w.Int(len(n.saved))
	for _, c := range n.saved {
		w.Uint(c.id)
		w.Fixed(c.digest)
	}
	for to := range n.peers {
		if to != n.Protocol.ID {
			n.env.Send(to, w, false)
		}
	}
	n.compareDigests()
}

func readBeacon(r *wire.Reader) *beacon {
	b := &beacon{quota.Time(r.Fixed()), r.Bool(), r.Bool(), make([]checkpointName, r.Below(3))}
	for i := range b.checkpoints {
		b.checkpoints[i] = checkpointName{r.Uint(), r.Fixed()}
	}
	return b
}

func (n *Node) hearBeacon(from int, cluster uint64, b *beacon) {
	p := &n.peers[from]
	if n.foreign(cluster) {
		if p.cluster != cluster {
			n.Log.Error("refusing a peer that belongs to another cluster", "peer", from)
		}
		*b = beacon{voting: b.voting}
	} else {
		p.clock.sample(b.wall, n.now)
	}
	p.beacon, p.cluster, p.heardAt = *b, cluster, n.now
}

func (n *Node) foreign(cluster uint64) bool {
	return cluster != 0 && n.cluster != 0 && cluster != n.cluster
}

func (n *Node) countPeers(test func(*peerBeacon) bool) (count int) {
	for id := range n.peers {
		if p := &n.peers[id]; test(p) && p.heardAt > 0 && n.now-p.heardAt < 3*n.Protocol.ElectionTimeout {
			count++
		}
	}
	return count
}

// commonestCluster returns the cluster in which most peers are voting.
func (n *Node) commonestCluster() (cluster uint64, voters int) {
	for id := range n.peers {
		c := n.peers[id].cluster
		if count := n.countPeers(func(p *peerBeacon) bool { return p.voting && p.cluster == c }); c != 0 && count > voters {
			cluster, voters = c, count
		}
	}
	return cluster, voters
}

func (n *Node) compareClusters() {
	if n.countPeers(func(p *peerBeacon) bool { return n.foreign(p.cluster) }) >= n.majority() {
		n.stop(ErrForeign)
	}
}

func (n *Node) mostPeersCapturing() bool {
	return n.countPeers(func(p *peerBeacon) bool { return p.capturing }) >= n.majority()
}

// newestAmongPeers returns the newest checkpoint on offer, other than except.
func (n *Node) newestAmongPeers(except checkpointName) (newest checkpointName) {
	for id := range n.peers {
		if c := n.peers[id].checkpoints; len(c) > 0 && c[0].id > newest.id && c[0] != except && n.paxos.Peer(id).Connected {
			newest = c[0]
		}
	}
	return newest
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
