package upstream

import (
	"crypto/tls"
	"net"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

// Conn is a connection that takes frames without making their sender wait.
type Conn interface {
	net.Conn
	frame.Conn
}

// Socket makes a Conn of any connection, with a goroutine that writes.
type Socket struct {
	net.Conn
	// beneath is closed in place of TLS, whose farewell could wait for a peer that does not read.
	beneath net.Conn

	woken, closed chan struct{}
	closing       sync.Once
}

// NewSocket takes the connection over.
func NewSocket(conn net.Conn) *Socket {
	return &Socket{Conn: conn, beneath: conn, woken: make(chan struct{}, 1), closed: make(chan struct{})}
}

// Secure puts TLS on the socket, before any other use.
func (s *Socket) Secure(config *tls.Config) error {
	secure := tls.Client(s.beneath, config)
	s.Conn = secure
	return secure.Handshake()
}

// Aside runs f, which may block anywhere.
func (s *Socket) Aside(f func()) { f() }

// OnWake starts the goroutine that writes.
func (s *Socket) OnWake(write func()) {
	go func() {
		for {
			select {
			case <-s.woken:
				write()
			case <-s.closed:
				return
			}
		}
	}()
}

// Wake has it write.
func (s *Socket) Wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

// Write waits for room. A failure closes the socket.
func (s *Socket) Write(p []byte) (n int, err error) {
	if n, err = s.Conn.Write(p); err != nil {
		s.Close()
	}
	return n, err
}

// Unsent is zero, since Write keeps nothing.
func (s *Socket) Unsent() int { return 0 }

// Closed reports whether Close has been called.
func (s *Socket) Closed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

// Close ends any read or write.
func (s *Socket) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return s.beneath.Close()
}

// Finish is Close.
func (s *Socket) Finish() { s.Close() }
