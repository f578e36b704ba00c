package sim

// pipeline sends a few commands back to back, most of which then share a key.
func (c *clients) pipeline(conn *conn) {
	for range 2 + c.rand.IntN(4) {
		if s := c.command(); !c.stopped && !c.crowded(s) {
			conn.send(s.args, s.command)
		}
	}
}
