package peer

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks rather than read off a clock, so that a process
// that was itself paused does not wake up and blame its peers.
const (
	tickInterval = 100 * time.Millisecond
	silentTicks  = 4  // after which another link is preferred
	deadTicks    = 12 // after which the link is closed
)

const (
	readBufferBytes = 128 << 10
	// maxIdleBufferBytes keeps one burst from holding memory for good.
	maxIdleBufferBytes = 4 << 20
)

var (
	errSilent   = errors.New("nothing heard for over a second")
	errReplaced = errors.New("replaced by a newer connection")
)

// A link is one connection, past its handshake, with a reader and a writer.
type link struct {
	conn    net.Conn
	dialled bool // by us
	fail    context.CancelCauseFunc
	wake    chan struct{}

	heard        atomic.Bool // since the last tick
	busy         atomic.Bool // the reader is not waiting for bytes
	heartbeatDue atomic.Bool

	// These are guarded by the route's mutex.
	unheardTicks int
	writing      bool
}

// serve carries a route's frames over conn until it fails, and returns why. conn
// is socket, or TLS on top of it.
func (t *Transport) serve(r *route, socket, conn net.Conn, dialled bool) error {
	ctx, fail := context.WithCancelCause(t.ctx)
	defer socket.Close()
	// Closing the socket is what ends a read or write that is stuck.
	context.AfterFunc(ctx, func() { socket.Close() })
	l := &link{conn: conn, dialled: dialled, fail: fail, wake: make(chan struct{}, 1)}
	r.add(l)
	defer func() {
		// How much silence means death is for the owner to say, who may allow more.
		hungUp := context.Cause(ctx) != errSilent
		if last := r.remove(l); last && hungUp && r.class == live && t.config.Lost != nil {
			t.config.Lost(r.peer)
		}
	}()
	go func() { fail(l.keepReading(ctx, r.peer, t.config.Deliver)) }()
	fail(l.keepWriting(ctx, r))
	return context.Cause(ctx)
}

func (l *link) keepReading(ctx context.Context, from int, deliver func(int, []byte)) error {
	frames := frameReader{source: bufio.NewReaderSize(l, readBufferBytes)}
	for {
		frame, err := frames.next()
		if err != nil || ctx.Err() != nil {
			return err
		}
		deliver(from, frame)
	}
}

// Read counts any bytes as a sign of life, since one frame can take seconds.
func (l *link) Read(p []byte) (int, error) {
	l.busy.Store(false)
	n, err := l.conn.Read(p)
	l.busy.Store(true)
	l.heard.Store(true)
	return n, err
}

func (l *link) keepWriting(ctx context.Context, r *route) (err error) {
	var buffer []byte
	for err == nil {
		buffer = r.take(l, buffer[:0])
		if due := l.heartbeatDue.Swap(false); due && len(buffer) == 0 {
			buffer = append(buffer, heartbeat...)
		}
		if len(buffer) > 0 {
			_, err = l.conn.Write(buffer)
		} else {
			err = l.sleep(ctx)
		}
		if cap(buffer) > maxIdleBufferBytes {
			buffer = nil
		}
	}
	return err
}

func (l *link) sleep(ctx context.Context) error {
	select {
	case <-l.wake:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) tick() {
	l.heartbeatDue.Store(true)
	l.wakeWriter()
	// While Deliver or a large frame holds up the reader, the silence is our own doing.
	if l.heard.Swap(false) || l.busy.Load() {
		l.unheardTicks = 0
	} else if l.unheardTicks++; l.unheardTicks >= deadTicks {
		l.fail(errSilent)
	}
}

func (l *link) silent() bool { return l.unheardTicks >= silentTicks }

func (l *link) rank() (rank int) {
	if !l.silent() {
		rank += 2
	}
	if l.dialled {
		rank++
	}
	return rank
}

func (t *Transport) keepWatch() {
	for t.pause(tickInterval) {
		for r := range t.allRoutes {
			r.tick()
		}
	}
}

// pause waits for d, and reports whether the transport is still open.
func (t *Transport) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-t.ctx.Done():
		return false
	}
}
