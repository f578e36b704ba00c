package poll

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Conn is a connection with one server: the function given to Go or Run. Only
// that may call the Read and Age methods, Wait, Aside, Overdue, GiveWay, Finish and those
// that set things up, and it must not block in any other way. Anyone may call the rest.
type Conn struct {
	link
	local, remote net.Addr
	// secure is nil without TLS.
	secure atomic.Pointer[secured]
	onWake atomic.Pointer[func()]
	closed atomic.Bool
	// recordBytes belongs to the reader.
	recordBytes int64
	// latestRecordBytes is what TLS got from its latest read that got any.
	latestRecordBytes int
	// server is nil while it runs, and done follows the last.
	server, done func()

	// writing guards the queue, which holds what the socket has had no room for.
	writing      sync.Mutex
	queue        queue
	unsent, sent atomic.Int64
}

// TLS is a *tls.Conn, or something around one.
type TLS interface {
	io.ReadWriter
	Handshake() error
	CloseWrite() error
}

type secured struct{ TLS }

// link is what differs between a connection on a loop and a plain one.
type link interface {
	// start has Conn.runServer called.
	start()
	read([]byte) (int, error)
	// forbidWaiting makes read fail with ErrParked where it would wait. It reports false if it cannot.
	forbidWaiting(bool) bool
	isStamped() bool
	hasNews() bool
	// write needs Conn.writing.
	write([]byte) error
	wait(until time.Time)
	wake()
	aside(func())
	overdue() bool
	giveWay()
	prefer()
	isAway() bool
	chargeTo(user string)
	uses(prefetch.Span)
	ages() (oldest, newest time.Duration)
	unseen() Unseen
	notBefore() time.Time
	arrival() Arrival
	need(Arrival) Arrival
	setReadDeadline(time.Time)
	closeWrite() error
	// interrupt follows the setting of Conn.closed.
	interrupt()
}

// Go starts the connection's server. Finish follows its return.
func (c *Conn) Go(server func()) { c.serve(server, func() {}) }

// Run is Go, and waits for the end.
func (c *Conn) Run(server func()) {
	done := make(chan struct{})
	c.serve(server, func() { close(done) })
	<-done
}

func (c *Conn) serve(server, done func()) {
	c.server, c.done = server, done
	c.start()
}

func (c *Conn) runServer() {
	server := c.server
	c.server = nil
	if server(); c.server == nil {
		c.Finish()
		c.done()
	}
}

// Finish gives what has been written a moment to leave, and closes the connection.
func (c *Conn) Finish() {
	if secure := c.secure.Load(); secure != nil {
		secure.CloseWrite()
	}
	for until := time.Now().Add(timeouts.Farewell); c.Unsent() > 0 && c.Wait(until); {
	}
	c.Close()
}

// Secure puts TLS on the connection, and shakes hands aside. wrap is given the
// bytes beneath.
func (c *Conn) Secure(wrap func(beneath net.Conn) TLS) (err error) {
	secure := &secured{wrap(beneath{c})}
	c.Aside(func() { err = secure.Handshake() })
	c.secure.Store(secure)
	return err
}

// Prefer marks a link between our own processes. It never queues behind
// clients, and reads a limited amount in each round.
func (c *Conn) Prefer() { c.prefer() }

// IsAway reports that another thread than the loop's serves the connection for now, and so runs its OnWake function.
func (c *Conn) IsAway() bool { return c.isAway() }

// ChargeTo names the user whose share of the threads' time serves the connection.
// Those that name none have one share between them.
func (c *Conn) ChargeTo(user string) { c.chargeTo(user) }

// Uses names a value that the server needs whenever it runs, by a pointer. Among thousands of connections
// that has always left the cache, so the loop asks for it while others run. Only the first two count.
func (c *Conn) Uses(pointer any) { c.uses(prefetch.SpanOf(pointer)) }

// OnWake sets what runs after a Wake, and when unsent output has moved. It runs
// while the server waits, or beside it, and must not block.
func (c *Conn) OnWake(f func()) { c.onWake.Store(&f) }

// Wake has the OnWake function run soon, and ends a Wait.
func (c *Conn) Wake() { c.wake() }

func (c *Conn) woken() {
	if f := c.onWake.Load(); f != nil {
		(*f)()
	}
}

// Wait returns after a Wake or when output has moved, and now and then for no
// reason. It reports false if the connection is closed, or until has passed
// and is not zero.
func (c *Conn) Wait(until time.Time) bool {
	if !c.closed.Load() {
		c.wait(until)
	}
	return !c.closed.Load() && (until.IsZero() || time.Now().Before(until))
}

// Aside runs f off the loop, so that it may block. Any number of connections may
// be aside at once, so those that compute there must take turns.
func (c *Conn) Aside(f func()) { c.aside(f) }

// Overdue reports that others have waited long enough for this thread. The loop
// asks between two reads, so a server to which one read can be costly must ask in between.
func (c *Conn) Overdue() bool { return c.overdue() }

// GiveWay lets the others run first.
func (c *Conn) GiveWay() { c.giveWay() }

// Ages is how long the oldest and the newest of the bytes that were last read have waited, at
// least. They are zero if the system does not say.
func (c *Conn) Ages() (oldest, newest time.Duration) { return c.ages() }

// Unseen is nil unless those bytes may have come while nobody was looking at the socket, as in a pause.
// Ages may then know only of the newest. To ask costs nothing.
func (c *Conn) Unseen() Unseen { return c.unseen() }

// NotBefore is like the Arrival's Earliest, but may be earlier, and costs nothing.
func (c *Conn) NotBefore() time.Time { return c.notBefore() }

// Arrival returns that of the bytes that were last read. It is zero unless the socket came from Watch.
// From the first call on, each read takes two more system calls.
func (c *Conn) Arrival() Arrival { return c.need(c.arrival()) }

// PeekArrival is Arrival for a server that does not know yet whether anything depends on it.
func (c *Conn) PeekArrival() Arrival { return c.arrival() }

// Need says that something does, and returns the arrival. If that is in doubt, later ones will be less so. Anyone may call it.
func (c *Conn) Need(a Arrival) Arrival { return c.need(a) }

// IsStamped reports that the kernel has dated the last read, and that the peer has neither closed its side
// nor sent an urgent byte, which would have renewed that date, nor can have held those bytes back. It takes two system calls.
func (c *Conn) IsStamped() bool { return c.isStamped() }

func (c *Conn) Read(p []byte) (int, error) {
	secure := c.secure.Load()
	if secure == nil {
		return c.read(p)
	}
	n, err := secure.Read(p)
	if err != ErrParked && c.overdue() { // a record of a few bytes can ask for new keys
		c.giveWay()
	}
	return n, err
}

// ReadArrived is Read for input that has already arrived. It returns zero if there is
// none, or if the system cannot tell. Any error is left for the next Read to find.
func (c *Conn) ReadArrived(p []byte) int {
	n, _ := c.TryRead(p)
	return n
}

// RecordBytes is how many TLS has taken from the socket. Only the reader may ask.
func (c *Conn) RecordBytes() int64 { return c.recordBytes }

// HasNews reports that the loop has seen input, or its end, since the socket was last read.
func (c *Conn) HasNews() bool { return c.hasNews() }

// TryRead is Read, but returns ErrParked where that would wait, or if the system cannot tell.
func (c *Conn) TryRead(p []byte) (int, error) {
	if !c.forbidWaiting(true) {
		return 0, ErrParked
	}
	defer c.forbidWaiting(false)
	return c.Read(p)
}

// ErrParked is for ReadOrPark. It passes for a timeout, which is the one error that TLS gets over.
var ErrParked error = &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}

// ReadOrPark is Read, but it may return ErrParked where that would wait. The server must then return without waiting
// for anything, and next becomes the server when a read has something to say. Meanwhile the connection has no stack.
func (c *Conn) ReadOrPark(p []byte, next func()) (int, error) {
	c.forbidWaiting(true)
	n, err := c.Read(p)
	if c.forbidWaiting(false); err != ErrParked {
		return n, err
	} else if n > 0 {
		return n, nil
	}
	c.server = next
	return 0, ErrParked
}

// Write keeps what the socket has no room for, so the caller must watch Unsent.
// A failure closes the connection.
func (c *Conn) Write(p []byte) (int, error) {
	if secure := c.secure.Load(); secure != nil {
		return secure.Write(p)
	}
	return beneath{c}.Write(p)
}

// Unsent is how many written bytes the socket has not taken yet.
func (c *Conn) Unsent() int { return int(c.unsent.Load()) }

// Sent is how many it has.
func (c *Conn) Sent() int64 { return c.sent.Load() }

func (c *Conn) countSent(n int) {
	c.unsent.Add(int64(-n))
	c.sent.Add(int64(n))
}

// CloseWrite tells the other end that nothing follows. Nothing may be unsent.
func (c *Conn) CloseWrite() error {
	if secure := c.secure.Load(); secure != nil {
		return secure.CloseWrite()
	}
	return c.closeWrite()
}

// Close drops what is unsent, and fails whatever the server is waiting for.
func (c *Conn) Close() error {
	if !c.closed.Swap(true) {
		c.interrupt()
	}
	return nil
}

// Closed reports whether Close was called, or the connection has broken.
func (c *Conn) Closed() bool { return c.closed.Load() }

func (c *Conn) LocalAddr() net.Addr  { return c.local }
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

func (c *Conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

func (c *Conn) SetReadDeadline(t time.Time) error {
	c.setReadDeadline(t)
	return nil
}

// beneath is a Conn without its TLS.
type beneath struct{ *Conn }

func (b beneath) Read(p []byte) (int, error) {
	n, err := b.read(p)
	b.recordBytes += int64(n)
	if n > 0 {
		b.latestRecordBytes = n
	}
	return n, err
}

func (b beneath) Write(p []byte) (int, error) {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.closed.Load() {
		return 0, net.ErrClosed
	}
	b.unsent.Add(int64(len(p)))
	if err := b.write(p); err != nil {
		b.Close()
		return 0, err
	}
	return len(p), nil
}
