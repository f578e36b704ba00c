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
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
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

// conn is one client. Its reader is the socket's server, and writeReplies is what
// the socket runs when it is woken (see write.go).
type conn struct {
	server   *Server
	id       uint64
	openedAt time.Duration
	place    *share.Claim
	socket   *poll.Conn
	inbox    inbox

	// mu guards the rest, and keeps calls to source.Submit apart. It is never
	// held across anything that can wait.
	mu     sync.Mutex
	phase  phase
	source submit.Source
	pipe   pipeline
	// delivered is the spare half of inbox.replies.
	delivered submit.Pack
	// charge is what this connection holds of its user's buffers.
	buffers   *share.Portion
	charge    int
	overdraft overdraft
	activity  activity

	// Only the reader changes these.
	in         []byte // read and not yet run
	admission  admission
	usage      *usage.Sheet // as of the last read
	args       [][]byte
	translator syntax.Translator
	reply      output // of the command being answered on the spot
	database   int
	calls      script.Builder
	// mayNameOtherDatabase means that an argument of the command at hand is spelled like a key of another database.
	mayNameOtherDatabase bool
	// roams means that the command or the transaction at hand has a script that roams.
	roams bool
	// missing has the scripts that no replica has given since the input was read. All of that input
	// was sent before they were asked, so a pipeline need not wait for a round trip at each call.
	missing     []script.Hash
	transaction transaction
	watched     watched
	user        *auth.User
	name        string
	// stranger is nil once user is set.
	stranger       *limit.Stranger
	handshakeBytes int64
}

func newConn(s *Server, socket *poll.Conn, place *share.Claim, id uint64) *conn {
	c := &conn{server: s, socket: socket, id: id, openedAt: sinceStart(), place: place, user: s.config.Users.Anonymous()}
	if c.buffers = s.config.Buffers.For(c.user); c.user == nil {
		c.stranger = limit.NewStranger(s.config.StrangersBuffers, socket)
	}
	c.inbox.socket = socket
	c.pipe.budget, c.pipe.sawError = c, c.noteError
	c.pipe.chainer, _ = s.config.Backend.(submit.Chainer)
	c.pipe.gate.Store = s.config.Store
	c.pipe.gate.OrdersWrites, c.pipe.isExpired = s.config.Backend.OrdersWrites(), c.isExpired
	return c
}

func (c *conn) serve() {
	defer c.server.forget(c)
	c.socket.OnWake(c.writeReplies)
	c.read()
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
	if c.source != nil {
		c.source.Close()
		c.source = nil
	}
	buffered = c.in
	c.release()
	return c.phase, buffered
}

// linger lets the client close first. Closing a socket with unread input
// resets it, which can destroy replies that the client has not read yet.
func (c *conn) linger() {
	c.socket.SetDeadline(time.Now().Add(timeouts.RESPLinger))
	if c.socket.CloseWrite() == nil {
		io.Copy(io.Discard, c.socket)
	}
}

// The methods below need mu.

func (c *conn) advance(to phase) { c.phase = max(c.phase, to) }

// idle reports that every command read so far is answered, and written.
func (c *conn) idle() bool { return c.pipe.depth() == 0 && len(c.pipe.out) == 0 && !c.writing() }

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
