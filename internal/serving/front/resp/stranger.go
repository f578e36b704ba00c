package resp

import (
	"fmt"
	"net"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// Until a connection logs in it is a stranger's: it is the first to be evicted
// (see package share), and its buffers are paid for apart from the users'.

// welcome moves the connection and its buffers to a user who has logged in. It needs mu.
func (c *conn) welcome(user *auth.User) error {
	if err := c.place.Trust(user, user.MaxConnections()); err != nil {
		c.advance(finishing)
		return fmt.Errorf("ERR %w", err)
	}
	if c.stranger != nil {
		c.stranger.Leave()
		c.stranger = nil
	}
	c.socket.ChargeTo(user.Name())
	c.buffers.Return(c.charge)
	c.user, c.buffers, c.charge = user, c.server.config.Buffers.For(user), 0
	return nil
}

// awaitStrangersTurn follows a stranger's failed or empty command. A login costs
// little and waits for nobody, but a flood of failures gets only the strangers' share of
// the processors. It needs mu.
func (c *conn) awaitStrangersTurn() {
	c.dispatchQueued()
	c.unlocked(func() { c.socket.Aside(c.place.GiveWay) })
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
