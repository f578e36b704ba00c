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

// noteRead follows each read by net/http, which asks for more only when it needs more. The exception is one byte
// that it reads during each request, to see if the client has gone. Older requests may lie in its buffer then.
func (c *meteredConn) noteRead(room int) {
	if socket, ok := c.socket().(watchedSocket); ok && room > 1 {
		c.readAfter = socket.NotBefore()
	}
}

// noteHeaders follows the end of a request's headers. Later reads may be of what follows the request.
func (c *meteredConn) noteHeaders() { c.notBefore = c.readAfter }

func (c *meteredConn) socket() net.Conn {
	if counted, ok := c.Conn.(*countedConn); ok {
		return counted.Conn
	}
	return c.Conn
}
