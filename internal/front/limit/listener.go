package limit

import (
	"net"
	"sync"
	"sync/atomic"
)

// Listener accepts the connections for which there is room, and closes the rest.
type Listener struct {
	net.Listener
	pools   []*Pool
	open    atomic.Int64
	refused atomic.Uint64
}

// NewListener counts each connection in the first of the pools that has room.
func NewListener(inner net.Listener, pools ...*Pool) *Listener {
	return &Listener{Listener: inner, pools: pools}
}

// Accept returns a connection that is counted until it is closed.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		for _, pool := range l.pools {
			if pool.Take(1) {
				l.open.Add(1)
				return &countedConn{conn, sync.OnceFunc(func() { pool.Return(1); l.open.Add(-1) })}, nil
			}
		}
		l.refused.Add(1)
		conn.Close()
	}
}

// Stats returns how many connections are open, and how many have been refused.
func (l *Listener) Stats() (open int64, refused uint64) { return l.open.Load(), l.refused.Load() }

type countedConn struct {
	net.Conn
	uncount func()
}

func (c *countedConn) Close() error {
	defer c.uncount()
	return c.Conn.Close()
}
