package resp

import (
	"io"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// phase is how far a connection is through its life. It only moves forward.
type phase uint8

const (
	open       phase = iota
	finishing        // nothing more is read; what has been is answered
	switching        // as finishing, but then it is handed over
	handedOver       // it belongs to Config.Native
	aborted          // nothing more is read or written
)

// conn is one client's connection. Its reader is the socket's server, and writeReplies is what
// the socket runs when it is woken (see write.go).
type conn struct {
	server *Server
	socket *poll.Conn
	// readOn is the method read, which would be allocated each time.
	readOn func()
	inbox  inbox

	// mu guards the rest, and keeps calls to the backend's Submit apart. It is never
	// held across anything that can wait.
	mu    sync.Mutex
	phase phase
	// While the connection is parked, the reader may be nil, and if it is also idle the pipeline: see lend.go.
	reader *reader
	pipe   *lentPipeline
	// nextTag is all that is kept of a pipeline that has been given back.
	nextTag   uint64
	admission admission
	account   account
	activity  activity
	client
}

// client is who is at the other end, and what it has chosen. Only the reader changes it.
type client struct {
	// user is nil for a stranger.
	user  *auth.User
	resp3 bool
	// prefix is the database's.
	database    int
	prefix      []byte
	transaction transaction
	watched     watched

	subscriptions subscriptions

	id       uint64
	name     string
	openedAt time.Duration
	place    *share.Claim
}

func newConn(s *Server, socket *poll.Conn, place *share.Claim, id uint64) *conn {
	c := &conn{server: s, socket: socket, client: client{id: id, openedAt: sinceStart(), place: place, user: s.config.Users.Anonymous()}}
	if c.account.buffers = s.config.Buffers.For(c.user); c.user == nil {
		c.account.stranger = limit.NewStranger(s.config.StrangersBuffers, socket)
	}
	c.inbox.socket, c.readOn = socket, c.read
	return c
}

func (c *conn) serve() {
	c.socket.Uses(c)
	c.socket.OnWake(c.writeReplies)
	r := c.unpark()
	if err := r.secure(); err != nil {
		c.server.config.Log.Debug("TLS handshake failed", "client", c.socket.RemoteAddr(), "error", err)
	} else if r.resume() {
		c.read()
		return
	}
	c.end()
}

// read returns when the connection has parked or ended.
func (c *conn) read() {
	if parked := c.unpark().readUntilParked(); !parked {
		c.end()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.server.lender.takeBack(c)
}

func (c *conn) unpark() *reader {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.server.lender.equip(c)
	return c.reader
}

func (c *conn) end() {
	defer c.server.forget(c)
	last, buffered := c.finish()
	if last == finishing {
		c.linger()
	}
	c.server.speaking.Done()
	if last == handedOver {
		if err := c.server.config.Native(c.socket, buffered, c.user); err != nil {
			c.server.config.Log.Debug("native connection ended", "client", c.socket.RemoteAddr(), "error", err)
		}
	}
}

// finish waits for every reply to be written, then gives up the source and the
// buffers. It returns the last phase, and the input that was not run.
func (c *conn) finish() (last phase, buffered []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance(finishing)
	c.waitUntil(c.idle)
	if c.phase == switching {
		c.phase = handedOver
		c.socket.SetDeadline(time.Time{})
	}
	c.admission.close(&c.server.pipes, c.pipe.owed())
	buffered = c.reader.in
	c.release()
	return c.phase, buffered
}

// linger lets the client close first. Closing a socket with unread input
// resets it, which can destroy replies that the client has not read yet.
func (c *conn) linger() {
	c.socket.SetDeadline(time.Now().Add(timeouts.Linger))
	if c.socket.CloseWrite() == nil {
		io.Copy(io.Discard, c.socket)
	}
	// A sweep may meanwhile have charged for TLS's last record, if that could not be sent.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance(aborted)
	c.account.release()
}

// The methods below need mu.

func (c *conn) advance(to phase) { c.phase = max(c.phase, to) }

// idle reports that every command read so far is answered, and written.
func (c *conn) idle() bool {
	return c.pipe == nil || c.pipe.depth() == 0 && len(c.pipe.out) == 0 && !c.writing()
}

// writing reports that the client has not yet taken all that was written.
func (c *conn) writing() bool { return c.socket.Unsent() > 0 }

// waitUntil sets everything that is queued in motion, and waits. It returns
// false if the connection was aborted.
func (c *conn) waitUntil(done func() bool) bool {
	c.dispatchQueued()
	for c.phase != aborted && !done() {
		if c.unlocked(func() { c.socket.Wait(time.Time{}) }); c.socket.Closed() {
			c.abort()
		}
	}
	return c.phase != aborted
}

// unlocked runs something that may wait.
func (c *conn) unlocked(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
}

var longAgo = time.Unix(1, 0)

// nudge interrupts the reader's wait for input, so that it looks around.
func (c *conn) nudge() {
	if c.phase == open {
		c.socket.SetReadDeadline(longAgo)
	}
}

// abort interrupts whatever the connection is waiting for, for good.
func (c *conn) abort() {
	c.advance(aborted)
	c.socket.Close()
}
