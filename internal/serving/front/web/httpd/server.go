// Package httpd serves HTTP/1 on a poll.Loop, as package resp does Redis's protocol.
//
// net/http's server gives each request two goroutines and wakes several threads for it, which costs more
// than the handlers do. So this package takes its place. net/http still parses all but plain requests (plain.go), and
// handlers are its ordinary ones. The quick ones run on the loop, and any other gets a goroutine (handler.go).
//
// A connection takes a place in one room, and every byte of its request is held in another until it has been
// answered (input.go). That covers the headers too, which are read before anyone has shown a credential.
package httpd

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// Config is all required, but for TLS and Loop.
type Config struct {
	Handler http.Handler
	// IsQuick reports that a request's handler blocks only in its body, its response, ask.Run and Aside.
	// It must keep nothing of the request or the response but strings.
	IsQuick       func(*http.Request) bool
	Loop          *poll.Loop
	Places, Bytes *share.Room
	TLS           *tls.Config
	Log           *slog.Logger
}

// Server is safe for concurrent use.
type Server struct {
	// Strain is for the listener, if that is a limit.Lobby.
	Strain limit.Strain

	config   Config
	entrance *limit.Entrance
	refused  atomic.Uint64

	// No connection is added once the entrance is closed.
	mu    sync.Mutex
	conns map[*conn]struct{}
	open  sync.WaitGroup
}

// NewServer returns a server that runs until Shutdown or Close.
func NewServer(config Config) *Server {
	return &Server{config: config, entrance: limit.NewEntrance(config.Loop, config.Log), conns: map[*conn]struct{}{}}
}

// Serve accepts connections until the server stops, and then returns nil. It closes the listener.
func (s *Server) Serve(listener net.Listener) error { return s.entrance.Serve(listener, s.admit) }

// admit lets a connection into a full room's spare places: to probe, or to log in and have another make way.
func (s *Server) admit(socket *poll.Conn) (server func()) {
	evict := func() { socket.Close() }
	place := s.config.Places.Claim(socket.RemoteAddr(), evict)
	hasPlace := place.Hold(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !hasPlace || s.entrance.IsClosed() {
		place.Close()
		s.refused.Add(1)
		return func() {}
	}
	c := newConn(s, socket, place, s.config.Bytes.Claim(socket.RemoteAddr(), evict))
	s.conns[c] = struct{}{}
	s.open.Add(1)
	return c.start
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	s.open.Done()
}

// Stats returns how many connections are open, and how many have been refused.
func (s *Server) Stats() (open int64, refused uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.conns)), s.refused.Load()
}

func (s *Server) stopAccepting() []*conn {
	s.entrance.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}

// Shutdown stops accepting, answers the requests that have begun, and closes the connections. It returns early if ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	for _, c := range s.stopAccepting() {
		c.closeIfIdle()
	}
	ended := make(chan struct{})
	go func() {
		s.open.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

// Close ends every connection now.
func (s *Server) Close() {
	for _, c := range s.stopAccepting() {
		c.socket.Close()
		c.cancel()
	}
}
