package resp

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// read returns at the end of the input.
func (c *conn) read() {
	if err := c.secure(); err != nil {
		c.server.config.Log.Debug("TLS handshake failed", "client", c.socket.RemoteAddr(), "error", err)
		return
	}
	for c.resume() && errors.Is(c.readUntilNudged(), os.ErrDeadlineExceeded) {
	}
}

func (c *conn) secure() error {
	config := c.server.config.TLS
	if config == nil {
		return nil
	}
	return c.socket.Secure(func(beneath net.Conn) poll.TLS {
		return limit.ServeTLS(handshakeMeter{beneath, c}, c.place, config)
	})
}

// resume prepares to read: at first, and after each nudge.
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

func (c *conn) readUntilNudged() error {
	for {
		n, err := c.readInput()
		if n > 0 && !c.consume(n) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// readInput waits for more bytes. If the last read filled the buffer and yet emptied the socket, it ends that input.
func (c *conn) readInput() (int, error) {
	space := c.in[len(c.in):cap(c.in)]
	if c.admission.inflow.Unread() {
		if n := c.socket.ReadArrived(space); n > 0 {
			return n, nil
		}
		c.mu.Lock()
		c.endInput()
		c.mu.Unlock()
	}
	return c.socket.Read(space)
}

// consume runs the commands that n more bytes complete. It returns false if
// nothing more should be read; otherwise it leaves space to read into.
func (c *conn) consume(n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.activity.untrimmed, c.usage = true, c.server.config.Usage.Sheet()
	c.pipe.resends.beginInput(c.pipe.depth() > 0)
	if len(c.in) > smallFrameBytes { // it is parsed again, however little has arrived
		c.giveWay()
	}
	first, last := c.arrival()
	c.admission.firstRead = time.Time{}
	c.admission.begin(first, c.pipe.owed())
	c.extendInput(n, last)
	// Before any command is refused, as much as possible must be known of the backlog.
	for more := c.overloaded(); more; {
		more = c.readMore()
	}
	c.checkAge()
	filled := len(c.in) == cap(c.in)
	c.in = c.in[:copy(c.in, c.runFrames(c.in))]
	if !filled {
		if c.endInput(); c.activity.inputOversized {
			c.shrinkInput(n)
		}
	} else if c.phase == open {
		c.growInput()
	}
	c.spareScratch()
	c.dispatchQueued()
	return c.reading()
}

// endInput says that the socket is empty, and that all its whole commands have been run.
func (c *conn) endInput() {
	c.admission.inflow.End(sinceStart())
	c.pipe.resends.endInput(len(c.in) > 0)
}

// readMore adds to the input what has arrived behind it, and reports whether there was any.
func (c *conn) readMore() bool {
	if len(c.in) == cap(c.in) && cap(c.in) < fullReadBytes && !c.starved() {
		c.resizeInput(2 * cap(c.in))
	}
	if c.admission.firstRead.IsZero() { // even if nothing comes of it, TLS may read from the socket
		c.admission.firstRead = c.socket.NotBefore()
	}
	n := 0
	c.unlocked(func() { n = c.socket.ReadArrived(c.in[len(c.in):cap(c.in)]) })
	_, last := c.arrival()
	c.extendInput(n, last)
	return n > 0
}

// arrival is when the first and the last of the bytes that were just read reached the machine.
func (c *conn) arrival() (first, last time.Duration) {
	now := sinceStart()
	oldest, newest := c.socket.Ages()
	return now - oldest, now - newest
}

// extendInput takes in n bytes that were just read, of which the last arrived at some time.
func (c *conn) extendInput(n int, last time.Duration) {
	c.in = c.in[:len(c.in)+n]
	c.admission.inflow.Add(last, guessCommands(c.in, n), n, len(c.in) == cap(c.in))
}

// commandsPerLook keeps the clock off the path of most commands.
const commandsPerLook = 32

func (c *conn) giveWay() {
	c.dispatchQueued()
	c.unlocked(c.socket.GiveWay)
}

// runFrames returns what is left of input.
func (c *conn) runFrames(input []byte) []byte {
	commands, surplus := 0, c.surplusBytes(input)
	for len(input) > 0 && c.phase == open {
		if !c.hasRoom() {
			if !c.awaitRoom() {
				break
			}
			surplus = c.surplusBytes(input)
		}
		args, size, err := parseFrame(c.args[:0], input, c.frameLimit())
		c.args = args
		if err != nil {
			if err != errIncomplete {
				c.server.count.protocolErrors.Add(1)
				c.endWith(err)
			}
			break
		}
		input, surplus = input[size:], surplus-size
		if len(args) > 0 {
			commands++
			c.activity.ran = true
			c.admission.surplus = surplus >= 0
			c.admission.last = len(input) == 0 && len(c.in) < cap(c.in)
			if c.run(args); commands%commandsPerLook == 0 && c.socket.Overdue() {
				c.giveWay()
			}
		} else if c.user == nil {
			c.awaitStrangersTurn()
		}
	}
	c.missing = nil
	c.server.count.commands.Add(uint64(commands))
	return input
}

// awaitRoom leaves the client's further commands in the socket meanwhile.
func (c *conn) awaitRoom() bool {
	defer c.checkAge()
	c.spareScratch()
	return c.waitUntil(c.hasRoom)
}

// frameLimit keeps a stranger from claiming more memory than a login needs.
func (c *conn) frameLimit() int {
	if c.user == nil {
		return min(c.server.limits.MaxFrameBytes, smallFrameBytes)
	}
	return c.server.limits.MaxFrameBytes
}
