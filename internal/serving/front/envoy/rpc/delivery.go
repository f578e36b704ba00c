package rpc

// maxAwaited bounds what a client that answers no ping can make us hold.
const maxAwaited = 1 << 12

// deliveryPing follows some answers. The client takes frames in order, so its reply shows that it has those.
var deliveryPing = [8]byte{'r', 'e', 'c', 'e', 'i', 'v', 'e', 'd'}

// delivery has the functions of AfterDelivery. Its connection's lock guards it.
type delivery struct {
	// unasked wait for the next ping, asked for its reply, and due for the writer.
	unasked, asked, due []func()
}

// AfterDelivery has done called once the client surely has the answers that have been given so far. That may be never.
func (c *Conn) AfterDelivery(done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase != closed && len(c.delivery.unasked) < maxAwaited {
		c.delivery.unasked = append(c.delivery.unasked, done)
		c.askOfDelivery()
	}
}

func (c *Conn) askOfDelivery() {
	d := &c.delivery
	if len(d.asked) > 0 || len(d.unasked) == 0 {
		return
	}
	d.asked = d.unasked
	d.unasked = nil
	c.out.frames.WritePing(false, deliveryPing)
	c.Wake()
}

func (c *Conn) noteDelivery() {
	d := &c.delivery
	d.due = append(d.due, d.asked...)
	d.asked = nil
	c.askOfDelivery()
	c.Wake()
}

func (c *Conn) tellOfDelivery() {
	c.mu.Lock()
	due := c.delivery.due
	c.delivery.due = nil
	c.mu.Unlock()
	for _, done := range due {
		done()
	}
}
