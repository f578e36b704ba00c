package resp

import (
	"cmp"
	"context"
	"io"
	"iter"
	"log/slog"
	"net"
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

// Server answers Redis clients. Its methods are safe for concurrent use.
type Server struct {
	config  Config
	limits  Limits
	started time.Time

	// No connection is added once the entrance is closed.
	entrance *limit.Entrance
	// submitsNoMore means that a shutdown has time only for the commands that are with the backend.
	submitsNoMore atomic.Bool
	// closed ends with the server, and cancels its SCANs and its sweep.
	closed context.Context
	cancel context.CancelFunc

	mu    sync.Mutex
	conns map[*conn]struct{}
	// speaking counts the connections that are neither closed nor handed over.
	speaking sync.WaitGroup

	// answering has the turns of answerAside. Those who browse wait for the backend
	// in theirs, so they take Config.Browsing. CLIENT LIST and KILL take surveying.
	// Those who load or look for a script wait for other processes, and take loading.
	// TH.PLAN and EXACT wait for the cluster, and take planning. TH.TOP takes ranking.
	answering, surveying, loading, planning, ranking *share.Turns
	// rankingOf has a turn for each user, by name, which comes before one of ranking.
	rankingOf sync.Map
	// misses belongs to whoever has the turn of loading.
	misses misses

	// reserve pays for replies that their users' buffers have no room for.
	reserve *share.Pool

	pipes admit.Pipes
	// cachingRefused logs the first such refusal.
	cachingRefused sync.Once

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
	s.planning, s.ranking = share.NewTurns(16), share.NewTurns(rankingsAtOnce)
	s.scripts, s.parsing = cmp.Or(config.Scripts, new(library.Library)), newParsingBudget()
	s.entrance = limit.NewEntrance(config.Loop, config.Log)
	s.closed, s.cancel = context.WithCancel(context.Background())
	go s.sweepUntilClosed()
	return s
}

// Serve accepts connections until the server stops, and then returns nil.
// It closes the listener, which should be a plain one: see Config.TLS.
func (s *Server) Serve(listener net.Listener) error {
	return s.entrance.Serve(limit.Door(poll.Watch(listener)), s.admit)
}

func (s *Server) admit(socket *poll.Conn) (server func()) {
	place := s.config.Connections.Claim(socket.RemoteAddr(), func() { socket.Close() })
	if !s.takePlace(place) {
		place.Close()
		s.count.rejected.Add(1)
		return func() { io.WriteString(socket, "-ERR "+share.ErrFull.Error()+"\r\n") }
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entrance.IsClosed() {
		place.Close()
		return func() {}
	}
	c := newConn(s, socket, place, s.count.accepted.Add(1))
	s.conns[c] = struct{}{}
	s.speaking.Add(1)
	return c.serve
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

// Shutdown stops accepting and reading, answers every command that has been
// read, and closes the connections. So a command without an answer has not
// run. Those that could have no outcome by ctx's deadline are refused.
// If ctx ends first, it closes them at once and returns ctx's error.
//
// Connections that were handed to Config.Native are left for it to drain, or
// for Close.
func (s *Server) Shutdown(ctx context.Context) error {
	s.entrance.Close()
	defer s.cancel()
	defer context.AfterFunc(ctx, s.Close)()
	if deadline, ok := ctx.Deadline(); ok {
		defer time.AfterFunc(time.Until(deadline)-timeouts.LastOutcome, func() { s.submitsNoMore.Store(true) }).Stop()
	}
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
	s.entrance.Close()
	s.cancel()
	for c := range s.connections() {
		c.mu.Lock()
		c.abort()
		c.mu.Unlock()
	}
	s.speaking.Wait()
}
