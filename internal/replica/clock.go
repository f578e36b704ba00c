package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// peerClock follows a peer's clock as an offset from this machine's steady one,
// so it keeps running while the peer is silent.
type peerClock struct {
	known  bool
	offset quota.Time
	// A delay only makes a reading look earlier, so the highest is the best.
	// next is the highest since since, and takes over after a second, which is
	// how a clock that was set back is believed in the end.
	next  quota.Time
	since time.Duration
	count int
}

func (c *peerClock) sample(wall quota.Time, now time.Duration) {
	offset := wall - quota.Time(now)
	if !c.known {
		*c = peerClock{known: true, offset: offset, next: offset, since: now}
	}
	c.offset, c.next = max(c.offset, offset), max(c.next, offset)
	if c.count++; now-c.since > time.Second && c.count > 8 {
		c.offset, c.next, c.since, c.count = c.next, offset, now, 0
	}
}

// knowsTime reports whether this replica has read a majority's clocks.
func (n *Node) knowsTime() bool {
	known := 1
	for id := range n.peers {
		if n.peers[id].clock.known {
			known++
		}
	}
	return known >= n.majority()
}

// Stamp returns the median of the replicas' clocks, so that one wild clock can
// neither expire keys nor refill buckets. Of two middle ones it takes the
// earlier, since time that has been agreed can never be taken back.
func (n *Node) Stamp() quota.Time {
	clocks := append(make([]quota.Time, 0, paxos.MaxReplicas), n.env.Wall())
	now := quota.Time(n.env.Now())
	for id := range n.peers {
		if c := &n.peers[id].clock; c.known {
			clocks = append(clocks, now+c.offset)
		}
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}
