package rpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

const (
	// maxOutputBytes of frames may wait for the socket before we stop reading.
	maxOutputBytes = 64 << 10
	// leastOutputBytes takes its place while the connection's user has no room.
	leastOutputBytes = 4 << 10
	keptScratchBytes = 1 << 10
	// maxErrorBytes keeps an error within one frame, even if it is all escaped.
	maxErrorBytes = 1 << 10
)

// Our headers never use HPACK's dynamic table, so they are the same bytes on
// every connection.
var (
	responseHeaders = appendHeaders(nil, ":status", "200", "content-type", "application/grpc")
	okTrailers      = appendHeaders(nil, "grpc-status", "0")
	// emptyTable is HPACK for "the dynamic table's size is now zero".
	emptyTable = []byte{0x20}

	serverPreface = func() []byte {
		var preface bytes.Buffer
		frames := http2.NewFramer(&preface, nil)
		frames.WriteSettings(
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxCalls},
			http2.Setting{ID: http2.SettingInitialWindowSize, Val: callWindow})
		frames.WriteWindowUpdate(0, receiveWindow-defaultWindow)
		return preface.Bytes()
	}()

	spareBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// output is what waits to be written. Its connection's lock guards it.
type output struct {
	// frames writes to pending, and so cannot fail or block.
	frames  *http2.Framer
	pending *bytes.Buffer // nil if nothing waits
	scratch []byte
	// charges are those of the calls that have ended since the last write began.
	charges []debt
	// room is signalled when pending is taken.
	room sync.Cond

	// What the client lets us send on the connection, and at first on each call.
	window, firstWindow int64
	// stalled has the calls that wait for a window.
	stalled limit.Map[*Call, struct{}]
	// short means that no user has room for a large buffer.
	short bool
	// tableResized is a setting that our next headers must acknowledge.
	tableResized bool
}

func (o *output) init(mu *sync.Mutex) {
	o.frames, o.room.L = http2.NewFramer(o, nil), mu
	o.window, o.firstWindow = defaultWindow, defaultWindow
}

func (o *output) Write(frame []byte) (int, error) {
	if o.pending == nil && o.short {
		o.pending = new(bytes.Buffer)
	} else if o.pending == nil {
		o.pending = spareBuffers.Get().(*bytes.Buffer)
	}
	return o.pending.Write(frame)
}

func (o *output) pendingBytes() int {
	if o.pending == nil {
		return 0
	}
	return o.pending.Len()
}

// pendingMemory allows for the buffer's growth, and for one that is larger from an earlier use.
func (o *output) pendingMemory() int {
	if o.pending == nil {
		return 0
	}
	return max(growth*o.pending.Len(), o.pending.Cap())
}

func (o *output) full() bool {
	return o.pendingBytes() > maxOutputBytes || o.short && o.pendingBytes() > leastOutputBytes
}

// apply takes one of the client's settings.
func (o *output) apply(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		o.firstWindow = int64(setting.Val)
	case http2.SettingHeaderTableSize:
		o.tableResized = true
	}
	return setting.Valid()
}

func (o *output) writeHeaders(stream uint32, block []byte, last bool) {
	if o.tableResized {
		o.tableResized, block = false, append(bytes.Clone(emptyTable), block...)
	}
	o.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block, EndHeaders: true, EndStream: last})
}

// appendHeaders writes HPACK's plainest form: literals that stay out of the table.
func appendHeaders(block []byte, namesAndValues ...string) []byte {
	const literal, longestShort = 0, 127
	for i, text := range namesAndValues {
		if i%2 == 0 {
			block = append(block, literal)
		}
		if block = append(block, byte(min(len(text), longestShort))); len(text) >= longestShort {
			block = binary.AppendUvarint(block, uint64(len(text)-longestShort))
		}
		block = append(block, text...)
	}
	return block
}

// errorTrailers begins with the response's headers, unless those have been sent.
// A client that does not speak gRPC would take their 200 for success.
func errorTrailers(err error, responding bool) []byte {
	failure := status.Convert(err)
	text := failure.Message()
	text = strings.Trim(text[:min(len(text), maxErrorBytes)], " ")
	escaped := make([]byte, 0, 128)
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '%' {
			escaped = fmt.Appendf(escaped, "%%%02X", b)
		} else {
			escaped = append(escaped, b)
		}
	}
	block := make([]byte, 0, 256)
	switch {
	case err == errNotGRPC:
		block = appendHeaders(block, ":status", "415")
	case err == errNotPost:
		block = appendHeaders(block, ":status", "405", "allow", "POST")
	case !responding:
		block = append(block, responseHeaders...)
	}
	return appendHeaders(block, "grpc-status", strconv.Itoa(int(failure.Code())), "grpc-message", string(escaped))
}

func (c *Conn) mayRead() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settle()
	return !c.out.full() && c.phase != closed
}

// awaitRoom holds the reader while the client leaves our frames unread. It
// reports false if the connection has ended.
func (c *Conn) awaitRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.out.full() && c.phase != closed {
		c.out.room.Wait()
	}
	return c.phase != closed
}

// writeLoop writes all that has gathered at once, so the busier a connection is,
// the less each call costs.
func (c *Conn) writeLoop(stream io.Writer, handler Handler) {
	for lingering := false; ; {
		<-c.wake
		handler.Collect()
		c.tellOfDelivery()
		frames, charges, phase, idle := c.takeOutput()
		if frames != nil {
			if _, err := stream.Write(frames.Bytes()); err != nil {
				stream = io.Discard // the reader goes on to the end of what has come, which may report usage
			}
			if frames.Reset(); frames.Cap() <= 2*maxOutputBytes {
				spareBuffers.Put(frames)
			}
		}

		c.mu.Lock()
		c.account.inWrite = 0
		c.repay(charges)
		c.settle()
		done := phase == closed
		if done {
			c.hangUp()
		} else if phase == draining && idle && !lingering && c.phase != closed {
			// Closing now could reset the connection, and lose the last answers.
			lingering = true
			c.socket.SetDeadline(time.Now().Add(timeouts.Farewell))
		}
		c.mu.Unlock()
		if done {
			return
		}
	}
}

// takeOutput also says what the connection's phase is, and whether it has no calls.
func (c *Conn) takeOutput() (frames *bytes.Buffer, charges []debt, _ phase, idle bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for call := range c.out.stalled.Keys() {
		if c.out.window <= 0 || c.phase == closed {
			break
		}
		call.push()
	}
	if c.out.pending != nil {
		c.account.inWrite = c.out.pending.Cap()
	}
	frames, charges = c.out.pending, c.out.charges
	c.out.pending, c.out.charges = nil, nil
	c.settle()
	c.out.room.Signal()
	return frames, charges, c.phase, c.calls.Len() == 0
}
