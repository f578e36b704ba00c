package native

import (
	"errors"
	"net"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

const (
	// A peer is dropped if it lets this much pile up, or takes no write for this long.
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

	mu      sync.Mutex
	waiting []byte
	ended   bool
	err     error
}

func newOutbox(conn net.Conn) *outbox {
	o := &outbox{conn: conn, wake: make(chan struct{}, 1), done: make(chan struct{})}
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
		o.waiting = appendFrame(o.waiting, k, tail, numbers...)
	}
	o.signal()
}

func (o *outbox) sendPack(k kind, pack call.Pack, numbers ...uint64) {
	for len(pack) > 0 {
		var first call.Pack
		first, pack = cutPack(pack)
		o.send(k, first, numbers...)
	}
}

func (o *outbox) signal() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *outbox) run() {
	defer close(o.done)
	defer o.conn.Close()
	var writing []byte
	for ended := false; !ended; {
		<-o.wake
		if cap(writing) > 4*packFrameBytes {
			writing = nil
		}
		o.mu.Lock()
		writing, o.waiting, ended = o.waiting, writing[:0], o.ended
		o.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		o.mu.Unlock()
		if len(writing) == 0 {
			continue
		}
		if _, err := o.conn.Write(writing); err != nil {
			o.end(err)
			return
		}
	}
}

func (o *outbox) end(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.ended {
		o.ended, o.err = true, err
	}
	o.signal()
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
