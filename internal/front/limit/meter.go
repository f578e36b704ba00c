package limit

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
)

// ErrNoRoom ends a request whose bytes did not fit beside those of the others.
var ErrNoRoom = errors.New("too many large requests at once")

// Meter takes from the pool every byte that a connection reads, until its
// request has been answered. It goes beneath TLS, and needs EndRequest as the
// ConnState of a server that speaks HTTP/1.
//
// Counting here, and not in a handler, covers the headers too, which net/http
// reads before anyone has shown a credential.
func Meter(inner net.Listener, bytes *Pool) net.Listener { return meter{inner, bytes} }

// EndRequest gives back a connection's bytes when it falls idle.
func EndRequest(conn net.Conn, state http.ConnState) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if state == http.StateIdle {
		conn.(*meteredConn).release()
	}
}

type meter struct {
	net.Listener
	bytes *Pool
}

func (m meter) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{Conn: conn, bytes: m.bytes}, nil
}

type meteredConn struct {
	net.Conn
	bytes *Pool

	mu    sync.Mutex
	taken int
	// failure is final, because bytes are missing from the stream after it.
	failure error
}

func (c *meteredConn) Read(p []byte) (int, error) {
	if err := c.take(0); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p)
	if err := c.take(n); err != nil {
		return 0, err
	}
	return n, err
}

func (c *meteredConn) take(n int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.failure != nil:
	case c.bytes.Take(n):
		c.taken += n
	default:
		// As a fault of the network, so that net/http does not blame the request.
		c.failure = &net.OpError{Op: "read", Net: "tcp", Err: ErrNoRoom}
	}
	return c.failure
}

func (c *meteredConn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes.Return(c.taken)
	c.taken = 0
}

func (c *meteredConn) Close() error {
	c.mu.Lock()
	c.failure = net.ErrClosed // or a read under way would take what nobody returns
	c.mu.Unlock()
	c.release()
	return c.Conn.Close()
}
