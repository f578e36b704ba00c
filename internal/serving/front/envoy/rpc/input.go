package rpc

import (
	"bufio"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

const (
	// These three are HTTP/2's defaults.
	maxFrameBytes    = 16 << 10
	headerTableBytes = 4096
	defaultWindow    = 65535

	// callWindow never holds a call back, because we take data as it comes and limit it by other means.
	callWindow = 1 << 30
	// receiveWindow is the connection's, and is given back as we read. It keeps Envoy from queueing
	// frames faster than that: at 10,000 of them it closes the connection, and all calls fail.
	receiveWindow = 1 << 20

	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// input is the state of the goroutine that reads.
type input struct {
	conn     *Conn
	stream   io.Reader
	handler  Handler
	decoder  *hpack.Decoder
	abridger abridger
	headers  headers
	// arrived is when the latest bytes were read.
	arrived time.Time
	// resumed is when their turn came.
	resumed time.Time
	haste   haste
	shed    shedCalls
	// unbroken is how many have been since this goroutine last let others run.
	unbroken int
	// unreturned is the part of the connection's window that we have yet to give back.
	unreturned uint32
}

func newInput(c *Conn, stream io.Reader, handler Handler) *input {
	in := &input{conn: c, stream: stream, handler: handler, shed: shedCalls{conn: c, handler: handler}}
	in.decoder = hpack.NewDecoder(headerTableBytes, in.headers.add)
	in.abridger.decoder = in.decoder
	return in
}

// Read is called when all that was read before has been handled.
func (in *input) Read(p []byte) (int, error) {
	c := in.conn
	in.shed.endOvertaken()
	in.handler.Flush()
	c.place.EndTurn()
	n, err := in.readStream(p)
	in.shed.read += int64(n)
	in.arrived = time.Now()
	in.haste.read(in.arrived, n == len(p))
	c.mu.Lock()
	c.heard, c.pingedAt = in.arrived, time.Time{}
	c.mu.Unlock()
	if n > 0 && !c.place.BeginTurn() {
		return 0, net.ErrClosed
	}
	// A flood never waits, and would keep its thread for 10 ms while the loop queues for one.
	// A hurried client's wait for the thread also shows how long its input had waited to be read.
	if in.unbroken += n; in.unbroken >= maxFrameBytes || in.haste.IsOn(in.arrived) {
		in.unbroken = 0
		runtime.Gosched()
	}
	in.resumed = time.Now()
	return n, err
}

// readStream does not let a call that is shed wait for its request until its client gives up, and admits it.
func (in *input) readStream(p []byte) (int, error) {
	for len(in.shed.calls) > 0 {
		first := in.shed.mostUrgent()
		if in.conn.limitWait(first) {
			n, err := in.stream.Read(p)
			isOpen := in.conn.liftLimit()
			if failure, failed := errors.AsType[net.Error](err); !isOpen || !failed || !failure.Timeout() {
				return n, err
			} else if n > 0 {
				return n, nil
			}
		}
		in.shed.giveUp(first)
		in.handler.Flush()
	}
	return in.stream.Read(p)
}

// limitWait has a read end when a call that is shed must be answered. It reports false if that has been.
func (c *Conn) limitWait(shed *Call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if shed.stage != receiving || c.phase == closed {
		return false
	}
	c.socket.SetReadDeadline(shed.answerDue())
	return true
}

// liftLimit undoes limitWait, and reports false if the deadline has become that of hangUp.
func (c *Conn) liftLimit() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase == closed {
		return false
	}
	c.socket.SetReadDeadline(time.Time{})
	return true
}

// readLoop returns an http2.ConnectionError if the client broke the protocol.
func (in *input) readLoop() error {
	frames := http2.NewFramer(nil, bufio.NewReaderSize(in, maxFrameBytes))
	frames.SetMaxReadFrameSize(maxFrameBytes)
	frames.SetReuseFrames()
	for {
		if !in.conn.mayRead() {
			in.handler.Flush()
			if in.conn.place.EndTurn(); !in.conn.awaitRoom() || !in.conn.place.BeginTurn() {
				return io.ErrClosedPipe
			}
			in.arrived = time.Now() // the wait was for the client, and is no backlog of ours
		}
		frame, err := frames.ReadFrame()
		if err == nil {
			err = in.handle(frame)
		}
		if err == nil {
			continue
		}
		if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		// No sound client causes a stream's error, so it may as well be the connection's.
		if broken, ok := errors.AsType[http2.StreamError](err); ok {
			return http2.ConnectionError(broken.Code)
		}
		return err
	}
}

func (in *input) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		in.headers = headers{stream: f.StreamID, endsInput: f.StreamEnded(), illegal: f.Priority.StreamDep == f.StreamID}
		return in.readHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame: // the Framer has checked that it follows its headers
		return in.readHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		return in.readData(f)
	case *http2.RSTStreamFrame:
		in.haste.GiveUp(in.resumed)
	}
	return in.conn.control(frame)
}

func (in *input) readHeaders(fragment []byte, last bool) error {
	if in.headers.frames++; in.headers.frames > maxHeaderFrames {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	err := in.abridger.write(fragment)
	if err == nil && last {
		err = in.decoder.Close()
	}
	if err != nil || last && in.abridger.inField() {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !last {
		return nil
	}
	return in.begin(&in.headers)
}

// begin starts a call, or refuses it.
func (in *input) begin(h *headers) error {
	call := &Call{Method: h.path, Arrived: in.arrived, Unread: limit.UnreadFor(in.conn.socket, in.arrived), conn: in.conn, stream: h.stream, inputEnded: h.endsInput}
	refusal := h.check(call)
	if refusal == nil && !h.malformed() {
		refusal = in.handler.Screen(call, h.authorization)
	}
	if refusal == nil && h.endsInput {
		refusal = errNotOneMessage
	}
	if refusal != nil {
		call.LargeBytes = 0
	}
	err := in.open(call, h, refusal)
	if call.Shed {
		in.shed.add(call)
	}
	return err
}

func (in *input) open(call *Call, h *headers, refusal error) error {
	c := in.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.stream%2 == 0 || h.stream <= c.lastStream {
		return errProtocol
	}
	c.lastStream, c.busy = h.stream, in.arrived
	stale := in.haste.begin(in.resumed)
	switch {
	case h.malformed():
		c.reset(h.stream, http2.ErrCodeProtocol)
		return nil
	case c.phase >= draining, refusal == ErrNotTaken, c.calls.Len() >= maxCalls && !call.shed():
		c.reset(h.stream, http2.ErrCodeRefusedStream)
		return nil
	}
	if stale {
		call.shed()
	}
	if c.calls.Put(h.stream, call); c.account.stranger == nil {
		call.payer = c.account.portion
	}
	if !call.Shed && !call.grow(CallBytes+len(h.path)) && !call.shed() {
		refusal = ErrNoMemory
	}
	if refusal != nil {
		call.refuse(refusal)
	}
	return nil
}

// reset refuses a stream that has not become a call.
func (c *Conn) reset(stream uint32, code http2.ErrCode) {
	c.refused(errReset)
	c.out.frames.WriteRSTStream(stream, code)
	c.Wake()
}

func (in *input) readData(f *http2.DataFrame) error {
	c := in.conn
	c.mu.Lock()
	if in.unreturned += f.Length; in.unreturned > receiveWindow/4 {
		c.out.frames.WriteWindowUpdate(0, in.unreturned)
		in.unreturned = 0
		c.Wake()
	}
	var request []byte
	var whole bool
	call, err := c.find(f.StreamID)
	if call != nil && call.inputEnded {
		err = http2.ConnectionError(http2.ErrCodeStreamClosed)
	} else if call != nil {
		request, whole = call.receive(f.Data(), f.StreamEnded(), in.arrived)
	}
	c.mu.Unlock()
	if whole {
		in.shed.remove(call)
		in.handler.Handle(call, request)
	}
	return err
}

// find returns nil for a call that has ended, whose frames may still be on their way.
func (c *Conn) find(stream uint32) (*Call, error) {
	if stream > c.lastStream {
		return nil, errProtocol
	}
	return c.calls.Get(stream), nil
}

// control handles the frames that carry no part of a request.
func (c *Conn) control(frame http2.Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.RSTStreamFrame:
		call, err := c.find(f.StreamID)
		if call != nil {
			call.cancel()
		}
		return err
	case *http2.WindowUpdateFrame:
		return c.widen(f.StreamID, int64(f.Increment))
	case *http2.SettingsFrame:
		if f.IsAck() {
			return nil
		}
		if err := f.ForeachSetting(c.out.apply); err != nil {
			return err
		}
		c.out.frames.WriteSettingsAck()
		c.Wake()
	case *http2.PingFrame:
		if !f.IsAck() {
			c.out.frames.WritePing(true, f.Data)
			c.Wake()
		} else if f.Data == farewellPing {
			c.drain()
		} else if f.Data == deliveryPing {
			c.noteDelivery()
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// widen lets us send more on a call, or on the connection if stream is zero.
func (c *Conn) widen(stream uint32, bytes int64) error {
	window, first := &c.out.window, int64(0)
	if stream != 0 {
		call, err := c.find(stream)
		if call == nil {
			return err
		}
		window, first = &call.credit, c.out.firstWindow
	}
	if *window += bytes; first+*window > math.MaxInt32 {
		return errFlowControl
	}
	if c.out.stalled.Len() > 0 {
		c.Wake()
	}
	return nil
}
