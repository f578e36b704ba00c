package frame

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// A peer is dropped if it lets this much pile up. Only a client can get so far
// ahead, for a server has an allowance.
const maxOutboxBytes = 16 << 20

// ErrSlowPeer is why a peer was dropped.
var ErrSlowPeer = errors.New("the peer does not read fast enough")

// Conn is what an Outbox writes to. A poll.Conn is one, and describes the methods.
type Conn interface {
	io.WriteCloser
	OnWake(func())
	Wake()
	Unsent() int
	Closed() bool
	Finish()
}

// Outbox lets any goroutine send frames without a system call. Those that gather
// during a backend's turn leave together after it.
type Outbox[C Conn] struct {
	Conn C
	// gathered is what has not been given to Conn yet.
	gathered  atomic.Int64
	keptBytes atomic.Int64
	tooSlow   atomic.Bool

	mu      sync.Mutex
	waiting []byte

	flushing sync.Mutex
	spare    []byte
}

// NewOutbox takes over the writing to a connection.
func NewOutbox[C Conn](conn C) *Outbox[C] {
	o := &Outbox[C]{Conn: conn}
	o.Keep(4 * PackBytes)
	conn.OnWake(o.flush)
	return o
}

// Keep sets the size of the largest buffer that is used again.
func (o *Outbox[C]) Keep(bytes int) { o.keptBytes.Store(int64(bytes)) }

// Unsent counts the bytes that the kernel has not taken yet.
func (o *Outbox[C]) Unsent() int { return int(o.gathered.Load()) + o.Conn.Unsent() }

// Send queues a frame whose payload is some numbers and then a tail.
func (o *Outbox[C]) Send(k Kind, tail []byte, numbers ...uint64) {
	if o.Unsent() > maxOutboxBytes {
		o.DropPeer()
	}
	if o.Conn.Closed() {
		return
	}
	o.mu.Lock()
	before := len(o.waiting)
	o.waiting = Append(o.waiting, k, tail, numbers...)
	o.gathered.Add(int64(len(o.waiting) - before))
	o.mu.Unlock()
	o.Conn.Wake()
}

// SendPack queues a pack as one frame or more, each of which starts with the numbers.
func (o *Outbox[C]) SendPack(k Kind, pack submit.Pack, numbers ...uint64) {
	for len(pack) > 0 {
		var first submit.Pack
		first, pack = cutPack(pack)
		o.Send(k, first, numbers...)
	}
}

func (o *Outbox[C]) flush() {
	o.flushing.Lock()
	defer o.flushing.Unlock()
	o.mu.Lock()
	o.spare, o.waiting = o.waiting, o.spare[:0]
	o.mu.Unlock()
	if len(o.spare) == 0 {
		return
	}
	o.Conn.Write(o.spare) // a failure closes the connection
	o.gathered.Add(int64(-len(o.spare)))
	if int64(cap(o.spare)) > o.keptBytes.Load() {
		o.spare = nil
	}
}

// DropPeer closes the connection of a peer that does not read.
func (o *Outbox[C]) DropPeer() {
	o.tooSlow.Store(true)
	o.Conn.Close()
}

// Close sends what is waiting, if that is quick, and closes the connection. It
// returns cause, unless the real one was a peer that did not read.
func (o *Outbox[C]) Close(cause error) error {
	o.flush()
	o.Conn.Finish()
	if o.tooSlow.Load() {
		return ErrSlowPeer
	}
	return cause
}
