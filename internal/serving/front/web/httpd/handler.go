package httpd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

type connKey struct{}

// connOf returns nil for a request of some other server.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

// Trust makes a request's connection, and its bytes, the user's. What finds no room stays a stranger's.
func Trust(r *http.Request, user *auth.User) error {
	c := connOf(r)
	err := c.place.Trust(user, user.MaxConnections())
	if err == nil {
		c.user.Store(user)
		_ = c.input.meter.claim.Trust(user, 0)
	}
	return err
}

// Aside lets a quick handler do something that blocks, or takes long.
func Aside(r *http.Request, f func()) {
	if c := connOf(r); c != nil && r.Context().Value(apartKey{}) == nil {
		c.socket.Aside(f)
	} else {
		f()
	}
}

// Arrival returns when a request reached the machine, and how much earlier that
// may have been. After a pause of the process, it is long before the request was seen.
func Arrival(r *http.Request) (at time.Time, doubt time.Duration) {
	c := connOf(r)
	if c == nil || c.input.date().Latest.IsZero() {
		return time.Now(), 0
	}
	arrived := c.socket.Need(c.input.date())
	return arrived.Latest, arrived.Doubt()
}

// Received returns when the part of a request that has been read reached the machine. It is
// less exact than Arrival, and takes no system call. A close by the client may have made it later.
func Received(r *http.Request) time.Time {
	if at, isApart := r.Context().Value(apartKey{}).(time.Time); isApart {
		return at
	}
	if c := connOf(r); c != nil {
		return c.received()
	}
	return time.Now()
}

var started = time.Now()

// SlowedUntil returns when a request's turn would have come, if it had waited only for its connection's earlier ones.
func SlowedUntil(r *http.Request) time.Time {
	if c := connOf(r); c != nil {
		return started.Add(time.Duration(c.slowedUntil.Load()))
	}
	return time.Time{}
}

// noteWork takes a request that has just been answered, and was of some age when that began.
func (c *conn) noteWork(began time.Time, age time.Duration) {
	turn := min(max(time.Duration(c.slowedUntil.Load()), began.Sub(started)-age), began.Sub(started))
	c.slowedUntil.Store(int64(turn + time.Since(began)))
}

func (c *conn) received() time.Time {
	age, _ := c.socket.Ages()
	return time.Now().Add(-age)
}

// handle reports false if the handler has panicked.
func (c *conn) handle(w *response, r *http.Request) (ok bool) {
	defer func() {
		if failure := recover(); failure != nil && failure != http.ErrAbortHandler {
			c.server.config.Log.Error("an HTTP handler has panicked", "client", c.remote, "panic", failure, "stack", string(debug.Stack()))
		}
	}()
	c.server.config.Handler.ServeHTTP(w, r)
	return true
}

func (c *conn) handleOnLoop(w *response, r *http.Request) (ok bool) {
	*r = *r.WithContext(c.onLoop)
	ok = c.handle(w, r)
	if c.user.Load() != nil && c.life.Err() != nil {
		c.server.Strain.GiveUp(time.Now())
	}
	return ok
}

// Wake is for ask.Waiter.
func (c *conn) Wake() { c.socket.Wake() }

// Wait is for ask.Waiter. It ends the connection's context if the client has gone.
func (c *conn) Wait(until time.Time) {
	// A read may give way, and so use up a Wake. The caller must therefore look again between it and the next wait.
	c.socket.Wait(until)
	c.noteGone()
}

// HasGone is for ask.Waiter.
func (c *conn) HasGone() bool {
	c.noteGone()
	return c.life.Err() != nil
}

func (c *conn) noteGone() {
	if c.socket.Closed() || c.input.hasEnded() {
		c.cancel()
	}
}

// apartKey has when a request was received that is handled apart.
type apartKey struct{}

// handleApart runs the handler on a goroutine, and meanwhile watches the socket for it.
func (c *conn) handleApart(w *response, r *http.Request) (ok bool) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxUnwantedBytes))
	if errors.Is(err, ErrNoRoom) {
		http.Error(w, ErrNoRoom.Error(), http.StatusServiceUnavailable)
	} else if err != nil {
		http.Error(w, fmt.Sprintf("the body must arrive within %v and be at most %d bytes", timeouts.HTTPRequest, maxUnwantedBytes), http.StatusBadRequest)
	}
	if err != nil {
		return true
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	c.input.date()
	received := c.received()
	c.socket.SetReadDeadline(time.Time{})
	c.noteGone()

	ctx, cancel := context.WithCancel(context.WithValue(c.life, apartKey{}, received))
	defer cancel()
	handled, stirred := make(chan bool, 1), make(chan struct{}, 1)
	w.stirred = stirred
	go func() {
		c.place.GiveWay()
		handled <- c.handle(w, r.WithContext(ctx))
		c.socket.Wake()
	}()
	for len(handled) == 0 {
		if c.Wait(time.Time{}); c.socket.Closed() {
			close(stirred)
			return false
		}
		if len(stirred) == 0 {
			stirred <- struct{}{}
		}
	}
	ok, w.stirred = <-handled, nil
	return ok
}
