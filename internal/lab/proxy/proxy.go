// Package proxy stands between the processes of a cluster on one machine, so that a test can cut, slow
// and reset their links. It imports nothing of the store, so that the check from outside can use it too.
package proxy

import (
	"bytes"
	"iter"
	"net"
	"sync"
	"time"
)

// Config describes a network. Its processes go by number, from 0.
type Config struct {
	Processes int
	// ReadAhead is how many reads of 32 KiB a connection takes from its sender while earlier ones are held up.
	ReadAhead int
	// HoldDials keeps a new connection from its target while its link is cut in either direction.
	HoldDials bool
}

// A Link carries one process's bytes to another, on whichever connection and whoever dialled it.
// The zero value lets everything pass.
type Link struct {
	// While a link is Cut its bytes wait, and arrive late, as they do when packets are dropped.
	Cut bool
	// A cut that Resets closes the link's connections at once instead, and new ones too.
	Resets bool
	Delay  time.Duration
	// BytesPerSecond limits each connection by itself. A Line limits them together.
	BytesPerSecond int

	losses int
}

// Lose breaks each of the link's connections as soon as it has anything to deliver. What was waiting is lost.
func (l *Link) Lose() { l.losses++ }

// A Network is a set of proxies, and the state of the links that they share.
type Network struct {
	config Config
	lines  []Line

	mu        sync.Mutex
	changed   *sync.Cond
	links     [][]Link // by sender and receiver
	listeners []net.Listener
	open      map[*connection]bool
	closed    bool
}

type connection struct {
	dialer, target int
	near, far      net.Conn
}

// New returns a network that has no proxies yet.
func New(config Config) *Network {
	n := &Network{config: config, lines: make([]Line, config.Processes), open: map[*connection]bool{}}
	n.changed = sync.NewCond(&n.mu)
	for range config.Processes {
		n.links = append(n.links, make([]Link, config.Processes))
	}
	return n
}

// Listen opens a proxy, by which one process reaches another that listens at target.
// It returns the proxy's address, with the port filled in if that was 0.
func (n *Network) Listen(address string, from, to int, target string) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	n.update(func() { n.listeners = append(n.listeners, listener) })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go n.connect(&connection{dialer: from, target: to, near: near}, target)
		}
	}()
	return listener.Addr().String(), nil
}

// Change edits every link at one moment, in order of sender and then receiver.
func (n *Network) Change(edit func(from, to int, l *Link)) {
	n.update(func() {
		for from := range n.links {
			for to := range n.links[from] {
				edit(from, to, &n.links[from][to])
			}
		}
	})
}

// Line is the way into a process.
func (n *Network) Line(to int) *Line { return &n.lines[to] }

// Close ends all proxies and their connections.
func (n *Network) Close() {
	n.update(func() {
		n.closed = true
		for _, listener := range n.listeners {
			listener.Close()
		}
	})
}

// update makes a change, and then closes the connections that may no longer be open.
func (n *Network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	for c := range n.open {
		there, back := n.links[c.dialer][c.target], n.links[c.target][c.dialer]
		if n.closed || there.Cut && there.Resets || back.Cut && back.Resets {
			n.drop(c)
		}
	}
	n.changed.Broadcast()
}

func (n *Network) drop(c *connection) {
	c.near.Close()
	c.far.Close()
	delete(n.open, c)
}

// await waits for a condition on the network's state, and returns one link as it then is.
func (n *Network) await(from, to int, condition func(Link) bool) Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	for !n.closed && !condition(n.links[from][to]) {
		n.changed.Wait()
	}
	return n.links[from][to]
}

func (n *Network) link(from, to int) Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.links[from][to]
}

func (n *Network) connect(c *connection, address string) {
	if n.config.HoldDials {
		n.await(c.dialer, c.target, func(there Link) bool { return !there.Cut && !n.links[c.target][c.dialer].Cut })
	}
	var err error
	if c.far, err = net.Dial("tcp", address); err != nil {
		c.near.Close()
		return
	}
	n.update(func() { n.open[c] = true })
	go n.carry(c, c.far, c.near, c.target, c.dialer)
	n.carry(c, c.near, c.far, c.dialer, c.target)
}

// carry asks for passage after it reads, so nothing written after a cut gets
// through, and neither does the news that the connection has ended.
func (n *Network) carry(c *connection, source, sink net.Conn, from, to int) {
	defer n.update(func() { n.drop(c) })
	out := &lineWriter{line: &n.lines[to], sink: sink}
	defer out.close()
	losses := n.link(from, to).losses
	for r := range readAhead(source, n.config.ReadAhead) {
		time.Sleep(time.Until(r.at.Add(n.link(from, to).Delay)))
		link := n.await(from, to, func(l Link) bool { return !l.Cut || l.losses != losses || !n.open[c] })
		if link.BytesPerSecond > 0 {
			time.Sleep(time.Duration(len(r.data)) * time.Second / time.Duration(link.BytesPerSecond))
		}
		if r.err != nil || link.losses != losses || out.write(r.data) != nil {
			return
		}
	}
}

// A read is what came from a sender at one time. The last one has an error.
type read struct {
	data []byte
	at   time.Time
	err  error
}

// reads gives each read's data only until the next.
func reads(source net.Conn) iter.Seq[read] {
	return func(yield func(read) bool) {
		buffer := make([]byte, 32<<10)
		for {
			size, err := source.Read(buffer)
			if !yield(read{buffer[:size], time.Now(), err}) || err != nil {
				return
			}
		}
	}
}

// readAhead goes on reading while up to depth reads wait. It ends once the source is closed.
func readAhead(source net.Conn, depth int) iter.Seq[read] {
	if depth == 0 {
		return reads(source)
	}
	return func(yield func(read) bool) {
		waiting, done := make(chan read, depth), make(chan struct{})
		defer close(done)
		go func() {
			defer close(waiting)
			for r := range reads(source) {
				r.data = bytes.Clone(r.data)
				select {
				case waiting <- r:
				case <-done:
					return
				}
			}
		}()
		for r := range waiting {
			if !yield(r) {
				return
			}
		}
	}
}
