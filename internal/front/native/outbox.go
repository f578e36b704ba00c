package native

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/poll"
)

// A peer is dropped if it lets this much pile up. Only a client can get so far
// ahead, for a server has a window.
const maxOutboxBytes = 16 << 20

var errSlowPeer = errors.New("the peer does not read fast enough")

// outbox lets any goroutine send frames without a system call. Those that gather
// during a backend's turn leave together after it.
type outbox struct {
	conn *poll.Conn
	// gathered is what has not been given to conn yet.
	gathered atomic.Int64
	// keptBytes is the largest buffer that is used again.
	keptBytes atomic.Int64
	tooSlow   atomic.Bool

	mu      sync.Mutex
	waiting []byte

	flushing sync.Mutex
	spare    []byte
}

func newOutbox(conn *poll.Conn) *outbox {
	o := &outbox{conn: conn}
	o.keptBytes.Store(4 * packFrameBytes)
	conn.OnWake(o.flush)
	return o
}

func (o *outbox) unsent() int { return int(o.gathered.Load()) + o.conn.Unsent() }

func (o *outbox) send(k kind, tail []byte, numbers ...uint64) {
	if o.unsent() > maxOutboxBytes {
		o.dropPeer()
	}
	if o.conn.Closed() {
		return
	}
	o.mu.Lock()
	before := len(o.waiting)
	o.waiting = appendFrame(o.waiting, k, tail, numbers...)
	o.gathered.Add(int64(len(o.waiting) - before))
	o.mu.Unlock()
	o.conn.Wake()
}

func (o *outbox) sendPack(k kind, pack call.Pack, numbers ...uint64) {
	for len(pack) > 0 {
		var first call.Pack
		first, pack = cutPack(pack)
		o.send(k, first, numbers...)
	}
}

func (o *outbox) flush() {
	o.flushing.Lock()
	defer o.flushing.Unlock()
	o.mu.Lock()
	o.spare, o.waiting = o.waiting, o.spare[:0]
	o.mu.Unlock()
	if len(o.spare) == 0 {
		return
	}
	o.conn.Write(o.spare) // a failure closes the connection
	o.gathered.Add(int64(-len(o.spare)))
	if int64(cap(o.spare)) > o.keptBytes.Load() {
		o.spare = nil
	}
}

func (o *outbox) dropPeer() {
	o.tooSlow.Store(true)
	o.conn.Close()
}

// close sends what is waiting, if that is quick, and closes the connection. It
// returns cause, unless the real one was a peer that did not read.
func (o *outbox) close(cause error) error {
	o.flush()
	o.conn.Finish()
	if o.tooSlow.Load() {
		return errSlowPeer
	}
	return cause
}
