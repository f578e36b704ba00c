package peer

import (
	"bufio"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

// Silence is counted in ticks rather than read off a clock, so that a process
// that was itself paused does not wake up and blame its peers.
const (
	tickInterval = 100 * time.Millisecond
	silentTicks  = int(timeouts.PeerSilent / tickInterval)
	deadTicks    = int(timeouts.PeerGone / tickInterval)
)

// One read should take many live frames. Bulk frames are large, and are mostly read past the buffer.
const (
	liveBufferBytes = 128 << 10
	bulkBufferBytes = 16 << 10
)

var (
	errSilent   = errors.New("nothing heard for over a second")
	errReplaced = errors.New("replaced by a newer connection")
)

// A link is one connection, past its handshake.
type link struct {
	conn    *poll.Conn
	dialled bool // by us
	// preferred means that the replica with the lower id dialled it.
	preferred bool
	fail      context.CancelCauseFunc

	heard atomic.Bool // since the last tick
	busy  atomic.Bool // the reader is not waiting for bytes

	// The rest is guarded by the route's mutex.
	cards
	unheardTicks int
	// tripTicks is at least a round trip. The link may be silent for that much longer, since a caller's
	// first bytes take one, and so do any that TCP must send again. It begins as the time that the
	// handshake took. A frozen peer draws that out, so a caller then goes by those first bytes.
	tripTicks int
	timed     bool
}

// cards are the last that each end of a link has shown.
type cards struct {
	ours, theirs card
}

// serve carries a route's frames over conn until it fails, and returns why.
func (t *Transport) serve(r *route, conn *poll.Conn, dialled bool, shown cards, handshake time.Duration) error {
	ctx, fail := context.WithCancelCause(r.peer.ctx)
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })
	l := &link{conn: conn, dialled: dialled, preferred: dialled == (r.peer.link.From < r.peer.link.To), fail: fail, cards: shown}
	l.tripTicks, l.timed = int(handshake/tickInterval), !dialled
	conn.Prefer()
	conn.OnWake(r.flush)
	r.add(l)
	t.introduce(r) // our name may have changed since the handshake
	defer func() {
		// How much silence means death is for the owner to say, who may allow more.
		hungUp := context.Cause(ctx) != errSilent || r.peer.isSeat() // but a seat may be another's next
		switch last := r.remove(l); {
		case last && r.class != live:
			r.peer.incoming.dropAll() // what waits for this stripe waits in vain
		case last && hungUp && t.config.Lost != nil:
			r.peer.tell(t.config.Lost)
		}
	}()
	if r.class == live {
		fail(t.keepReading(ctx, r, l, liveBufferBytes, func(frame []byte) { t.deliver(r.peer, frame) }))
	} else {
		stripe := int(r.class - firstStripe)
		fail(t.keepReading(ctx, r, l, bulkBufferBytes, func(slice []byte) { r.peer.incoming.hear(stripe, slice) }))
	}
	return context.Cause(ctx)
}

func (t *Transport) keepReading(ctx context.Context, r *route, l *link, bufferBytes int, deliver func([]byte)) error {
	frames := frameReader{source: bufio.NewReaderSize(l, bufferBytes), hearCard: func(c card) { t.hearCard(r, l, c) }}
	if r.peer.isSeat() {
		frames.mostBytes = seatFrameBytes
	}
	for {
		frame, err := frames.next()
		if err != nil || ctx.Err() != nil {
			return err
		}
		if t.listensTo(r, l) {
			deliver(frame)
		}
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

func (l *link) tick() {
	// While Deliver or a large frame holds up the reader, the silence is our own doing.
	if l.heard.Swap(false) || l.busy.Load() {
		if !l.timed {
			l.tripTicks, l.timed = min(l.tripTicks, l.unheardTicks), true
		}
		l.unheardTicks = 0
	} else if l.unheardTicks++; l.unheardTicks >= deadTicks+l.tripTicks {
		l.fail(errSilent)
	}
}

func (l *link) silent() bool { return l.unheardTicks >= silentTicks }

func (l *link) rank() (rank int) {
	if !l.silent() {
		rank += 4
	}
	if l.theirs.name.Complete() {
		rank += 2
	}
	if l.preferred {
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
