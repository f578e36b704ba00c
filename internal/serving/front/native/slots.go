package native

import (
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// toldOwnership is the last that a client has been sent. The lock is held to send the next.
type toldOwnership struct {
	sync.Mutex
	atomic.Pointer[slot.Ownership]
}

func (c *serverConn) hasNewSlots() bool {
	return c.Ownership != nil && c.Ownership() != c.ownership.Load() && c.version >= frame.FormatVersion
}

// withSlots ends a hello.
func (c *serverConn) withSlots(tail wire.Writer) wire.Writer {
	if c.hasNewSlots() {
		c.ownership.Store(c.Ownership())
		tail.Byte(frame.OwnershipMark)
		tail.Bytes([]byte(c.ownership.Load().Encode()))
	}
	return tail
}

// tellSlots must come between the making of any pong or answer and its sending.
func (c *serverConn) tellSlots() {
	if c.hasNewSlots() {
		c.ownership.Lock()
		defer c.ownership.Unlock()
		news := c.Ownership()
		c.out.Send(frame.Slots, []byte(news.Encode()))
		c.ownership.Store(news)
	}
}
