package resp

import (
	"errors"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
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
	p := &c.pipe
	if p.waitsForRoom() {
		return false
	}
	// A stranger is always kept short, or it could pile up errors.
	if c.starved() || c.user == nil {
		return p.depth() < starvedPipeline && p.liveBytes+len(p.out) < smallFrameBytes && !c.writing()
	}
	if c.admission.inflow.Yields() && p.depth() >= admit.DeepPipeline {
		return false
	}
	return p.depth() < c.server.limits.MaxPipeline && p.liveBytes < maxLiveBytes && c.outputBytes() < maxOutputBytes
}

func (c *conn) starved() bool {
	c.account()
	return c.charge > allowanceBytes && c.buffers.Free() < 0
}

// account brings the server's total up to date. Buffers are reused, so in a
// steady state this writes nothing that other connections read.
func (c *conn) account() {
	// The inbox and delivered swap places, so they are about the same size.
	now := c.pipe.memory() + c.pipe.liveBytes/liveStep*liveStep*backendCopies + 2*cap(c.delivered) + c.socket.Unsent() +
		cap(c.in) + cap(c.args)*argBytes +
		cap(c.translator.Out) + c.calls.Bytes() + cap(c.reply.buf) + cap(c.transaction.parts)
	if c.stranger != nil {
		if !c.stranger.Pay(now, c.handshakeBytes) {
			c.abort()
		}
	} else if now != c.charge {
		c.buffers.Overdraw(now - c.charge)
		c.overdraft.follow(now-c.charge, c.buffers.Free())
		c.charge = now
	}
}

// spareScratch comes before a wait. A few kilobytes of input can have left a hundred of scratch.
func (c *conn) spareScratch() {
	if cap(c.args)*argBytes+c.calls.Bytes()+cap(c.translator.Out) > allowanceBytes && c.starved() {
		c.trimScratch()
		c.account()
	}
}

// growInput follows a read that filled the buffer.
func (c *conn) growInput() {
	needed := len(c.in) == cap(c.in)
	switch starved := c.starved(); {
	case starved && needed && len(c.in) >= smallFrameBytes:
		c.endWith(errNoMemory)
	case starved:
		c.trim()
	case needed || cap(c.in) < fullReadBytes && c.user != nil:
		c.resizeInput(2 * cap(c.in))
	}
}

func (c *conn) resizeInput(size int) {
	c.in = append(make([]byte, 0, size), c.in...)
	// These point into the old buffer.
	clear(c.args[:cap(c.args)])
	c.translator.Args = nil
	c.account()
}

// trimScratch gives back what only the last command needed. Only the reader may call it.
func (c *conn) trimScratch() {
	c.args, c.translator, c.reply.buf = nil, syntax.Translator{}, nil
	c.calls.Trim()
}

// trim gives back the buffers that are not in use. Only the reader may call it.
func (c *conn) trim() {
	c.trimScratch()
	if !c.transaction.open {
		c.transaction = transaction{}
	}
	c.resizeInput(len(c.in) + firstInputBytes)
	if c.idle() {
		c.trimPipeline()
	}
}

func (c *conn) trimPipeline() {
	c.pipe.reset()
	c.delivered = nil
	c.inbox.take(nil)
	c.account()
}

// shrink is for a connection that is never quiet for long enough to be trimmed.
func (c *conn) shrink() {
	if c.pipe.shrink() {
		c.delivered, c.activity.inputOversized = nil, true
		c.inbox.shrink()
		c.account()
	}
}

// shrinkInput follows a read of n bytes that did not fill the buffer. Only the reader may call it.
func (c *conn) shrinkInput(n int) {
	if size := len(c.in) + max(2*n, smallFrameBytes); size < cap(c.in) {
		c.trimScratch()
		c.resizeInput(size)
	}
	c.activity.inputOversized = false
}

// release gives back everything, at the end.
func (c *conn) release() {
	c.in, c.args, c.translator, c.reply, c.transaction = nil, nil, syntax.Translator{}, output{}, transaction{}
	c.calls.Trim()
	c.trimPipeline()
	c.buffers.Overdraw(-c.charge) // what a broken socket left unsent
	c.charge = 0
	c.overdraft.cover(0, nil)
}

// canAfford lets a connection's replies take no more than they leave for its user's other connections.
func (c *conn) canAfford(bytes int) bool {
	c.account()
	return c.outputBytes() < maxOutputBytes && bytes+c.outputBytes()+c.pipe.keptBytes+c.pipe.setAside <= c.buffers.Spare()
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
