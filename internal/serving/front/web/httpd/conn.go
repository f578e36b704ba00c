package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// conn is one client's connection. Between requests it has no stack and no buffers.
type conn struct {
	server *Server
	socket *poll.Conn
	remote string
	place  *share.Claim
	input  input
	// life ends when the client has gone. onLoop is the same, for quick handlers.
	life, onLoop context.Context
	cancel       context.CancelFunc
	// resume is the method serve, which would be allocated each time.
	resume func()
	// isIdle is true between requests. Whoever clears it decides whether there is another.
	isIdle atomic.Bool
	// user is nil unless the latest request has been trusted.
	user atomic.Pointer[auth.User]
	// wasTrusted is of the request before this one.
	wasTrusted bool
	// slowedUntil is SlowedUntil, since started.
	slowedUntil atomic.Int64
}

func newConn(s *Server, socket *poll.Conn, place, bytes *share.Claim) *conn {
	c := &conn{server: s, socket: socket, remote: socket.RemoteAddr().String(), place: place}
	c.input.socket, c.input.meter.claim, c.resume = socket, bytes, c.serve
	c.life, c.cancel = context.WithCancel(context.WithValue(context.Background(), connKey{}, c))
	c.onLoop = ask.WithWaiter(c.life, c)
	c.isIdle.Store(true)
	return c
}

func (c *conn) start() {
	c.socket.Uses(c)
	c.socket.SetReadDeadline(time.Now().Add(timeouts.HTTPRequest))
	if err := c.secure(); err != nil {
		c.server.config.Log.Debug("TLS handshake failed", "client", c.remote, "error", err)
		c.end()
		return
	}
	c.serve()
}

func (c *conn) secure() error {
	config := c.server.config.TLS
	if config == nil {
		return nil
	}
	err := c.socket.Secure(func(beneath net.Conn) poll.TLS {
		return limit.ServeTLS(c.input.meterBeneathTLS(beneath), c.place, config)
	})
	if first, ok := errors.AsType[tls.RecordHeaderError](err); ok && first.Conn != nil {
		io.WriteString(first.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
	}
	return err
}

// serve returns when the connection has parked or ended.
func (c *conn) serve() {
	for {
		err := c.input.awaitRequest(c.resume)
		if err == poll.ErrParked {
			return
		}
		if err != nil || !c.isIdle.Swap(false) || !c.answer() {
			c.end()
			return
		}
		c.input.meter.release()
		c.socket.SetReadDeadline(time.Now().Add(timeouts.HTTPIdle))
		if c.isIdle.Store(true); c.server.entrance.IsClosed() {
			c.closeIfIdle()
		}
		c.takeTurns()
	}
}

// answer takes one request, and reports whether another may follow.
func (c *conn) answer() (more bool) {
	began := time.Now()
	c.socket.SetReadDeadline(began.Add(timeouts.HTTPRequest))
	e := exchanges.Get().(*exchange)
	request, err := c.input.readHead(e)
	if status, ok := errors.AsType[badHead](err); ok {
		io.WriteString(c.socket, status.response())
		c.linger()
	}
	if err != nil {
		return false
	}
	request.RemoteAddr = c.remote
	age, _ := c.socket.Ages()
	defer c.noteWork(began, age)
	w, handle := &e.response, c.handleApart
	w.begin(c, request, began.Add(timeouts.HTTPResponse))
	if c.server.config.IsQuick(request) {
		defer e.release()
		if handle = c.handleOnLoop; c.wasTrusted {
			c.server.Strain.Begin(began, age)
		}
	}
	if !handle(w, request) || w.finish() != nil {
		return false
	}
	if w.isLast {
		c.linger()
	}
	return !w.isLast
}

// takeTurns follows each request. Those without a good credential get only the strangers' share of the processors.
func (c *conn) takeTurns() {
	user := c.user.Swap(nil)
	if c.wasTrusted = user != nil; user == nil {
		c.socket.Aside(c.place.GiveWay)
		return
	}
	if c.socket.ChargeTo(user.Name()); c.input.hasMore() && c.socket.Overdue() {
		c.socket.GiveWay()
	}
}

// linger lets the client close first. Closing a socket with unread input resets it, which can destroy the response.
func (c *conn) linger() {
	c.input.meter.release()
	c.socket.SetReadDeadline(time.Now().Add(timeouts.Linger))
	if c.socket.CloseWrite() == nil {
		io.Copy(io.Discard, c.socket)
	}
}

func (c *conn) closeIfIdle() {
	if c.isIdle.Swap(false) {
		c.socket.Close()
	}
}

func (c *conn) end() {
	c.cancel()
	c.input.meter.claim.Close()
	c.place.Close()
	c.server.forget(c)
}
