package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

// read returns at the end of the input, or when a desk has taken over.
func (c *conn) read() (parked bool) {
	if secure, ok := c.socket.(*tls.Conn); ok {
		if err := secure.Handshake(); err != nil {
			c.server.config.Log.Debug("TLS handshake failed", "client", c.socket.RemoteAddr(), "error", err)
			return false
		}
	}
	for c.resume() {
		var err error
		if plain, ok := c.socket.(syscall.Conn); ok {
			err = c.readSocket(plain)
		} else {
			err = c.readStream()
		}
		switch {
		case errors.Is(err, errCalm):
			if c.park() {
				return true
			}
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return false
		}
	}
	return false
}

// errCalm interrupts the reading of a connection that could be parked.
var errCalm = errors.New("the connection sends little at a time")

// resume prepares to read: at first, after each nudge, and after being parked.
func (c *conn) resume() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reading() && len(c.in) > 0 {
		c.runInput() // what a desk has left
	}
	if !c.reading() {
		return false
	}
	c.socket.SetReadDeadline(time.Time{})
	c.trim()
	return true
}

func (c *conn) reading() bool { return c.phase == open && !c.server.draining.Load() }

func (c *conn) space() []byte { return c.in[len(c.in):cap(c.in)] }

func (c *conn) readStream() error {
	for {
		n, err := c.socket.Read(c.space())
		if n > 0 && !c.consume(n) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// readSocket is readStream with half the system calls. Conn.Read tries the
// socket before it waits, which after a lone request always finds nothing.
// Here a short read is taken to mean that the socket is empty. That misses a
// close that came in together with the last bytes; the sweep's nudge finds it.
func (c *conn) readSocket(plain syscall.Conn) error {
	raw, err := plain.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Read(func(fd uintptr) (stop bool) {
		for {
			space := c.space()
			switch n, err := syscall.Read(int(fd), space); {
			case err == syscall.EINTR:
			case err == syscall.EAGAIN:
				return false
			case err != nil:
				failure = err
				return true
			case n == 0:
				failure = io.EOF
				return true
			case !c.consume(n):
				return true
			case n == len(space):
			case c.smallReads >= calmReads && c.user != nil && len(c.server.desks) > 0:
				failure = errCalm
				return true
			default:
				return false
			}
		}
	})
	return errors.Join(err, failure)
}

// consume runs the commands that n more bytes complete. It returns false if
// nothing more should be read; otherwise it leaves space to read into.
func (c *conn) consume(n int) bool {
	if n >= bulkReadBytes {
		c.takeTurn()
		defer c.endTurn()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.consumeLocked(n)
}

func (c *conn) consumeLocked(n int) bool {
	c.activity.unchecked = true
	if c.smallReads++; n >= bulkReadBytes {
		c.smallReads = 0
	}
	c.in = c.in[:len(c.in)+n]
	c.runInput()
	return c.reading()
}

func (c *conn) runInput() {
	filled, wasParked := len(c.in) == cap(c.in), c.parked != nil
	c.drawRation()
	c.in = c.in[:copy(c.in, c.runFrames(c.in))]
	c.reportShed()
	if unparked := wasParked && c.parked == nil; filled && c.phase == open && !unparked {
		c.growInput()
	}
	c.dispatchQueued()
}

// runFrames returns what is left of input.
func (c *conn) runFrames(input []byte) []byte {
	var commands uint64
	for len(input) > 0 && c.phase == open && (c.hasRoom() || c.awaitRoom()) {
		args, size, err := parseFrame(c.args[:0], input, c.frameLimit())
		c.args = args
		if err != nil {
			if err != errIncomplete {
				c.server.count.protocolErrors.Add(1)
				c.endWith(err)
			}
			break
		}
		if c.parked != nil && len(args) > 0 && mayWait(args) {
			c.unpark()
			break
		}
		input = input[size:]
		if len(args) > 0 {
			commands++
			c.activity.ran = true
			c.run(args)
		}
	}
	c.server.count.commands.Add(commands)
	return input
}

// awaitRoom leaves the client's further commands in the socket, where they
// grow old unseen. So the backend is told.
func (c *conn) awaitRoom() bool {
	if c.parked != nil {
		c.unpark()
		return false
	}
	c.dispatchQueued() // which opens the port
	if gauge, ok := c.port.(call.Gauge); ok && c.pipe.depth() >= c.server.limits.MaxPipeline {
		gauge.Full(c.pipe.depth())
	}
	if watcher, ok := c.port.(call.Watcher); ok && c.starved() {
		watcher.Starved()
	}
	return c.waitUntil(c.hasRoom)
}

// frameLimit keeps a stranger from claiming more memory than a login needs.
func (c *conn) frameLimit() int {
	if c.user == nil {
		return min(c.server.limits.MaxFrameBytes, smallFrameBytes)
	}
	return c.server.limits.MaxFrameBytes
}
