package cluster

import (
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
)

// Every connection to a replica from a replica, an edge or the Go client goes through a proxy.
type network struct {
	links     [GoClient + 1][GoClient + 1]link // by sender and receiver
	listeners []net.Listener
	closed    atomic.Bool
}

// A link carries bytes one way. While it is cut they wait, as they would in TCP.
type link struct {
	cut    atomic.Bool
	delay  atomic.Int64
	resets atomic.Int64 // a change breaks its connections, and loses what waits in them
}

func (c *Cluster) route(from, to int) string { return c.address(70 + len(Replicas)*from + to) }

// Routes are the addresses by which a process, or the Go client, reaches the replicas.
func (c *Cluster) Routes(from int) []string {
	return addresses(Replicas, func(to int) string { return c.route(from, to) })
}

func (c *Cluster) layLinks() {
	n := &c.network
	for from := range n.links {
		for _, to := range Replicas {
			target := c.RESP(to).Address
			if slices.Contains(Replicas, from) {
				target = c.PeerAddress(to)
			}
			listener := must(net.Listen("tcp", c.route(from, to)))
			n.listeners = append(n.listeners, listener)
			go n.serve(listener, target, &n.links[from][to], &n.links[to][from])
		}
	}
}

func (n *network) close() {
	n.closed.Store(true)
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.each(func(l *link) { l.resets.Add(1) })
}

func (n *network) each(do func(*link)) {
	for from := range n.links {
		for to := range n.links {
			do(&n.links[from][to])
		}
	}
}

func (n *network) serve(listener net.Listener, target string, there, back *link) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			for (there.cut.Load() || back.cut.Load()) && !n.closed.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			if far, err := net.Dial("tcp", target); err == nil {
				go back.carry(far, near)
				there.carry(near, far)
			}
		}()
	}
}

type parcel struct {
	bytes []byte
	read  time.Duration
}

func (l *link) carry(from, to net.Conn) {
	resets := l.resets.Load()
	parcels := make(chan parcel, 256)
	go collect(from, parcels)
	for p := range parcels {
		time.Sleep(p.read + time.Duration(l.delay.Load()) - ledger.Now())
		for l.cut.Load() && l.resets.Load() == resets {
			time.Sleep(2 * time.Millisecond)
		}
		if l.resets.Load() != resets {
			break
		}
		if _, err := to.Write(p.bytes); err != nil {
			break
		}
	}
	from.Close()
	to.Close()
	for range parcels { // lets collect end
	}
}

// collect ends with an empty parcel, so that the news of a close is held up like any other.
func collect(from net.Conn, parcels chan<- parcel) {
	defer close(parcels)
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		parcels <- parcel{bytes.Clone(buffer[:n]), ledger.Now()}
		if err != nil {
			return
		}
	}
}

// CutOneWay holds up all that some processes send to others.
func (c *Cluster) CutOneWay(from, to []int) {
	for _, a := range from {
		for _, b := range to {
			c.network.links[a][b].cut.Store(true)
		}
	}
}

// Cut does that in both directions.
func (c *Cluster) Cut(some, others []int) {
	c.CutOneWay(some, others)
	c.CutOneWay(others, some)
}

// Delay slows one link.
func (c *Cluster) Delay(from, to int, delay time.Duration) {
	c.network.links[from][to].delay.Store(int64(delay))
}

// Mend ends all cuts and delays. It asks of each cut link whether what waits there is lost, or arrives late.
func (c *Cluster) Mend(lose func() bool) {
	c.network.each(func(l *link) {
		if lose() && l.cut.Load() {
			l.resets.Add(1)
		}
		l.cut.Store(false)
		l.delay.Store(0)
	})
}
