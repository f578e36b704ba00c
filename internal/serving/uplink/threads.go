package uplink

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
)

// Loop runs an uplink's turns and its links. An edge process has all that on the thread of its front ends.
type Loop interface {
	// Drive calls turn after each Wake, and otherwise after the wait that it last returned, until it returns false.
	Drive(turn func() (wait time.Duration, more bool))
	Wake()
	// NeedsNoInputFor is for a turn after which no new command could leave for so long.
	NeedsNoInputFor(time.Duration)
	// Serve takes a socket over, and returns when serve has.
	Serve(socket net.Conn, serve func(Conn))
}

// Conn is a socket that a Loop serves.
type Conn interface {
	upstream.Conn
	// Aside runs f where it may wait for other things than the socket.
	Aside(f func())
	// Secure shakes hands as a client of TLS.
	Secure(*tls.Config) error
}

// goroutines is the Loop inside somebody else's program, where an uplink must hold no thread.
type goroutines chan struct{}

func newGoroutines() goroutines { return make(goroutines, 1) }

func (woken goroutines) Drive(turn func() (time.Duration, bool)) {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for wait, more := turn(); more; wait, more = turn() {
		alarm.Reset(wait)
		select {
		case <-woken:
		case <-alarm.C:
		}
	}
}

func (woken goroutines) Wake() {
	select {
	case woken <- struct{}{}:
	default:
	}
}

func (goroutines) NeedsNoInputFor(time.Duration) {}

func (goroutines) Serve(socket net.Conn, serve func(Conn)) {
	conn := upstream.NewSocket(socket)
	defer conn.Close()
	serve(conn)
}
