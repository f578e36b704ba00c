package faults

import (
	"net"
	"sync"
	"time"
)

// network stands between the replicas, with a proxy for each ordered pair. A cut
// applies to a direction, on whichever connection: one carries frames both ways,
// whoever dialled it.
type network struct {
	// via[a][b] is the address at which a finds b.
	via       [replicas][]string
	listeners []net.Listener

	mu      sync.Mutex
	changed *sync.Cond
	cut     links
	// A cut that resets closes its connections. Otherwise their bytes wait, and
	// arrive late, as they do when packets are dropped.
	resets bool
	// starved replicas get their bytes slowly.
	starved set
	open    map[*connection]bool
	// lines holds the way into each replica: see line.go.
	lines [replicas]line
}

type connection struct {
	dialer, listener int
	near, far        net.Conn
}

// starvedBytesPerSecond, on each link, makes a small catch-up take seconds.
const starvedBytesPerSecond = 100_000

func newNetwork(peers []string) (*network, error) {
	n := &network{open: map[*connection]bool{}}
	n.changed = sync.NewCond(&n.mu)
	for from := range replicas {
		n.via[from] = append([]string(nil), peers...)
		for _, to := range (allReplicas &^ setOf(from)).ids() {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				n.close()
				return nil, err
			}
			n.listeners, n.via[from][to] = append(n.listeners, listener), listener.Addr().String()
			go n.serve(listener, from, to, peers[to])
		}
	}
	return n, nil
}

func (n *network) serve(listener net.Listener, from, to int, address string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", address)
		if err != nil {
			near.Close()
			continue
		}
		c := &connection{from, to, near, far}
		n.change(func() { n.open[c] = true })
		go n.carry(c, near, far, from, to)
		go n.carry(c, far, near, to, from)
	}
}

// carry asks for passage after it reads, so nothing written after a cut gets
// through, and neither does the news that the connection has ended.
func (n *network) carry(c *connection, source, sink net.Conn, from, to int) {
	defer n.change(func() { n.drop(c) })
	buffer := make([]byte, 32<<10)
	out := &lineWriter{line: &n.lines[to], sink: sink}
	defer out.close()
	for {
		size, err := source.Read(buffer)
		if n.awaitPassage(c, from, to) {
			time.Sleep(time.Duration(size) * time.Second / starvedBytesPerSecond)
		}
		if err != nil {
			return
		}
		if err := out.write(buffer[:size]); err != nil {
			return
		}
	}
}

func (n *network) awaitPassage(c *connection, from, to int) (starved bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.open[c] && n.cut[from].has(to) {
		n.changed.Wait()
	}
	return n.starved.has(to)
}

func (n *network) setCut(cut links, resets bool) {
	n.change(func() { n.cut, n.resets = cut, resets })
}

func (n *network) starve(who set) { n.change(func() { n.starved = who }) }

func (n *network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.setCut(between(allReplicas, allReplicas), true)
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	for c := range n.open {
		if n.resets && (n.cut[c.dialer].has(c.listener) || n.cut[c.listener].has(c.dialer)) {
			n.drop(c)
		}
	}
	n.changed.Broadcast()
}

func (n *network) drop(c *connection) {
	c.near.Close()
	c.far.Close()
	delete(n.open, c)
}
