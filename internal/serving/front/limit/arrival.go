package limit

import (
	"net"
	"net/http"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

// Arrival returns when a request that has been read reached the machine, and how much earlier that
// may have been. After a pause of the process, it is long before the request was seen.
func Arrival(r *http.Request) (at time.Time, doubt time.Duration) {
	conn, ok := r.Context().Value(connKey{}).(*meteredConn)
	if !ok || conn.arrived.Latest.IsZero() {
		return time.Now(), 0
	}
	arrived := conn.socket().(*poll.Watched).Need(conn.arrived)
	return arrived.Latest, arrived.Doubt()
}

// noteRead follows each read by net/http, which asks for more only when it needs more. The exception is one byte
// that it reads during each request, to see if the client has gone. Older requests may lie in its buffer then.
func (c *meteredConn) noteRead(room int) {
	if socket, ok := c.socket().(*poll.Watched); ok && room > 1 {
		c.buffered = socket.Arrival()
	}
}

// noteHeaders follows the end of a request's headers. Later reads may be of what follows the request.
func (c *meteredConn) noteHeaders() { c.arrived = c.buffered }

func (c *meteredConn) socket() net.Conn {
	if counted, ok := c.Conn.(*countedConn); ok {
		return counted.Conn
	}
	return c.Conn
}
