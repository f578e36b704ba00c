package resp

import (
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// inbox receives replies from the backend. It has a lock of its own because
// delivery must never wait for the connection, and may come from inside Submit.
type inbox struct {
	mu      sync.Mutex
	replies submit.Pack
	socket  *poll.Conn
}

func (i *inbox) deliver(replies submit.Pack) {
	i.mu.Lock()
	i.replies = append(i.replies, replies...)
	i.mu.Unlock()
	i.socket.Wake()
}

func (i *inbox) take(spare submit.Pack) submit.Pack {
	i.mu.Lock()
	defer i.mu.Unlock()
	replies := i.replies
	i.replies = spare[:0]
	return replies
}

func (i *inbox) shrink() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.replies = append(submit.Pack(nil), i.replies...)
}

// writeReplies moves replies from the inbox to the socket.
func (c *conn) writeReplies() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase > switching {
		return
	}
	c.delivered = c.inbox.take(c.delivered)
	if c.pipe.completeAll(c.delivered); c.pipe.seen {
		c.delivered = shrunk(c.delivered)
	}
	c.dispatchQueued()
	if c.starved() && c.idle() {
		c.trimPipeline()
	}
}

// dispatchQueued submits the commands that may go, and writes the replies whose
// turn has come.
func (c *conn) dispatchQueued() {
	if c.phase < handedOver && c.socket.Closed() {
		c.abort() // what a reset connection has left queued must charge nothing
	}
	if c.phase == aborted {
		return
	}
	c.submit()
	if c.writeOutput(); c.pipe.resends.hangUp {
		c.abort()
	}
	if c.phase < handedOver {
		c.coverReplies()
	}
}

func (c *conn) writeOutput() {
	if len(c.pipe.out) == 0 {
		return
	}
	if _, err := c.socket.Write(c.pipe.out); err != nil {
		c.abort()
		return
	}
	if c.pipe.out = c.pipe.out[:0]; c.pipe.seen {
		c.pipe.out, c.pipe.seen = shrunk(c.pipe.out), false
	}
	if c.pipe.waitsForRoom() {
		c.submit() // the write may have made some
	}
}
