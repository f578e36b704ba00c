package resp

import (
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

// writePieceBytes splits a long write, so that the sweep can tell a client
// that reads slowly from one that has stopped.
const writePieceBytes = 256 << 10

// inbox receives replies from the backend. It has a lock of its own because
// delivery must never wait for the connection, and may come from inside Submit.
type inbox struct {
	mu      sync.Mutex
	replies call.Pack
	// due means that a pump has been started and has not yet taken replies.
	due       bool
	startPump func()
}

// deliver also serves, with no replies, to get output written.
func (i *inbox) deliver(replies call.Pack) {
	i.mu.Lock()
	i.replies = append(i.replies, replies...)
	start := !i.due
	i.due = true
	i.mu.Unlock()
	if start {
		i.startPump()
	}
}

func (i *inbox) take(spare call.Pack) call.Pack {
	i.mu.Lock()
	defer i.mu.Unlock()
	replies := i.replies
	i.replies, i.due = spare[:0], false
	return replies
}

func (c *conn) startPump() {
	if c.desk.Load() != nil {
		c.server.crew.post(c)
	} else {
		go c.pump()
	}
}

// pump moves replies from the inbox to the socket. While one pump is stuck in
// a write, later ones keep the pipeline moving and leave their output to it.
func (c *conn) pump() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pumpLocked()
}

func (c *conn) pumpLocked() {
	if c.phase > switching {
		return
	}
	c.delivered = c.inbox.take(c.delivered)
	c.pipe.completeAll(c.delivered)
	c.submit()
	if c.parked != nil {
		c.writeParked()
	} else if !c.writing {
		c.changed.Broadcast()
		c.writeOutput()
	}
	if c.starved() && c.idle() {
		c.trimPipeline()
	}
	c.changed.Broadcast()
}

func (c *conn) writeOutput() {
	c.writing = true
	for len(c.pipe.out) > 0 && c.phase != aborted {
		c.sending, c.pipe.out = c.pipe.out, c.sending[:0]
		for piece := range slices.Chunk(c.sending, writePieceBytes) {
			var err error
			c.activity.blockedFor = 0
			if c.unlocked(func() { _, err = c.socket.Write(piece) }); err != nil {
				c.abort()
				break
			}
		}
	}
	c.writing = false
}

// dispatchQueued is how the reader ends its turn. It never writes: a client
// may send a whole pipeline before it reads, and then both would be stuck.
func (c *conn) dispatchQueued() {
	if c.phase == aborted {
		return
	}
	c.submit()
	if len(c.pipe.out) > 0 && !c.writing {
		c.inbox.deliver(nil)
	}
}

func (c *conn) submit() {
	commands := c.pipe.takeReady()
	if len(commands) == 0 {
		return
	}
	if c.port == nil {
		c.port = c.server.config.Backend.Open(c.inbox.deliver)
	}
	c.port.Submit(commands, call.Terms{})
}
