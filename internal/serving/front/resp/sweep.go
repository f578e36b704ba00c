package resp

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// leastProgressBytes tells a client that reads slowly from one that has stopped.
const leastProgressBytes = 256 << 10

// activity is what the sweep knows of a connection. One timer for the server
// keeps clocks and deadlines off the path of a command.
type activity struct {
	// ran is set by each command, and untrimmed by each read.
	ran, untrimmed bool
	// shrunkAt is its age when it last gave memory back, and inputOversized asks the reader to follow.
	shrunkAt       time.Duration
	inputOversized bool
	// The time since the start, since the last command, and since the client took its replies.
	age, quietFor, blockedFor time.Duration
	// sent is the socket's count when blockedFor was last zero.
	sent int64
}

func (s *Server) sweepUntilClosed() {
	interval := min(time.Second, s.limits.StallTimeout/4)
	if s.limits.IdleTimeout > 0 {
		interval = min(interval, s.limits.IdleTimeout/4)
	}
	ticker := time.NewTicker(max(interval, time.Millisecond))
	defer ticker.Stop()
	for {
		select {
		case <-s.closed.Done():
			return
		case <-ticker.C:
			for c := range s.connections() {
				c.sweep(interval)
			}
		}
	}
}

func (c *conn) sweep(interval time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase > switching {
		return
	}
	a, idleTimeout := &c.activity, c.server.limits.IdleTimeout
	a.age += interval
	a.quietFor += interval
	if a.ran || !c.idle() {
		a.ran, a.quietFor = false, 0
	}
	if sent := c.socket.Sent(); !c.writing() || sent-a.sent >= leastProgressBytes {
		a.blockedFor, a.sent = 0, sent
	}
	if c.writing() {
		a.blockedFor += interval
	}
	if a.age-a.shrunkAt >= timeouts.GiveBack {
		a.shrunkAt = a.age
		c.shrink()
	}
	switch {
	case c.stalled(interval):
		c.server.count.closedStalled.Add(1)
		c.server.config.Log.Info("closing a stalled connection", "client", c.socket.RemoteAddr(), "buffer_bytes", c.account.charge, "authenticated", c.user != nil)
		c.abort()
	case idleTimeout > 0 && a.quietFor > idleTimeout && c.subscriptions.count() == 0:
		c.server.count.closedIdle.Add(1)
		c.abort()
	case a.quietFor > 0 && c.pipe == nil:
		c.transaction = transaction{}
		c.inbox.take(nil)
		c.account.release()
	case a.quietFor > 0 && a.untrimmed:
		a.untrimmed = false // it has just gone quiet, and the reader trims its buffers
		c.nudge()
	}
}

// stalled reports that the client holds on to something and makes no progress.
func (c *conn) stalled(interval time.Duration) bool {
	a, timeout := &c.activity, c.server.limits.StallTimeout
	if c.starved() {
		// Others need the memory. What a quiet connection still has, after it
		// was trimmed, is half a command or half a transaction.
		return a.blockedFor > interval || a.quietFor > 2*interval
	}
	return a.blockedFor > timeout || c.user == nil && a.age > timeout
}
