package resp

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
)

// enteringForEachThread new connections, with their greetings, are about a millisecond's work.
const enteringForEachThread = 4

// Server answers Redis clients. Its methods are safe for concurrent use.
type Server struct {
	config  Config
	limits  Limits
	started time.Time

	// draining is set once, under mu. No connection is added after it.
	draining atomic.Bool
	// closed ends with the server, and cancels its SCANs and its sweep.
	closed context.Context
	cancel context.CancelFunc

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*conn]struct{}
	// speaking counts the connections that are neither closed nor handed over.
	speaking sync.WaitGroup

	// answering has the turns of answerAside. Those who browse wait for the backend
	// in theirs, so they take Config.Browsing. CLIENT LIST and KILL take surveying.
	// Those who load or look for a script wait for other processes, and take loading.
	// TH.PLAN waits for the cluster, and takes planning. TH.TOP takes ranking.
	answering, surveying, loading, planning, ranking *share.Turns

	// reserve pays for replies that their users' buffers have no room for.
	reserve *share.Pool

	// entering has a token for each connection that has been accepted, and has yet to have its first turn. So new
	// connections wait in the same line as the others, a few at a time, and cannot crowd them out.
	entering  chan struct{}
	newcomers admit.Newcomers

	lender  lender
	scripts *library.Library
	parsing *rate.Limiter
	count   counters
}

// NewServer returns a server that runs until Shutdown or Close.
func NewServer(config Config) *Server {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	s := &Server{config: config, limits: config.Limits.withDefaults(), started: time.Now(), conns: map[*conn]struct{}{}}
	if config.Connections == nil {
		s.config.Connections = share.NewRoom(s.limits.MaxConnections, 0)
	}
	if config.Buffers == nil {
		s.config.Buffers = share.NewPool(int(s.limits.MaxBufferBytes))
	}
	if config.StrangersBuffers == nil {
		s.config.StrangersBuffers = share.NewRoom(0, int(s.limits.MaxBufferBytes))
	}
	if config.Browsing == nil {
		s.config.Browsing = share.NewTurns(1)
	}
	s.reserve = share.NewPool(int(ReserveBytes(s.limits.MaxBufferBytes)))
	s.answering, s.surveying, s.loading = share.NewTurns(1), share.NewTurns(1), share.NewTurns(1)
	s.planning, s.ranking = share.NewTurns(16), share.NewTurns(1)
	s.scripts, s.parsing = cmp.Or(config.Scripts, new(library.Library)), newParsingBudget()
	s.entering = make(chan struct{}, enteringForEachThread*runtime.GOMAXPROCS(0))
	s.closed, s.cancel = context.WithCancel(context.Background())
	go s.sweepUntilClosed()
	return s
}

// Serve accepts connections until the server stops, and then returns nil.
// It closes the listener, which should be a plain one: see Config.TLS.
func (s *Server) Serve(listener net.Listener) error {
	listener = limit.Door(poll.Watch(listener))
	defer listener.Close()
	s.mu.Lock()
	s.listeners = append(s.listeners, listener)
	s.mu.Unlock()
	for !s.draining.Load() {
		switch socket, err := listener.Accept(); {
		case err == nil:
			s.admit(socket)
		case s.draining.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.config.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(timeouts.RESPAcceptRetry)
		}
	}
	return nil
}

func (s *Server) admit(accepted net.Conn) {
	s.entering <- struct{}{}
	socket := s.config.Loop.Adopt(accepted)
	place := s.config.Connections.Claim(socket.RemoteAddr(), func() { socket.Close() })
	if !s.takePlace(place) {
		place.Close()
		s.count.rejected.Add(1)
		s.start(socket, func() { io.WriteString(socket, "-ERR "+share.ErrFull.Error()+"\r\n") })
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining.Load() {
		place.Close()
		s.start(socket, func() {})
		return
	}
	c := newConn(s, socket, place, s.count.accepted.Add(1))
	s.conns[c] = struct{}{}
	s.speaking.Add(1)
	s.start(socket, c.serve)
}

func (s *Server) start(socket *poll.Conn, server func()) {
	socket.Go(func() {
		<-s.entering
		server()
	})
}

// takePlace lets a stranger into a full room, since its login may make another
// user give way. Without users nobody is a stranger, and the spare places are for probes.
func (s *Server) takePlace(place *share.Claim) bool {
	anonymous := s.config.Users.Anonymous()
	if anonymous == nil {
		return place.Hold(1)
	}
	return !s.config.Connections.Stats().Full && place.Hold(1) && place.Trust(anonymous, 0) == nil
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	c.place.Close()
	c.account.leaveStrangers()
}

// connections yields each without holding mu, so that a walk over thousands delays no
// connection's start or end. One that starts meanwhile may be left out.
func (s *Server) connections() iter.Seq[*conn] {
	return func(yield func(*conn) bool) {
		s.mu.Lock()
		for c := range s.conns {
			s.mu.Unlock()
			if !yield(c) {
				return
			}
			s.mu.Lock()
		}
		s.mu.Unlock()
	}
}

func (s *Server) stopAccepting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draining.Store(true)
	for _, listener := range s.listeners {
		listener.Close()
	}
}

// Shutdown stops accepting and reading, answers every command that has been
// read, and closes the connections. So a command without an answer has not
// run. If ctx ends first, it closes them at once and returns ctx's error.
//
// Connections that were handed to Config.Native are left for it to drain, or
// for Close.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopAccepting()
	defer s.cancel()
	defer context.AfterFunc(ctx, s.Close)()
	for c := range s.connections() {
		c.mu.Lock()
		c.nudge()
		c.mu.Unlock()
	}
	s.speaking.Wait()
	return ctx.Err()
}

// Close ends every connection now. Commands that are unanswered may still run.
func (s *Server) Close() {
	s.stopAccepting()
	s.cancel()
	for c := range s.connections() {
		c.mu.Lock()
		c.abort()
		c.mu.Unlock()
	}
	s.speaking.Wait()
}
