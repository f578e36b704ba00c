package resp

import (
	"errors"
	"net"
)

// Until a connection logs in it is a stranger's: it may be evicted (see package
// lobby), and its buffers are paid for apart from the users'.

var errTooManyClients = errors.New("ERR max number of clients reached")

// welcome follows the first login. It needs mu.
func (c *conn) welcome() error {
	if !c.place.Trust() {
		c.advance(finishing)
		return errTooManyClients
	}
	c.stranger.Leave()
	c.stranger = nil
	return nil
}

// handshakeMeter goes beneath TLS, which buffers before we see anything.
type handshakeMeter struct {
	net.Conn
	conn *conn
}

func (m handshakeMeter) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	if c := m.conn; c.stranger != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.handshakeBytes += int64(n)
		c.account()
	}
	return n, err
}
