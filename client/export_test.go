package client

import "time"

// DoubtSince makes it as if an End had been sent then, and had got no answer.
func (c *Call) DoubtSince(at time.Time) { c.doubtedAt = at }
