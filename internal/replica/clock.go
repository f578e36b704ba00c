package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// peerClock brackets a peer's clock, as offsets from this machine's steady one,
// so it keeps running while the peer is silent. Delays only widen the bracket.
type peerClock struct {
	// least comes from what the peer's clock showed before we heard of it, and
	// most, negated, from what it showed after it had heard from us.
	least, most highWater
}

func (c *peerClock) showedBefore(wall quota.Time, now time.Duration) {
	c.least.sample(wall-quota.Time(now), now)
}

func (c *peerClock) showedAfter(wall quota.Time, sentAt, now time.Duration) {
	c.most.sample(quota.Time(sentAt)-wall, now)
}

func (c *peerClock) known() bool { return c.least.known && c.most.known }

// highWater is the highest of the recent samples. next is the highest since
// since, and takes over after a second, which is how a clock that was set is
// believed in the end.
type highWater struct {
	known       bool
	value, next quota.Time
	since       time.Duration
	count       int
}

func (h *highWater) sample(value quota.Time, now time.Duration) {
	if !h.known {
		*h = highWater{known: true, value: value, next: value, since: now}
	}
	h.value, h.next = max(h.value, value), max(h.next, value)
	if h.count++; now-h.since > time.Second && h.count > 8 {
		h.value, h.next, h.since, h.count = h.next, value, now, 0
	}
}

// knowsTime reports whether this replica has read a majority's clocks.
func (n *Node) knowsTime() bool {
	known := 1
	for id := range n.peers {
		if n.peers[id].clock.known() {
			known++
		}
	}
	return known >= n.majority()
}

// Stamp returns this replica's clock, moved as little as puts it in the bracket
// of the median clock. So one wild clock can neither expire keys nor refill
// buckets, and a good one is not spoiled by slow messages.
func (n *Node) Stamp() quota.Time {
	own, now := n.env.Wall(), quota.Time(n.env.Now())
	least := append(make([]quota.Time, 0, paxos.MaxReplicas), own)
	most := append(make([]quota.Time, 0, paxos.MaxReplicas), own)
	for id := range n.peers {
		if c := &n.peers[id].clock; c.known() {
			least, most = append(least, now+c.least.value), append(most, now-c.most.value)
		}
	}
	return max(median(least), min(own, median(most)))
}

// median takes the earlier of two middle times, since time that has been agreed
// can never be taken back.
func median(times []quota.Time) quota.Time {
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
