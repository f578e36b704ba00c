// Package rpc is a gRPC server for calls that have one small request.
//
// It exists because grpc-go spends far more on a call than the call's work
// costs: a goroutine, a timer, several contexts and a queue for every frame
// (journal 63). Here a connection has two goroutines, however many calls it
// carries. One reads frames and hands whole requests to a Handler (input.go).
// The other writes whatever has gathered (output.go). Frames are parsed and
// written by golang.org/x/net/http2.
//
// What a client can make us hold is limited in five ways:
//
//   - A call is charged to its user's portion of a pool from its headers until its
//     last frame is written, and is refused if there is no room (memory.go).
//   - A connection has at most maxCalls. One that the client resets counts until
//     its handler has finished with it, so resetting gains nothing.
//   - Frames and requests have a largest size, and a request a longest time. Headers
//     that we have no use for are dropped as they come (abridge.go).
//   - A client that does not read is not read from, so it cannot pile up our
//     answers to its pings, its settings or its refused calls.
//   - What was read is worked through in a turn at the processors, so a few
//     connections compute at once, and users and strangers' addresses rotate.
//
// There is no compression, and a client cannot send a stream of messages.
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

const (
	// MaxRequestBytes holds for a call that has no LargeBytes.
	MaxRequestBytes = 256 << 10
	// maxHeaderFrames have room for twice the 8 MiB of headers that Envoy can be set to take.
	maxHeaderFrames = 1024
	maxCalls        = 4096

	sweepInterval = time.Second
)

// Handler serves one connection. None of its methods may block.
type Handler interface {
	// Screen sees a call's headers. An error refuses the call.
	Screen(call *Call, authorization string) error
	// Handle gets the request of a call that passed, and must not keep its bytes.
	// The call must be ended with Reply or Fail, now or later.
	Handle(call *Call, request []byte)
	// Flush says that no more requests are at hand. It runs on the same
	// goroutine as Screen and Handle.
	Flush()
	// Collect runs on the connection's other goroutine, after Conn.Wake and
	// before a write.
	Collect()
	// Close comes last. The calls that have not ended are gone.
	Close()
}

// Server serves a listener. Its fields must not change once it is in use.
type Server struct {
	NewHandler func(*Conn) Handler
	// NewSkimmer may be nil, and then no request is skimmed.
	NewSkimmer func() Skimmer
	TLS        *tls.Config
	// Buffers pays for the calls in progress.
	Buffers *share.Pool
	// With Users, StrangersBuffers takes its place until Conn.Trust.
	Users            *auth.Users
	StrangersBuffers *share.Room
	// IdleTimeout ends a connection that has had no call for so long. Zero means never.
	IdleTimeout time.Duration
	// Refused, unless it is nil, is told of each call that ends before it reaches Handle, and
	// of each connection that breaks the protocol. The error is from grpc/status. It must not block.
	Refused func(error)
	// Unread, likewise, is told of each call with LargeBytes that ends before its request has come.
	Unread func(error)

	reserve *share.Pool

	mu    sync.Mutex
	conns map[*Conn]struct{}
}

// Serve runs until ctx ends or the listener fails. Then it gives the calls in
// progress a little time to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener) (err error) {
	s.conns, s.reserve = map[*Conn]struct{}{}, share.NewPool(ReserveBytes)
	var serving sync.WaitGroup
	failed := make(chan error, 1)
	go func() { failed <- s.accept(listener, &serving) }()

	for sweeps := time.Tick(sweepInterval); err == nil && ctx.Err() == nil; {
		select {
		case now := <-sweeps:
			s.each(func(c *Conn) {
				c.expireCalls(now)
				c.checkSilence(now, s.IdleTimeout)
			})
		case err = <-failed:
		case <-ctx.Done():
		}
	}
	if listener.Close(); err == nil {
		<-failed
	}
	s.each((*Conn).warn)
	force := time.AfterFunc(timeouts.GRPCDrain, func() { s.each((*Conn).hangUp) })
	defer force.Stop()
	serving.Wait()
	return err
}

func (s *Server) accept(listener net.Listener, serving *sync.WaitGroup) error {
	secure := s.TLS.Clone()
	if secure != nil {
		secure.NextProtos = []string{"h2"}
	}
	for {
		socket, err := listener.Accept()
		if _, fromKernel := errors.AsType[syscall.Errno](err); fromKernel {
			time.Sleep(timeouts.GRPCAcceptRetry)
			continue
		} else if err != nil {
			return err
		}
		c := newConn(s, socket)
		s.mu.Lock()
		s.conns[c] = struct{}{}
		s.mu.Unlock()
		serving.Go(func() {
			c.serve(secure, s.NewHandler)
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.conns, c)
		})
	}
}

// each visits every connection, under its lock.
func (s *Server) each(visit func(*Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		c.mu.Lock()
		visit(c)
		c.mu.Unlock()
	}
}
