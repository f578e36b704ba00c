package limit

import (
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

// EnteringAtOnce is so many new connections as, with their greetings, are about a millisecond's work for each thread.
func EnteringAtOnce() int { return 4 * runtime.GOMAXPROCS(0) }

// Entrance puts a server's new connections on its loop. They wait in the same
// line as the others, a few at a time, and so cannot crowd them out. It is safe for concurrent use.
type Entrance struct {
	loop *poll.Loop
	log  *slog.Logger
	// entering has a token for each connection that has been accepted, and has yet to have its first turn.
	entering chan struct{}
	isClosed atomic.Bool

	mu    sync.Mutex
	ports []net.Listener
}

// NewEntrance takes a loop, or nil.
func NewEntrance(loop *poll.Loop, log *slog.Logger) *Entrance {
	return &Entrance{loop: loop, log: log, entering: make(chan struct{}, EnteringAtOnce())}
}

// Serve accepts connections until Close, and then returns nil. It closes the port. admit returns each one's server.
func (e *Entrance) Serve(port net.Listener, admit func(*poll.Conn) (server func())) error {
	defer port.Close()
	e.mu.Lock()
	e.ports = append(e.ports, port)
	e.mu.Unlock()
	for !e.IsClosed() {
		switch accepted, err := port.Accept(); {
		case err == nil:
			e.Enter(accepted, admit)
		case e.IsClosed():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			e.log.Warn("cannot accept a connection", "error", err)
			time.Sleep(timeouts.AcceptRetry)
		}
	}
	return nil
}

// Enter is Serve for one connection.
func (e *Entrance) Enter(accepted net.Conn, admit func(*poll.Conn) func()) {
	e.entering <- struct{}{}
	socket := e.loop.Adopt(accepted)
	server := admit(socket)
	socket.Go(func() {
		<-e.entering
		server()
	})
}

// Close closes the ports. A connection that has just been accepted may still be given to admit.
func (e *Entrance) Close() {
	e.isClosed.Store(true)
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, port := range e.ports {
		port.Close()
	}
}

// IsClosed is true from the start of Close on.
func (e *Entrance) IsClosed() bool { return e.isClosed.Load() }
