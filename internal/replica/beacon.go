package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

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

func (n *Node) countPeers(test func(*peerBeacon) bool) (count int) {
	for id := range n.peers {
		if p := &n.peers[id]; test(p) && p.heardAt > 0 && n.now-p.heardAt < 3*n.Protocol.ElectionTimeout {
			count++
		}
	}
	return count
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
