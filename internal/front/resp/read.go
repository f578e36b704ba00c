package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

func (c *conn) readUntilEnd() {
	if secure, ok := c.socket.(*tls.Conn); ok {
		if err := secure.Handshake(); err != nil {
			c.server.config.Log.Debug("TLS handshake failed", "client", c.socket.RemoteAddr(), "error", err)
			return
		}
	}
	for c.resume() {
		var err error
		if tcp, ok := c.socket.(*net.TCPConn); ok {
			err = c.readSocket(tcp)
		} else {
			err = c.readStream()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// resume prepares to read, at first and after each nudge.
func (c *conn) resume() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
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
func (c *conn) readSocket(tcp *net.TCPConn) error {
	raw, err := tcp.SyscallConn()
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
			case n < len(space):
				return false
			}
		}
	})
	return errors.Join(err, failure)
}

// consume runs the commands that n more bytes complete. It returns false if
// nothing more should be read; otherwise it leaves space to read into.
func (c *conn) consume(n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.activity.unchecked = true
	c.in = c.in[:len(c.in)+n]
	filled := len(c.in) == cap(c.in)
	c.in = c.in[:copy(c.in, c.runFrames(c.in))]
	if filled && c.phase == open {
		c.growInput()
	}
	c.dispatchQueued()
	return c.reading()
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
	c.dispatchQueued() // which opens the port
	if gauge, ok := c.port.(call.Gauge); ok && c.pipe.depth() >= c.server.limits.MaxPipeline {
		gauge.Full(c.pipe.depth())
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
