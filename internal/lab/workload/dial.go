package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// arrival is the outcome of dialling for a gateway.
type arrival struct {
	gateway   *gateway
	connected bool
	fd        int
	tunnel    *tunnel // nil without TLS
	address   int
}

// dialServing connects to an address, if it is answering commands.
func (r *run) dialServing(ctx context.Context, address int) (*Client, error) {
	c, err := r.open(ctx, r.Addresses[address])
	if err != nil {
		return nil, err
	}
	r.connections.Add(1)
	if r.Stay {
		return c, nil
	}
	// The key is under a stream's prefix, since the user may have no right to any other.
	if err = c.ask(2*time.Second, "GET", r.Spec.Streams[0].Prefix+"probe"); err == nil && c.frame.notServing() {
		err = fmt.Errorf("%s: %s", r.Addresses[address], c.frame.text)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// dialFirst tries the addresses in turn, from the given one.
func (r *run) dialFirst(ctx context.Context, from int) (c *Client, address int, err error) {
	for i := range r.Addresses {
		address = (from + i) % len(r.Addresses)
		if c, err = r.dialServing(ctx, address); err == nil {
			break
		}
	}
	if errors.Is(err, syscall.EMFILE) {
		err = fmt.Errorf("%w: use fewer connections, or more generators", err)
	}
	return c, address, err
}

func (r *run) dialAny(ctx context.Context, from int) (arrival, error) {
	c, address, err := r.dialFirst(ctx, from)
	if err != nil {
		return arrival{}, err
	}
	return r.detach(c, address)
}

// declarePatience asks the store to slow the connection, and refuse nothing. A server that does not know the command has no need of it.
func (c *Client) declarePatience() error { return c.ask(2*time.Second, "TH.DEADLINE", "0") }

// detach readies a connection for traffic, and takes its socket away
// from the Go runtime, whose poller would otherwise wake for it too. It stays non-blocking.
func (r *run) detach(c *Client, address int) (arrival, error) {
	a, socket := arrival{address: address}, c.conn
	if a.tunnel, _ = c.conn.(*tunnel); a.tunnel != nil {
		socket = a.tunnel.socket.Conn
	}
	defer socket.Close()
	if r.Declare && r.GiveUp > 0 {
		ms := strconv.FormatInt(max(r.GiveUp.Milliseconds(), 1), 10)
		if err := c.ask(2*time.Second, "TH.DEADLINE", ms); err != nil {
			return arrival{}, err
		} else if c.frame.kind == '-' {
			return arrival{}, fmt.Errorf("TH.DEADLINE: %s", c.frame.text)
		}
	} else if r.Depth > 0 && r.GiveUp == 0 && !r.Echo {
		if err := c.declarePatience(); err != nil {
			return arrival{}, err
		}
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return arrival{}, err
	}
	controlErr := raw.Control(func(fd uintptr) { a.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	err = errors.Join(err, controlErr)
	if a.connected = err == nil; a.tunnel != nil {
		a.tunnel.socket.fd = a.fd
	}
	return a, err
}

// dial looks for a new connection for the gateway, in the background.
func (w *worker) dial(g *gateway, address int, delay time.Duration) {
	if g.dialling {
		return
	}
	g.dialling = true
	w.dialers.Go(func() {
		time.Sleep(delay)
		var a arrival
		if c, err := w.dialServing(w.dialContext, address); err == nil {
			a, _ = w.detach(c, address)
		}
		a.gateway, a.address = g, address
		w.arrivals <- a
	})
}

// elsewhere picks where to go when an address has failed.
func (w *worker) elsewhere(g *gateway, failed int) int {
	if n := len(w.Addresses); n > 1 && !w.Stay {
		return (failed + 1 + rand.IntN(n-1)) % n
	}
	return g.home
}

// welcome puts a new connection to use. One that it replaces stays open until
// its replies are in.
func (w *worker) welcome(a arrival) {
	g := a.gateway
	g.dialling, g.settled = false, w.time
	if a.connected && w.poller.add(a.fd) != nil {
		unix.Close(a.fd)
		a.connected = false
	}
	if !a.connected {
		if g.failures++; g.conn.fd < 0 {
			// Every address gets one prompt try.
			w.dial(g, w.elsewhere(g, a.address), min(time.Duration(g.failures/len(w.Addresses))*20*time.Millisecond, 250*time.Millisecond))
		}
		return
	}
	if g.conn.fd >= 0 {
		g.conn = w.newConn(g)
	}
	g.failures, g.conn.fd, g.conn.tunnel, g.conn.address = 0, a.fd, a.tunnel, a.address
	if a.fd >= len(w.byFD) {
		w.byFD = append(w.byFD, make([]*conn, a.fd+1-len(w.byFD))...)
	}
	w.byFD[a.fd] = g.conn
	w.touch(g.conn)
}
