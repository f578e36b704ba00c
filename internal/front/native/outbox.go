package native

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

const (
	// A peer is dropped if it lets this much pile up, or takes no write for this
	// long. Only a client can get so far ahead, for a server has a window.
	maxOutboxBytes = 16 << 20
	writeTimeout   = 10 * time.Second
	// farewellTimeout is how long closing may wait for the last frames to leave.
	farewellTimeout = time.Second
)

var errSlowPeer = errors.New("the peer does not read fast enough")

// outbox lets any goroutine send frames without waiting for the network.
// Frames that gather during one write leave together in the next.
type outbox struct {
	conn net.Conn
	wake chan struct{}
	done chan struct{}
	// moved is signalled when unsent falls.
	moved  chan struct{}
	unsent atomic.Int64
	// keptBytes is the largest buffer that is used again.
	keptBytes atomic.Int64

	mu      sync.Mutex
	waiting []byte
	ended   bool
	err     error
}

func newOutbox(conn net.Conn) *outbox {
	o := &outbox{conn: conn, wake: make(chan struct{}, 1), moved: make(chan struct{}, 1), done: make(chan struct{})}
	o.keptBytes.Store(4 * packFrameBytes)
	go o.run()
	return o
}

func (o *outbox) send(k kind, tail []byte, numbers ...uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.ended:
	case len(o.waiting) > maxOutboxBytes:
		o.ended, o.err, o.waiting = true, errSlowPeer, nil
		// Ends the write that is stuck, and the read beside it. Close could
		// block, for TLS would try to say goodbye.
		o.conn.SetDeadline(time.Unix(0, 1))
	default:
		before := len(o.waiting)
		o.waiting = appendFrame(o.waiting, k, tail, numbers...)
		o.unsent.Add(int64(len(o.waiting) - before))
	}
	signal(o.wake)
}

func (o *outbox) sendPack(k kind, pack call.Pack, numbers ...uint64) {
	for len(pack) > 0 {
		var first call.Pack
		first, pack = cutPack(pack)
		o.send(k, first, numbers...)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (o *outbox) run() {
	defer close(o.done)
	defer o.conn.Close()
	var writing []byte
	for ended := false; !ended; {
		<-o.wake
		o.mu.Lock()
		writing, o.waiting, ended = o.waiting, writing[:0], o.ended
		o.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		o.mu.Unlock()
		if len(writing) == 0 {
			continue
		}
		if _, err := o.conn.Write(writing); err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				err = errSlowPeer
			}
			o.end(err)
			return
		}
		o.unsent.Add(-int64(len(writing)))
		signal(o.moved)
		if int64(cap(writing)) > o.keptBytes.Load() {
			writing = nil
		}
	}
}

func (o *outbox) end(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.ended {
		o.ended, o.err = true, err
	}
	signal(o.wake)
}

// close sends what is waiting, if that is quick, and closes the connection.
// It returns what had already gone wrong with sending, if anything.
func (o *outbox) close() error {
	o.end(nil)
	impatient := time.AfterFunc(farewellTimeout, func() { o.conn.Close() })
	defer impatient.Stop()
	<-o.done
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.err
}
