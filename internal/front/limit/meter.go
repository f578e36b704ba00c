package limit

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/lobby"
)

// ErrNoRoom ends a request whose bytes did not fit beside those of the others.
var ErrNoRoom = errors.New("too many large requests at once")

// Meter holds in the room every byte that a connection reads, until its request
// has been answered. It goes beneath TLS, and needs EndRequest as the ConnState
// and WithConn as the ConnContext of a server that speaks HTTP/1.
//
// Counting here, and not in a handler, covers the headers too, which net/http
// reads before anyone has shown a credential.
func Meter(inner net.Listener, bytes *lobby.Room) net.Listener { return meter{inner, bytes} }

// EndRequest gives back a connection's bytes when it falls idle.
func EndRequest(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		beneathTLS(conn).release()
	}
}

type connKey struct{}

// WithConn lets TrustRequest find a request's connection.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, beneathTLS(conn))
}

// TrustRequest is Trust for the connection of a request, and for its bytes.
func TrustRequest(r *http.Request) {
	conn := r.Context().Value(connKey{}).(*meteredConn)
	conn.bytes.Trust()
	Trust(conn.Conn)
}

func beneathTLS(conn net.Conn) *meteredConn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*meteredConn)
}

type meter struct {
	net.Listener
	bytes *lobby.Room
}

func (m meter) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{Conn: conn, bytes: m.bytes.Claim(conn.RemoteAddr(), func() { conn.Close() })}, nil
}

type meteredConn struct {
	net.Conn
	bytes *lobby.Claim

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
	case c.failure != nil || n == 0:
	case c.bytes.Hold(c.taken + n):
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
	c.taken = 0
	c.bytes.Hold(0)
}

func (c *meteredConn) Close() error {
	c.bytes.Close()
	return c.Conn.Close()
}
