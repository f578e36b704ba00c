package resp

import (
	"errors"
	"unsafe"
)

const (
	firstInputBytes = 256
	// fullReadBytes is as far as the input grows just to take more in one read.
	fullReadBytes = 64 << 10
	// smallFrameBytes is accepted from anyone, however short memory is.
	smallFrameBytes = 4 << 10

	// One connection's bounds while there is memory to spare. The one on output
	// is generous because many clients send a whole pipeline before they read.
	maxLiveBytes   = 1 << 20
	maxOutputBytes = 8 << 20

	// The backend keeps a deep pipeline's commands at the connection's expense: on
	// their way to its queue, and in it. They are counted in steps, so that few
	// commands change the total.
	backendCopies, liveStep = 2, 8 << 10

	// Once its user's portion of the buffers is used up, a connection with more than its
	// allowance is starved: it carries on with a short pipeline.
	allowanceBytes  = 16 << 10
	starvedPipeline = 16

	argBytes = int(unsafe.Sizeof([]byte{}))
)

var errNoMemory = errors.New("TRYAGAIN the server is short of memory for large commands")

// The methods in this file need mu.

// hasRoom reports whether the connection may take on another command.
func (c *conn) hasRoom() bool {
	p := c.pipe
	if p.waitsForRoom() {
		return false
	}
	// A stranger is always kept short, or it could pile up errors.
	if c.starved() || c.user == nil {
		return p.depth() < starvedPipeline && p.liveBytes+len(p.out) < smallFrameBytes && !c.writing()
	}
	return p.depth() < c.server.limits.MaxPipeline && p.liveBytes < maxLiveBytes && c.outputBytes() < maxOutputBytes
}

func (c *conn) starved() bool {
	c.recount()
	return c.account.isStarved()
}

// recount brings the account up to date.
func (c *conn) recount() {
	bytes := c.socket.Unsent()
	if p := c.pipe; p != nil {
		// The inbox and delivered swap places, so they are about the same size.
		bytes += p.memory() + p.liveBytes/liveStep*liveStep*backendCopies + 2*cap(p.delivered)
	}
	if c.reader != nil {
		bytes += c.reader.memory()
	}
	if !c.account.settle(bytes) {
		c.abort()
	}
}

func (c *conn) trimPipeline() {
	c.pipe.reset()
	c.pipe.delivered = nil
	c.inbox.take(nil)
	c.recount()
}

// shrink is for a connection that is never quiet for long enough to be trimmed.
func (c *conn) shrink() {
	if c.pipe != nil && c.pipe.shrink() {
		c.pipe.delivered, c.activity.inputOversized = nil, true
		c.inbox.shrink()
		c.recount()
	}
}

// release gives back everything, at the end.
func (c *conn) release() {
	c.trimPipeline()
	c.reader, c.transaction = nil, transaction{}
	c.recount()
	c.account.release()
}

// canAfford lets a connection's replies take no more than they leave for its user's other connections.
func (c *conn) canAfford(bytes int) bool {
	c.recount()
	return c.outputBytes() < maxOutputBytes && bytes+c.outputBytes()+c.pipe.keptBytes+c.pipe.setAside <= c.account.buffers.Spare()
}

func (c *conn) keepsUp() bool { return c.outputBytes() < allowanceBytes }

func (c *conn) outputBytes() int { return len(c.pipe.out) + c.socket.Unsent() }

// shrunk lets go of a buffer that long replies have swollen, or it would take their room.
func shrunk[B ~[]byte](buffer B) B {
	if cap(buffer) > allowanceBytes {
		return nil
	}
	return buffer
}
