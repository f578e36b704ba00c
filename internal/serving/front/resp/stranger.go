package resp

import (
	"fmt"
	"net"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// Until a connection logs in it is a stranger's: it is the first to be evicted
// (see package share), and its buffers are paid for apart from the users'.

// welcome moves the connection and its buffers to a user who has logged in. It needs mu.
func welcome(r *request, user *auth.User) error {
	// Earlier commands are sent, and their denials audited, under the connection's user.
	if user != r.user && !r.waitUntil(func() bool { return r.pipe.depth() == 0 }) {
		return errClosed
	}
	if err := r.place.Trust(user, user.MaxConnections()); err != nil {
		r.advance(finishing)
		return fmt.Errorf("ERR %w", err)
	}
	r.socket.ChargeTo(user.Name())
	r.account.moveTo(r.server.config.Buffers.For(user))
	r.user = user
	return nil
}

// awaitStrangersTurn follows a stranger's failed or empty command. A login costs
// little and waits for nobody, but a flood of failures gets only the strangers' share of
// the processors. It needs mu.
func (r *request) awaitStrangersTurn() {
	r.dispatchQueued()
	r.unlocked(func() { r.socket.Aside(r.place.GiveWay) })
}

// handshakeMeter goes beneath TLS, which buffers before we see anything.
type handshakeMeter struct {
	net.Conn
	conn *conn
}

func (m handshakeMeter) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	if c := m.conn; c.account.stranger != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.account.handshakeBytes += int64(n)
		c.recount()
	}
	return n, err
}
