package rpc

import (
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// phase is how far a connection has got. It only moves forward.
type phase uint8

const (
	greeting phase = iota // the client's preface has not arrived
	open
	// warned has been asked to start no more calls. Those on their way are still served.
	warned
	// draining has been told which call was its last.
	draining
	closed
)

// Conn is one client's connection.
type Conn struct {
	socket  net.Conn // beneath TLS
	place   *share.Claim
	wake    chan struct{}
	refused func(error)
	unread  func(error)
	// newSkimmer may be nil.
	newSkimmer func() Skimmer

	// mu guards the rest, and the state of every call. It is never held during a
	// read, a write or a call to the handler.
	mu    sync.Mutex
	phase phase
	// calls has those that have neither ended nor been forgotten by the handler.
	calls      limit.Map[uint32, *Call]
	lastStream uint32
	// heard is when bytes last came, and busy when a call was last seen.
	heard, busy time.Time
	pingedAt    time.Time // zero unless an answer is due
	owesWarning bool
	out         output
	account     account
	delivery    delivery
}

// farewellPing follows a warning. Its answer shows that the client has seen that.
var farewellPing = [8]byte{'f', 'a', 'r', 'e', 'w', 'e', 'l', 'l'}

func newConn(s *Server, socket net.Conn) *Conn {
	now := time.Now()
	c := &Conn{socket: socket, place: limit.Place(socket), wake: make(chan struct{}, 1), newSkimmer: s.NewSkimmer, heard: now, busy: now}
	if c.refused = s.Refused; c.refused == nil {
		c.refused = func(error) {}
	}
	if c.unread = s.Unread; c.unread == nil {
		c.unread = func(error) {}
	}
	c.out.init(&c.mu)
	c.account = account{pool: s.Buffers, portion: s.Buffers.For(nil), reserves: s.reserve, reserve: s.reserve.For(nil)}
	if anonymous := s.Users.Anonymous(); anonymous == nil {
		c.account.stranger = limit.NewStranger(s.StrangersBuffers, socket)
	} else {
		_ = c.Trust(anonymous) // if the process has just filled up, it can be evicted
	}
	return c
}

// RemoteAddr is the client's.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// Wake has the handler's Collect called soon. It does not block.
func (c *Conn) Wake() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *Conn) serve(secure *tls.Config, newHandler func(*Conn) Handler) {
	defer c.release()
	var stream net.Conn = meteredSocket{c.socket, c}
	if secure != nil {
		stream = limit.ServeTLS(stream, c.place, secure)
	}
	if !c.greet(stream) {
		return
	}
	handler := newHandler(c)
	defer handler.Close()
	var writer sync.WaitGroup
	writer.Go(func() { c.writeLoop(stream, handler) })
	defer writer.Wait()

	err := newInput(c, stream, handler).readLoop()
	c.place.EndTurn()
	c.mu.Lock()
	defer c.mu.Unlock()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.refused(errBroken)
		c.out.frames.WriteGoAway(c.lastStream, http2.ErrCode(code), nil)
	}
	c.phase = closed
	c.socket.SetWriteDeadline(time.Now().Add(timeouts.Farewell))
	c.Wake()
}

// greet sends our settings and reads the client's preface. Some clients wait for
// the settings first, so they go first.
func (c *Conn) greet(stream net.Conn) bool {
	c.socket.SetDeadline(time.Now().Add(timeouts.GRPCHandshake))
	var preface [len(http2.ClientPreface)]byte
	_, _ = stream.Write(serverPreface) // a client that has gone may have left calls to read
	if _, err := io.ReadFull(stream, preface[:]); err != nil || string(preface[:]) != http2.ClientPreface {
		return false
	}
	c.socket.SetDeadline(time.Time{})
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase != greeting {
		return false
	}
	c.phase = open
	if c.owesWarning {
		c.warn()
	}
	return true
}

// warn begins a polite end.
func (c *Conn) warn() {
	switch c.phase {
	case greeting: // its first calls may be on their way
		c.owesWarning = true
	case open:
		c.phase = warned
		c.out.frames.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		c.out.frames.WritePing(false, farewellPing)
		c.Wake()
	}
}

func (c *Conn) drain() {
	if c.phase == warned {
		c.phase = draining
		c.out.frames.WriteGoAway(c.lastStream, http2.ErrCodeNo, nil)
		c.Wake()
	}
}

// hangUp ends both goroutines, wherever they wait.
func (c *Conn) hangUp() {
	c.phase = closed
	c.socket.SetDeadline(time.Unix(1, 0))
	c.out.room.Signal()
	c.Wake()
}

// expireCalls ends the calls whose request is overdue.
func (c *Conn) expireCalls(now time.Time) {
	for _, stream := range slices.Collect(c.calls.Keys()) {
		if call := c.calls.Get(stream); call.stage == receiving && now.Sub(call.Arrived) > timeouts.GRPCRequest {
			call.refuse(errSlowRequest)
		}
	}
}

// checkSilence ends a connection that is dead, or that nobody uses.
func (c *Conn) checkSilence(now time.Time, idleTimeout time.Duration) {
	if c.calls.Len() > 0 {
		c.busy = now
	}
	switch silence := now.Sub(c.heard); {
	case !c.pingedAt.IsZero() && now.Sub(c.pingedAt) > timeouts.GRPCGone-timeouts.GRPCPing: // the silence alone may be our own pause
		c.hangUp()
	case c.phase == warned:
		c.drain() // it has not answered the ping
	case c.phase != open:
	case idleTimeout > 0 && now.Sub(c.busy) > idleTimeout:
		c.warn()
	case silence > timeouts.GRPCPing && c.pingedAt.IsZero():
		c.pingedAt = now
		c.out.frames.WritePing(false, [8]byte{})
		c.Wake()
	}
}
