package resp

import (
	"syscall"

	"github.com/tallyhouse/tallyhouse/internal/poll"
)

// A connection that sends little at a time is parked: its reader goroutine
// ends, a desk reads for it, and the crew writes. Those serve thousands and must
// never wait, so at anything unusual the connection is unparked, and a new reader
// carries on from there. Waiting, failing and closing are thus written once.
//
// While a connection is parked, whoever holds mu counts as its reader.

const (
	// A read of bulkReadBytes is a pipeline's. That is worth a goroutine, and
	// would keep a desk from its other connections.
	bulkReadBytes = 2 << 10
	// calmReads smaller ones in a row park a connection. Moving it costs several
	// system calls, which a visitor of one command should not pay.
	calmReads = 4
)

// park reports whether a desk has taken over from the reader.
func (c *conn) park() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.smallReads = 0
	desks := c.server.desks
	if !c.reading() || c.writing {
		return false
	}
	socket, err := poll.Detach(c.socket)
	if err != nil {
		return false
	}
	d := desks[c.id%uint64(len(desks))]
	if d.poller.Add(socket, c) != nil {
		c.socket = socket.Attach()
		return false
	}
	c.parked = socket
	c.desk.Store(d)
	return true
}

// unpark needs mu. It does nothing to a connection that has its reader.
func (c *conn) unpark() {
	if c.parked == nil {
		return
	}
	c.desk.Swap(nil).poller.Remove(c.parked)
	c.socket, c.parked, c.smallReads = c.parked.Attach(), nil, 0
	go c.serve()
}

// mayWait reports whether running a command could block.
func mayWait(args [][]byte) bool {
	cmd := lookup(args[0])
	return cmd != nil && cmd.answer != nil && cmd.flags&quick == 0
}

func (c *conn) readParked() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parked == nil {
		return
	}
	n, err := c.parked.Read(c.space())
	if err == syscall.EAGAIN || err == syscall.EINTR {
		return
	}
	// After an error or the end, the reader's own read finds the end too.
	if n == 0 || !c.consumeLocked(n) || n >= bulkReadBytes {
		c.unpark()
	}
}

func (c *conn) pumpParked() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parked == nil {
		go c.pump()
		return
	}
	c.pumpLocked()
}

// writeParked leaves what the socket does not take, for whatever reason, to a
// pump that may wait. It needs mu.
func (c *conn) writeParked() {
	if len(c.pipe.out) == 0 {
		return
	}
	n, _ := c.parked.Write(c.pipe.out)
	if c.pipe.out = c.pipe.out[:copy(c.pipe.out, c.pipe.out[n:])]; len(c.pipe.out) > 0 {
		c.unpark()
		c.inbox.deliver(nil)
	}
}
