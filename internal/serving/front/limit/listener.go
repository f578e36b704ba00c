package limit

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// Listener gives each connection a place in a room, and closes those for which
// there is none. Its fields must not change once it is in use.
type Listener struct {
	net.Listener
	Places *share.Room
	// AdmitsWhenFull lets connections into the room's spare places once users have
	// taken all the others: to probe, or to log in and have another make way.
	AdmitsWhenFull bool

	open    atomic.Int64
	refused atomic.Uint64
}

// Accept returns a connection that is counted until it is closed. It is a
// stranger's, and may be evicted, until its Place is trusted.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		giveWay(l.Listener)
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		place := l.Places.Claim(conn.RemoteAddr(), func() { conn.Close() })
		if (l.AdmitsWhenFull || !l.Places.Stats().Full) && place.Hold(1) {
			l.open.Add(1)
			return &countedConn{conn, place, sync.OnceFunc(func() { place.Close(); l.open.Add(-1) })}, nil
		}
		l.refused.Add(1)
		conn.Close()
	}
}

// Stats returns how many connections are open, and how many have been refused.
func (l *Listener) Stats() (open int64, refused uint64) { return l.open.Load(), l.refused.Load() }

// Place returns the claim of a connection from a Listener. Any other connection
// gets a room to itself.
func Place(conn net.Conn) *share.Claim {
	if counted, ok := conn.(*countedConn); ok {
		return counted.place
	}
	return share.NewRoom(0, 0).Claim(conn.RemoteAddr(), func() { conn.Close() })
}

type countedConn struct {
	net.Conn
	place   *share.Claim
	uncount func()
}

func (c *countedConn) Close() error {
	defer c.uncount()
	return c.Conn.Close()
}

// UnreadFor is the longest that the bytes which were last read, at some time, can have waited on this machine.
// It is zero unless the port is watched. Only the reader may call it.
func UnreadFor(conn net.Conn, readAt time.Time) time.Duration {
	if counted, ok := conn.(*countedConn); ok {
		conn = counted.Conn
	}
	if watched, ok := conn.(*poll.Watched); ok {
		return readAt.Sub(watched.Arrival().Earliest)
	}
	return 0
}
