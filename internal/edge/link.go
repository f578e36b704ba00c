package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/courier"
	"github.com/tallyhouse/tallyhouse/internal/front/native"
)

const (
	dialTimeout = 3 * time.Second
	// The courier leaves a silent replica within milliseconds. Hanging up is
	// only for a connection that TCP would take minutes to declare dead.
	longestSilence = 5 * courier.Heartbeat

	firstRedial, longestRedial = 10 * time.Millisecond, 500 * time.Millisecond
)

var (
	errConnecting = errors.New("still connecting")
	errNotReady   = errors.New("connected, but it is catching up or has no majority")
)

// link is the way to one replica.
type link struct {
	replica int
	address string
	// client is nil while the courier thinks that the link is down. It is set
	// by the loop, under Edge.mu.
	client *native.Client
	// problem is why the latest connection failed or ended.
	problem   atomic.Pointer[error]
	connected atomic.Bool // at any time so far
}

// trouble explains a link that is not ready.
func (l *link) trouble() error {
	if problem := l.problem.Load(); problem != nil {
		return *problem
	}
	if l.connected.Load() {
		return errNotReady
	}
	return errConnecting
}

func (e *Edge) refusedByAll() bool {
	for _, l := range e.links {
		if _, refused := errors.AsType[*native.RefusedError](l.trouble()); !refused {
			return false
		}
	}
	return true
}

// keepConnected dials a replica again and again, with jittered pauses.
func (e *Edge) keepConnected(ctx context.Context, l *link) {
	log := e.config.Log.With("replica", l.address)
	for pause := firstRedial; ; pause = min(2*pause, longestRedial) {
		began := time.Now()
		client, pulse, err := e.connect(ctx, l.address)
		if err == nil {
			log.Info("connected to replica")
			err = e.listen(ctx, l, client, pulse)
		}
		if ctx.Err() != nil {
			return
		}
		// An outage is logged once, and not at every attempt.
		if l.problem.Swap(&err) == nil {
			log.Warn("no connection to replica; will keep trying", "error", err)
		}
		if time.Since(began) > longestRedial {
			pause = firstRedial
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause/2 + rand.N(pause)):
		}
	}
}

func (e *Edge) connect(ctx context.Context, address string) (*native.Client, native.Pulse, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var user, password string
	if e.config.Credentials != nil {
		var err error
		if user, password, err = e.config.Credentials(); err != nil {
			return nil, native.Pulse{}, err
		}
	}
	conn, err := e.dial(ctx, address)
	if err != nil {
		return nil, native.Pulse{}, err
	}
	return native.Open(ctx, conn, user, password)
}

func (e *Edge) dial(ctx context.Context, address string) (net.Conn, error) {
	dial := e.config.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	conn, err := dial(ctx, "tcp", address)
	if err != nil || e.config.TLS == nil {
		return conn, err
	}
	config := e.config.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return tls.Client(conn, config), nil
}

// listen posts what one connection says, from its start to its end.
func (e *Edge) listen(ctx context.Context, l *link, client *native.Client, pulse native.Pulse) error {
	defer context.AfterFunc(ctx, client.Close)()
	l.connected.Store(true)
	l.problem.Store(nil)
	e.inbox.post(event{kind: linkUp, link: l, client: client, pulse: courier.Pulse(pulse)}, nil)
	defer e.inbox.post(event{kind: linkDown, link: l}, nil)
	return client.Listen(longestSilence,
		func(replies call.Pack) { e.inbox.post(event{kind: linkReplied, link: l}, replies) },
		func(pulse native.Pulse) {
			e.inbox.post(event{kind: linkPulsed, link: l, pulse: courier.Pulse(pulse)}, nil)
		})
}
