package resp

import "time"

// activity is what the sweep knows of a connection. One timer for the server
// keeps clocks and deadlines off the path of a command.
type activity struct {
	// ran is set by each command, and unchecked by each read.
	ran, unchecked bool
	// The time since the start, since the last command, and in the current write.
	age, quietFor, blockedFor time.Duration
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
			for _, c := range s.connections() {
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
	if c.writing {
		a.blockedFor += interval
	}
	switch {
	case c.stalled(interval):
		c.server.count.closedStalled.Add(1)
		c.server.config.Log.Info("closing a stalled connection", "client", c.socket.RemoteAddr(), "buffer_bytes", c.charge, "authenticated", c.user != nil)
		c.abort()
	case idleTimeout > 0 && a.quietFor > idleTimeout:
		c.server.count.closedIdle.Add(1)
		c.abort()
	case a.quietFor > 0 && a.unchecked:
		// It has just gone quiet. The reader trims its buffers, and tries one
		// more read in case the client has closed.
		a.unchecked = false
		if c.parked != nil {
			c.trim() // its desk sees a close by itself
		} else {
			c.nudge()
		}
	}
}

// stalled reports that the client holds on to something and makes no progress.
func (c *conn) stalled(interval time.Duration) bool {
	a, patience := &c.activity, c.server.limits.StallTimeout
	if c.starved() {
		// Others need the memory. What a quiet connection still has, after it
		// was trimmed, is half a command or half a transaction.
		return c.writing && a.blockedFor > interval || a.quietFor > 2*interval
	}
	return c.writing && a.blockedFor > patience || c.user == nil && a.age > patience
}
