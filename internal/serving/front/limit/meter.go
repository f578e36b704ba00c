package limit

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// ErrNoRoom ends a request whose bytes did not fit beside those of the others.
var ErrNoRoom = errors.New("too many large requests at once")

// Meter holds in the room every byte that a connection reads, until its request
// has been answered, and puts TLS on it unless secure is nil. It needs EndRequest
// as the ConnState and WithConn as the ConnContext of a server that speaks HTTP/1.
//
// Counting here, and not in a handler, covers the headers too, which net/http
// reads before anyone has shown a credential.
func Meter(inner net.Listener, bytes *share.Room, secure *tls.Config) net.Listener {
	return meter{inner, bytes, secure}
}

// EndRequest gives back a connection's bytes when it falls idle, and dates its next request.
func EndRequest(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateIdle:
		beneathTLS(conn).release()
	case http.StateActive:
		beneathTLS(conn).noteHeaders()
	}
}

type connKey struct{}

// WithConn lets TrustRequest and GiveWay find a request's connection.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, beneathTLS(conn))
}

func connOf(r *http.Request) *meteredConn { return r.Context().Value(connKey{}).(*meteredConn) }

// TrustRequest makes a request's connection, and its bytes, the user's. What
// finds no room stays a stranger's.
func TrustRequest(r *http.Request, user *auth.User) error {
	conn := connOf(r)
	err := conn.place.Trust(user, user.MaxConnections())
	if err == nil {
		_ = conn.bytes.Trust(user, 0)
	}
	return err
}

// GiveWay is share.Claim.GiveWay for a request's connection.
func GiveWay(r *http.Request) { connOf(r).place.GiveWay() }

func beneathTLS(conn net.Conn) *meteredConn {
	if secure, ok := conn.(httpsConn); ok {
		return secure.beneath
	}
	return conn.(*meteredConn)
}

type meter struct {
	net.Listener
	bytes  *share.Room
	secure *tls.Config
}

func (m meter) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	metered := &meteredConn{Conn: conn, place: Place(conn), bytes: m.bytes.Claim(conn.RemoteAddr(), func() { conn.Close() })}
	if m.secure == nil {
		return metered, nil
	}
	metered.hasTLS = true
	return httpsConn{ServeTLS(metered, metered.place, m.secure), metered}, nil
}

type httpsConn struct {
	*TLSConn
	beneath *meteredConn
}

// Read tells a client that does not speak TLS what is wrong, as net/http does for a *tls.Conn.
func (c httpsConn) Read(p []byte) (int, error) {
	n, err := c.TLSConn.Read(p)
	c.beneath.noteRead(len(p))
	if first, ok := errors.AsType[tls.RecordHeaderError](err); ok && first.Conn != nil {
		io.WriteString(c.beneath, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
		return 0, io.EOF
	}
	return n, err
}

type meteredConn struct {
	net.Conn
	place, bytes *share.Claim
	hasTLS       bool
	// arrived dates the present request, or is zero. buffered dates all that net/http has in its buffer.
	arrived, buffered poll.Arrival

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
	if !c.hasTLS {
		c.noteRead(len(p))
	}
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
