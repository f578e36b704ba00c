package rpc

import (
	"cmp"
	"net"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

const (
	// CallBytes pays for an ordinary call: its request, the handler's work on it,
	// and its response.
	CallBytes = 16 << 10
	// allowedBytes is what a connection's calls may have when its user's portion of
	// the pool is used up.
	allowedBytes = 32 * CallBytes
	// ownBytes of that are paid for by the connection's place: a watch of our health, and one
	// call. The rest comes out of ReserveBytes, or thousands of connections could each have it all.
	ownBytes = 2*CallBytes + 1<<10
	// ReserveBytes is what a server may hold beyond its Buffers.
	ReserveBytes = 64 << 20
	// smallRequestBytes of an unfinished request may come out of that allowance.
	// Calls seldom use what they are charged, but those bytes are really kept.
	smallRequestBytes = 1 << 10
	// growth allows for the garbage that a growing buffer leaves.
	growth = 4
)

// ErrNoMemory refuses a call for which there is no room.
var ErrNoMemory = status.Error(codes.ResourceExhausted, "short of memory; nothing was charged")

// account is what a connection holds, and who pays. The connection's lock guards it.
type account struct {
	pool    *share.Pool
	portion *share.Portion
	// reserve has lent borrowed, out of its user's part of reserves.
	reserves *share.Pool
	reserve  *share.Portion
	borrowed int
	// stranger pays in place of portion, until the connection is trusted.
	stranger *limit.Stranger
	read     int64
	// inCalls includes the calls that have ended, until their last frames are written.
	inCalls, inWrite int
	// byCallers is the part of inCalls that the calls' own users have paid for.
	byCallers int
	// taken is what the portion has been told.
	taken    int
	released bool
}

// debt is what a call has been charged, and by whom. Without a payer it is the connection's.
type debt struct {
	payer *share.Portion
	bytes int
}

// Trust says whose credential the connection has shown. Its place, and the calls that
// begin from now on, are that user's. An error is from grpc/status.
func (c *Conn) Trust(user *auth.User) error {
	if err := c.place.Trust(user, user.MaxConnections()); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a := &c.account
	if a.stranger != nil {
		a.stranger.Leave()
		a.stranger = nil
	}
	a.portion.Return(a.taken)
	a.portion, a.taken = a.pool.For(user), 0
	if a.borrowed == 0 {
		a.reserve = a.reserves.For(user)
	}
	c.settle()
	return nil
}

// settle brings the payer up to date.
func (c *Conn) settle() {
	a := &c.account
	if unused := a.borrowed - max(a.inCalls-ownBytes, 0); a.borrowed > 0 && unused > 0 {
		a.reserve.Return(unused)
		a.borrowed -= unused
	}
	c.out.short = a.stranger != nil || a.portion.Free() < 0
	switch held := a.inCalls - a.byCallers + a.inWrite + c.out.pendingMemory(); {
	case a.released:
	case a.stranger == nil:
		if held != a.taken {
			a.portion.Overdraw(held - a.taken)
			a.taken = held
		}
	case !a.stranger.Pay(held, a.read):
		c.hangUp()
	}
}

// release gives back everything, once both goroutines have ended.
func (c *Conn) release() {
	c.socket.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.repay(c.out.charges)
	for stream := range c.calls.Keys() {
		call := c.calls.Get(stream)
		call.noteIfUnread()
		c.book(debt{call.payer, -call.charge})
	}
	c.phase, c.account.released = closed, true
	c.account.reserve.Return(c.account.borrowed)
	c.account.borrowed = 0
	c.calls.Clear()
	c.out.stalled.Clear()
	if c.account.portion.Return(c.account.taken); c.account.stranger != nil {
		c.account.stranger.Leave()
	}
}

// Hold sets the call's charge to bytes, or to CallBytes if that is more. It reports
// false if there is no room.
func (call *Call) Hold(bytes int) bool {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	return call.stage == handling && call.grow(max(bytes, CallBytes)-call.charge)
}

// grow keeps large calls to the spare part of the user's portion. One gateway's visitors
// share that portion, and those who send long headers must not use it up for the others.
func (call *Call) grow(bytes int) bool {
	a := &call.conn.account
	if payer := cmp.Or(call.payer, a.portion); bytes > 0 && a.stranger == nil {
		room := payer.Free()
		if call.charge > 0 {
			room = payer.Spare()
		}
		if room < bytes && (len(call.partial) > smallRequestBytes || !a.borrow(bytes)) {
			return false
		}
	}
	call.overdraw(bytes)
	return true
}

// borrow reports whether the connection's allowance has room for so many more bytes of calls.
func (a *account) borrow(bytes int) bool {
	more := max(a.inCalls+bytes-ownBytes-a.borrowed, 0)
	if a.inCalls+bytes > allowedBytes || more > 0 && !a.reserve.Take(more) {
		return false
	}
	a.borrowed += more
	return true
}

func (call *Call) shrink(bytes int) { call.overdraw(-bytes) }

// overdraw charges for memory that is in use already.
func (call *Call) overdraw(bytes int) {
	if bytes != 0 {
		call.charge += bytes
		call.conn.book(debt{call.payer, bytes})
		call.conn.settle()
	}
}

// book adds to what calls hold, or takes from it.
func (c *Conn) book(d debt) {
	a := &c.account
	if a.inCalls += d.bytes; d.payer != nil && !a.released {
		a.byCallers += d.bytes
		d.payer.Overdraw(d.bytes)
	}
}

func (c *Conn) repay(debts []debt) {
	for _, d := range debts {
		c.book(debt{d.payer, -d.bytes})
	}
}

// meteredSocket makes a stranger pay for what TLS and HPACK may keep of its bytes.
type meteredSocket struct {
	net.Conn
	conn *Conn
}

func (m meteredSocket) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	c := m.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.account.stranger != nil {
		c.account.read += int64(n)
		c.settle()
	}
	return n, err
}
