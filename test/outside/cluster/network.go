package cluster

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/proxy"
)

func (c *Cluster) route(from, to int) string { return c.address(70 + len(Replicas)*from + to) }

// Routes are the addresses by which a process, or the Go client, reaches the replicas.
func (c *Cluster) Routes(from int) []string {
	return addresses(Replicas, func(to int) string { return c.route(from, to) })
}

// layLinks puts a proxy in every way to a replica from a replica, an edge or the Go client.
func (c *Cluster) layLinks() {
	c.network = proxy.New(proxy.Config{Processes: GoClient + 1, ReadAhead: 256, HoldDials: true})
	for from := range GoClient + 1 {
		for _, to := range Replicas {
			target := c.RESP(to).Address
			if slices.Contains(Replicas, from) {
				target = c.PeerAddress(to)
			}
			must(c.network.Listen(c.route(from, to), from, to, target))
		}
	}
}

// CutOneWay holds up all that some processes send to others.
func (c *Cluster) CutOneWay(senders, receivers []int) {
	c.network.Change(func(from, to int, l *proxy.Link) {
		l.Cut = l.Cut || slices.Contains(senders, from) && slices.Contains(receivers, to)
	})
}

// Cut does that in both directions.
func (c *Cluster) Cut(some, others []int) {
	c.CutOneWay(some, others)
	c.CutOneWay(others, some)
}

// Delay slows one link.
func (c *Cluster) Delay(sender, receiver int, delay time.Duration) {
	c.network.Change(func(from, to int, l *proxy.Link) {
		if from == sender && to == receiver {
			l.Delay = delay
		}
	})
}

// Mend ends all cuts and delays. It asks of each cut link whether what waits there is lost, or arrives late.
func (c *Cluster) Mend(lose func() bool) {
	c.network.Change(func(_, _ int, l *proxy.Link) {
		if lose() && l.Cut {
			l.Lose()
		}
		l.Cut, l.Delay = false, 0
	})
}
