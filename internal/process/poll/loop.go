package poll

import (
	"net"
	"sync/atomic"
	"time"

	scheduling "github.com/tallyhouse/tallyhouse/internal/process/thread"
)

const (
	// idleSleep is how long a loop with no backend sleeps at a time.
	idleSleep = time.Hour
)

var epoch = time.Now()

func now() time.Duration { return time.Since(epoch) }

// Turn is a backend's part of a round. It must not block. It returns how soon it
// wants another even without a [Loop.Wake], or false if it has ended.
type Turn func() (wait time.Duration, more bool)

// Loop serves connections and one backend. Its methods are safe for concurrent use.
type Loop struct {
	system  system
	backend atomic.Pointer[backend]
	// wanted means that the backend has work. sleeping means that the loop will
	// not notice that, or anything else, unless its bell is rung.
	wanted, sleeping atomic.Bool
	stopping         atomic.Bool
	stopped          chan struct{}
}

type backend struct {
	turn  Turn
	ended chan struct{}
}

// system is the part of a loop that depends on the operating system.
type system interface {
	adopt(socket net.Conn, isLink bool) *Conn
	// await finds the connections that have something to do. It waits for one, or for a ring, for so long at most.
	await(limit time.Duration)
	// serve runs them.
	serve()
	// endRound lets work gather, if there is a crowd.
	endRound()
	quicken()
	lengthenRest(time.Duration)
	ring()
	// hangUp closes the connections and waits for them. release follows the last round.
	hangUp()
	release()
}

// Start returns a running loop, which has a thread of its own if the system allows.
func Start() *Loop {
	l := &Loop{stopped: make(chan struct{})}
	l.system = newSystem(l)
	go l.run()
	return l
}

// Adopt takes over a socket, which must not be used again, even to close it.
// The caller must go on to [Conn.Go] or [Conn.Run]. A nil loop returns a [Plain] one.
func (l *Loop) Adopt(socket net.Conn) *Conn { return l.adopt(socket, false) }

// AdoptLink is Adopt for a connection that the backend itself needs, and which so does not leave its thread with the clients.
func (l *Loop) AdoptLink(socket net.Conn) *Conn { return l.adopt(socket, true) }

func (l *Loop) adopt(socket net.Conn, isLink bool) *Conn {
	if adopted, ok := socket.(*Conn); ok { // by way of a Bare
		return adopted
	} else if l == nil {
		return Plain(socket)
	}
	return l.system.adopt(socket, isLink)
}

// Drive has the loop call turn, and returns when that has ended. A loop drives
// one backend at a time.
func (l *Loop) Drive(turn Turn) {
	b := &backend{turn, make(chan struct{})}
	l.backend.Store(b)
	l.Wake()
	<-b.ended
}

// Wake asks for a turn. It costs next to nothing unless the loop is asleep.
func (l *Loop) Wake() {
	l.wanted.Store(true)
	l.rouse()
}

// Quicken is for a backend that paces its own work, and whose clients should not wait for a rest. Only a turn may call it.
func (l *Loop) Quicken() { l.system.quicken() }

// NeedsNoInputFor says that what clients send could not be passed on any sooner. The loop may then read them
// just before that, and so only once for each pack. Only a turn may call it.
func (l *Loop) NeedsNoInputFor(d time.Duration) { l.system.lengthenRest(d) }

func (l *Loop) rouse() {
	if l.sleeping.Load() && l.sleeping.Swap(false) {
		l.system.ring()
	}
}

// Close ends the connections that are left. The backend must have ended.
func (l *Loop) Close() {
	l.system.hangUp()
	l.stopping.Store(true)
	l.Wake()
	<-l.stopped
}

func (l *Loop) run() {
	defer close(l.stopped)
	defer l.system.release()
	pin := scheduling.NewPin()
	defer pin.Remove()
	for due := now() + idleSleep; !l.stopping.Load(); {
		pin.Follow()
		l.await(due)
		l.system.serve()
		if l.wanted.Swap(false) || now() >= due {
			wait := l.turn()
			due = now() + min(wait, idleSleep)
			l.system.serve()
		}
		l.system.endRound()
	}
}

// await returns when there may be something to do.
func (l *Loop) await(due time.Duration) {
	// Whoever leaves work from now on finds sleeping set, and rings.
	if l.sleeping.Store(true); l.wanted.Load() {
		due = 0
	}
	l.system.await(due - now())
	l.sleeping.Store(false)
}

func (l *Loop) turn() (wait time.Duration) {
	b := l.backend.Load()
	if b == nil {
		return idleSleep
	}
	wait, more := b.turn()
	if !more {
		l.backend.Store(nil)
		close(b.ended)
	}
	return wait
}
