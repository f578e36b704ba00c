package limit

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/lobby"
)

// Listener gives each connection a place in a room, and closes those for which
// there is none. Its fields must not change once it is in use.
type Listener struct {
	net.Listener
	Places *lobby.Room
	// ServesProbes lets connections into the room's spare places, once users have
	// taken all the others.
	ServesProbes bool

	open    atomic.Int64
	refused atomic.Uint64
}

// Accept returns a connection that is counted until it is closed. It is a
// stranger's, and may be evicted, until it is passed to Trust.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		place := l.Places.Claim(conn.RemoteAddr(), func() { conn.Close() })
		if (l.ServesProbes || !l.Places.Stats().Full) && place.Hold(1) {
			l.open.Add(1)
			return &countedConn{conn, place, sync.OnceFunc(func() { place.Close(); l.open.Add(-1) })}, nil
		}
		l.refused.Add(1)
		conn.Close()
	}
}

// Stats returns how many connections are open, and how many have been refused.
func (l *Listener) Stats() (open int64, refused uint64) { return l.open.Load(), l.refused.Load() }

// Trust says that a connection from a Listener has shown a credential. If users
// have all the places that they may, it can still be evicted.
func Trust(conn net.Conn) {
	if counted, ok := conn.(*countedConn); ok {
		counted.place.Trust()
	}
}

type countedConn struct {
	net.Conn
	place   *lobby.Claim
	uncount func()
}

func (c *countedConn) Close() error {
	defer c.uncount()
	return c.Conn.Close()
}
