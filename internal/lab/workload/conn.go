package workload

import (
	"time"

	"golang.org/x/sys/unix"
)

// gateway is one simulated client. It outlives its connections.
type gateway struct {
	conn *conn
	// home is the address that it prefers, and goes back to after a while.
	home     int
	dialling bool
	failures int
	// settled is when it last heard from a dial.
	settled int64
}

const homesickAfter = int64(3 * time.Second)

// conn is a connection. Until it has a socket, requests wait in it.
type conn struct {
	gateway *gateway
	id      uint64
	fd      int
	tunnel  *tunnel // nil without TLS
	address int
	// out[written:] is still to be written. in is part of a reply.
	out     []byte
	written int
	in      []byte
	dirty   bool
	// flights await replies. The gateway has given up on the first abandoned.
	flights   queue[flight]
	abandoned int
}

// write never blocks. A broken socket is dealt with when it turns readable.
func (c *conn) write(p []byte) int {
	if c.tunnel != nil {
		return c.tunnel.write(p)
	}
	n, _ := send(c.fd, p)
	return max(n, 0)
}

func (c *conn) read(p []byte) (int, error) {
	if c.tunnel != nil {
		return c.tunnel.Read(p)
	}
	return receive(c.fd, p)
}

func (w *worker) newConn(g *gateway) *conn {
	c := &conn{gateway: g, id: w.connections.Add(1), fd: -1}
	w.conns = append(w.conns, c)
	return c
}

const usualRequestBytes = 256

// addGateway makes room for a first request, so that the start of a run allocates nothing.
func (w *worker) addGateway(home int, a arrival) {
	a.gateway = &gateway{home: home}
	a.gateway.conn = w.newConn(a.gateway)
	a.gateway.conn.out, a.gateway.conn.flights.ring = make([]byte, 0, usualRequestBytes), make([]flight, 1)
	w.gateways = append(w.gateways, a.gateway)
	w.welcome(a)
}

// touch has the connection written to at the end of this turn.
func (w *worker) touch(c *conn) {
	if !c.dirty {
		c.dirty, w.dirty = true, append(w.dirty, c)
	}
}

// flush writes what the sockets will take, and leaves the rest for the next turn.
func (w *worker) flush() {
	blocked := w.dirty[:0]
	for _, c := range w.dirty {
		if c.dirty = false; c.fd < 0 || len(c.out) == 0 {
			continue
		}
		if c.written += c.write(c.out[c.written:]); 2*c.written >= len(c.out) {
			c.out, c.written = append(c.out[:0], c.out[c.written:]...), 0
		}
		if len(c.out) > 0 {
			c.dirty, blocked = true, append(blocked, c)
		}
	}
	w.dirty = blocked
}

// read goes on until TLS has nothing left, since the poller cannot see what it holds.
func (w *worker) read(c *conn) {
	for w.readOnce(c) && c.tunnel != nil {
	}
}

func (w *worker) readOnce(c *conn) (progress bool) {
	if len(c.in) > len(w.buffer)/2 {
		w.drop(c, failedProtocol)
		return false
	}
	kept := copy(w.buffer, c.in)
	n, err := c.read(w.buffer[kept:])
	if n <= 0 {
		if err != unix.EAGAIN && err != unix.EINTR {
			w.drop(c, failedBroken)
		}
		return false
	}
	w.time = w.now()
	data := w.buffer[:kept+n]
	for len(data) > 0 {
		size, err := w.reply.scan(data)
		if err != nil || c.flights.size == 0 {
			w.traffic.wrong("bytes that answer no request: %.80q", data)
			w.drop(c, failedProtocol)
			return false
		} else if size == 0 {
			break
		}
		w.answered(c, data[:size])
		data = data[size:]
	}
	c.in = append(c.in[:0], data...)
	w.topUp(c.gateway)
	return true
}

// drop closes a connection, and ends what was in flight on it.
func (w *worker) drop(c *conn, why string) {
	sent := c.fd >= 0
	if sent {
		w.poller.remove(c.fd)
		unix.Close(c.fd)
		w.byFD[c.fd], c.fd = nil, -1
	}
	if g := c.gateway; g.conn == c {
		g.conn = w.newConn(g)
		if sent && w.dialContext.Err() == nil {
			w.traffic.Reconnects++
			w.dial(g, w.elsewhere(g, c.address), 0)
		}
	}
	for c.flights.size > 0 {
		w.lost(c, sent, why)
	}
}

func (w *worker) hasTimedOut(c *conn) bool {
	return c.flights.size > 0 && w.time-c.flights.at(0).sent > int64(w.Timeout)
}

// patrol looks for requests that have waited too long, and connections to replace.
func (w *worker) patrol() {
	for _, c := range w.conns {
		if c.fd >= 0 && w.hasTimedOut(c) {
			w.read(c) // the reply may have come long ago
		}
		for w.GiveUp > 0 && c.abandoned < c.flights.size && w.time-c.flights.at(c.abandoned).sent > int64(w.GiveUp) {
			c.abandoned++
			w.abandon(c.flights.at(c.abandoned - 1))
		}
		switch g := c.gateway; {
		case w.hasTimedOut(c):
			w.drop(c, failedTimeout)
		case g.conn != c && c.flights.size == 0:
			w.drop(c, "")
		case g.conn == c && c.fd >= 0 && c.address != g.home && w.time-g.settled > homesickAfter && w.time < w.stopAt:
			w.dial(g, g.home, 0)
		}
		w.topUp(c.gateway)
	}
	live := w.conns[:0]
	for _, c := range w.conns {
		if c.fd >= 0 || c.gateway.conn == c {
			live = append(live, c)
		}
	}
	w.conns = live
}
