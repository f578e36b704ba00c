package httpd

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

const (
	bufferBytes = 4 << 10
	// maxHeadBytes may be read for a request's head, beyond what one buffer had of it at first.
	maxHeadBytes = 32 << 10
)

// ErrNoRoom ends a request whose bytes did not fit beside those of the others.
var ErrNoRoom = errors.New("too many large requests at once")

var buffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, bufferBytes) }}

// input is what a connection reads.
type input struct {
	socket *poll.Conn
	meter  meter
	hasTLS bool
	// buffer is nil while the connection is parked.
	buffer *bufio.Reader

	// These say how the next read is made. With neither, it waits.
	parkWith   func()
	mayNotWait bool
	// allowance is how much more it may take.
	allowance int
	// failure is that of the latest read.
	failure error
	framing framing

	// arrived dates the present request by the read that ended its head. To find that
	// out takes system calls, so while it is the latest read, the date is only owed.
	arrived  poll.Arrival
	owesDate bool
}

// Read is for the buffer, which asks for more only when it needs more.
func (in *input) Read(p []byte) (n int, err error) {
	in.date()
	switch p = p[:min(len(p), in.allowance)]; {
	case len(p) == 0:
		err = badHead(http.StatusRequestHeaderFieldsTooLarge)
	case in.meter.isOverdrawn:
		err = ErrNoRoom
	case in.parkWith != nil:
		n, err = in.socket.ReadOrPark(p, in.parkWith)
	case in.mayNotWait:
		n, err = in.socket.TryRead(p)
	default:
		n, err = in.socket.Read(p)
	}
	if !in.hasTLS {
		n, err = in.meter.take(n, err)
	}
	in.allowance, in.failure = in.allowance-n, err
	in.framing.scan(p[:n])
	return n, err
}

func (in *input) date() poll.Arrival {
	if in.owesDate {
		in.arrived, in.owesDate = in.socket.PeekArrival(), false
	}
	return in.arrived
}

func (in *input) hasMore() bool { return in.buffer.Buffered() > 0 }

// awaitRequest returns when one has begun to arrive, or else as poll.Conn.ReadOrPark does.
func (in *input) awaitRequest(resume func()) error {
	if in.buffer == nil {
		in.buffer = buffers.Get().(*bufio.Reader)
		in.buffer.Reset(in)
	}
	in.parkWith, in.allowance, in.owesDate = resume, bufferBytes, false
	first, err := in.buffer.Peek(1)
	for err == nil && (first[0] == '\r' || first[0] == '\n') { // some old clients end a body so
		in.buffer.Discard(1)
		first, err = in.buffer.Peek(1)
	}
	if in.parkWith = nil; err != nil {
		in.buffer.Reset(nil)
		buffers.Put(in.buffer)
		in.buffer = nil
	}
	return err
}

// hasEnded reports that the client has closed its side, with nothing sent behind the present request. It never waits.
func (in *input) hasEnded() bool {
	if !in.socket.HasNews() {
		return false
	}
	in.mayNotWait = true
	_, err := in.buffer.Peek(1) // reads only if the buffer is empty, so what lies there keeps its date
	in.mayNotWait = false
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}

// readHead fails with a badHead if the client should be told.
func (in *input) readHead(e *exchange) (*http.Request, error) {
	if r := e.readPlain(in.buffer); r != nil {
		in.allowance, in.owesDate = math.MaxInt, true
		return r, checkHead(r)
	}
	in.allowance, in.failure = maxHeadBytes, nil
	begun, _ := in.buffer.Peek(in.buffer.Buffered())
	in.framing = framing{inHead: true}
	in.framing.scan(begun)
	r, err := http.ReadRequest(in.buffer)
	in.allowance, in.owesDate = math.MaxInt, true
	switch {
	case err == nil && (in.framing.isAmbiguous(r) || hasBadName(r.Header)):
		return nil, badHead(http.StatusBadRequest)
	case err == nil:
		return r, checkHead(r)
	case in.failure != nil:
		return nil, in.failure
	}
	return nil, badHead(http.StatusBadRequest)
}

// hasBadName finds what a proxy might read otherwise, such as "Content-Length : 1".
func hasBadName(header http.Header) bool {
	for name := range header {
		if !httpguts.ValidHeaderFieldName(name) {
			return true
		}
	}
	return false
}

// checkHead refuses what a parser leaves to a server.
func checkHead(r *http.Request) error {
	switch expected := r.Header.Get("Expect"); {
	case r.ProtoMajor != 1:
		return badHead(http.StatusHTTPVersionNotSupported)
	case !httpguts.ValidHostHeader(r.Host), r.Host == "" && r.ProtoAtLeast(1, 1):
		return badHead(http.StatusBadRequest)
	case expected != "" && !strings.EqualFold(expected, "100-continue"):
		return badHead(http.StatusExpectationFailed)
	}
	return nil
}

// badHead is the status for a request that no handler gets to see.
type badHead int

func (status badHead) Error() string {
	return fmt.Sprint(int(status), " ", http.StatusText(int(status)))
}

func (status badHead) response() string {
	return fmt.Sprintf("HTTP/1.1 %v\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n%[1]v", status)
}

// meter holds a request's bytes in their room.
type meter struct {
	claim *share.Claim
	taken int
	// isOverdrawn is final, because bytes are missing from the stream after it.
	isOverdrawn bool
}

// take passes on the outcome of a read, if there is room.
func (m *meter) take(n int, err error) (int, error) {
	if m.isOverdrawn = m.isOverdrawn || n > 0 && !m.claim.Hold(m.taken+n); m.isOverdrawn {
		return 0, ErrNoRoom
	}
	m.taken += n
	return n, err
}

func (m *meter) release() {
	m.taken = 0
	m.claim.Hold(0)
}

// meterBeneathTLS counts the bytes there, since TLS buffers them before we see any.
func (in *input) meterBeneathTLS(beneath net.Conn) net.Conn {
	in.hasTLS = true
	return metered{beneath, &in.meter}
}

type metered struct {
	net.Conn
	meter *meter
}

func (m metered) Read(p []byte) (int, error) { return m.meter.take(m.Conn.Read(p)) }
