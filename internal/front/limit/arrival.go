package limit

import (
	"net"
	"net/http"
	"time"
)

// watchedSocket is one that came from poll.Watch.
type watchedSocket interface{ NotBefore() time.Time }

// Arrival returns when a request that has been read reached the machine, and how much earlier that
// may have been. After a pause of the process, it is long before the request was seen.
func Arrival(r *http.Request) (at time.Time, doubt time.Duration) {
	conn, ok := r.Context().Value(connKey{}).(*meteredConn)
	if !ok {
		return time.Now(), 0
	}
	at = time.Now().Add(-age(conn.socket()))
	if conn.notBefore.IsZero() {
		return at, 0
	}
	return at, max(0, at.Sub(conn.notBefore))
}

// noteHeaders follows the read that has ended a request's headers. Later reads may be of
// what follows the request. One that needed no read keeps the time of the one before.
func (c *meteredConn) noteHeaders() {
	if socket, ok := c.socket().(watchedSocket); ok {
		c.notBefore = socket.NotBefore()
	}
}

func (c *meteredConn) socket() net.Conn {
	if counted, ok := c.Conn.(*countedConn); ok {
		return counted.Conn
	}
	return c.Conn
}
