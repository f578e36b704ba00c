package rpc

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// A message follows a byte that says whether it is compressed, and its length.
const prefixBytes = 5

// ErrNotTaken is for Screen. It tells the client that it may safely make the call elsewhere.
var ErrNotTaken = status.Error(codes.Unavailable, "the call was not taken")

var (
	errUnread        = status.Error(codes.Canceled, "the call ended before its request had come")
	errLargeRequest  = status.Errorf(codes.ResourceExhausted, "a request may have %d bytes", MaxRequestBytes)
	errSlowRequest   = status.Errorf(codes.DeadlineExceeded, "a request must arrive within %v; nothing was charged", timeouts.GRPCRequest)
	errCompressed    = status.Error(codes.Unimplemented, "compression is not offered")
	errNotOneMessage = status.Error(codes.Internal, "a call must have exactly one request")
	errReset         = status.Error(codes.Unavailable, "the stream was reset before it became a call")
	errBroken        = status.Error(codes.Internal, "the client broke the protocol")
)

// stage says who is to act on a call. It only moves forward.
type stage uint8

const (
	receiving stage = iota // the client, by sending the rest of its request
	handling               // the handler, by ending it
	sending                // the client, by letting the rest of the response through
	ended
)

// Call is one request and its answer. Its methods may be called from any
// goroutine, and do not block.
type Call struct {
	Method string
	// Arrived is when the request's last bytes did. The time before that is the
	// client's own, and must not pass for a backlog of ours.
	Arrived time.Time
	// Unread is the longest that its headers can have waited in the socket, as they do in a pause of the process.
	Unread time.Duration
	// Timeout is how long after Arrived the client stops waiting. Zero means never.
	Timeout time.Duration
	// IsRepeatable means that the client counts its attempts, and so may make the call again if it misses the answer.
	// IsRepeat means that this attempt is not the first.
	IsRepeatable, IsRepeat bool
	// Value is for the handler, to carry something from Screen to Handle.
	Value any
	// LargeBytes, if Screen sets it, takes the place of MaxRequestBytes. The call then never
	// fails for its request's size: one that is beyond this, or large and without room, is
	// dropped as it comes, and Handle gets the call with Dropped set.
	LargeBytes int
	Dropped    bool
	// Nor does such a call fail because others have taken all the room, or all the time (haste.go). Handle
	// gets it with Shed set, and must end it before it returns.
	Shed bool
	// Skimmed takes the place of the request, in a call that is dropped or shed. It has seen all of
	// that, or else is nil, as when the request was held up.
	Skimmed Skimmer

	conn   *Conn
	stream uint32

	stage      stage
	inputEnded bool
	cancelled  bool // by the client, so nothing more is sent
	responding bool // our first headers are sent
	// partial is a request that came in several frames, and unsent the part of a
	// response that flow control holds back.
	partial, unsent []byte
	skimming        *skimming
	// waitsUntil is how far into its connection's input a shed call waits for its request.
	waitsUntil int64
	// credit is what the client has added to the call's first window, less what we have sent.
	credit int64
	// charge is the call's part of its connection's account.
	charge int
	// payer is the portion of the user who made the call, or nil for a stranger's. One
	// connection may carry the calls of several users.
	payer *share.Portion
}

// Reply ends the call with a response, which it copies.
func (call *Call) Reply(message []byte) {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.stage == handling {
		call.stage = sending
		call.send(message)
	}
}

// Fail ends the call with an error from grpc/status.
func (call *Call) Fail(err error) {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.stage == handling {
		call.fail(err)
	}
}

// Send adds a message to a stream of responses, and leaves the call open. It
// reports false, and sends nothing, while the client is behind with its reading.
func (call *Call) Send(message []byte) bool {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.stage != handling || len(call.unsent) > 0 || c.out.full() {
		return false
	}
	call.send(message)
	return true
}

// Abandoned reports whether nobody waits for the call any more. It must still be ended.
func (call *Call) Abandoned() bool {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	return call.cancelled || c.phase == closed
}

// receive takes a frame's data, and returns the request once it is whole.
func (call *Call) receive(data []byte, last bool, now time.Time) (request []byte, whole bool) {
	call.inputEnded = last
	if call.Shed {
		return nil, call.receiveShed(data, last)
	}
	data, err := call.gather(data, last)
	if err == nil && last && call.Timeout > 0 {
		if call.Timeout -= now.Sub(call.Arrived); call.Timeout <= 0 {
			err = errExpired
		}
	}
	if last {
		call.Arrived = now
	}
	switch {
	case (err == ErrNoMemory || err == errExpired) && call.shed():
		return nil, call.receiveShed(data, last)
	case err != nil:
		call.refuse(err)
		return nil, false
	case !last:
		return nil, false
	}
	call.forgetPartial()
	if call.stage = handling; call.Dropped {
		call.endSkimming()
		return nil, true
	}
	return data[prefixBytes:], true
}

// receiveShed waits for no more than the message.
func (call *Call) receiveShed(data []byte, last bool) (whole bool) {
	call.waitsUntil += int64(len(data))
	if call.skim(data); !last && call.skimming.missing() > 0 {
		return false
	}
	call.stage = handling
	call.endSkimming()
	return true
}

// shed reports whether a call without room is to go to its handler all the same.
func (call *Call) shed() bool {
	if call.Shed = call.LargeBytes > 0; call.Shed {
		call.forgetPartial()
	}
	return call.Shed
}

// gather returns the message so far, unless that is dropped.
func (call *Call) gather(data []byte, last bool) (message []byte, err error) {
	if call.Dropped {
		call.skim(data)
		return nil, nil
	}
	if call.partial != nil || !last {
		before := cap(call.partial)
		call.partial = append(call.partial, data...)
		data = call.partial
		more := growth * (cap(data) - before)
		if !call.grow(more) {
			call.overdraw(more) // for forgetPartial or the call's end to give back
			err = ErrNoMemory
		}
	}
	if err == nil {
		err = checkMessage(data, last, cmp.Or(call.LargeBytes, MaxRequestBytes))
	}
	tooLarge := err == errLargeRequest || err == ErrNoMemory && len(data) > smallRequestBytes
	if tooLarge && call.LargeBytes > 0 {
		call.Dropped = true
		call.forgetPartial()
		call.skim(data)
		return nil, nil
	}
	return data, err
}

func (call *Call) forgetPartial() {
	call.shrink(growth * cap(call.partial))
	call.partial = nil
}

// checkMessage judges the start of a request, or all of it.
func checkMessage(data []byte, whole bool, mostBytes int) error {
	if len(data) < prefixBytes {
		if whole {
			return errNotOneMessage
		}
		return nil
	}
	promised, got := int64(binary.BigEndian.Uint32(data[1:])), int64(len(data)-prefixBytes)
	switch {
	case data[0] != 0:
		return errCompressed
	case promised > int64(mostBytes):
		return errLargeRequest
	case got > promised, whole && got < promised:
		return errNotOneMessage
	}
	return nil
}

func (call *Call) send(message []byte) {
	out := &call.conn.out
	if call.silenced() {
		if call.stage == sending {
			call.end()
		}
		return
	}
	if !call.responding {
		call.responding = true
		out.writeHeaders(call.stream, responseHeaders, false)
	}
	out.scratch = append(append(out.scratch[:0], call.unsent...), 0)
	out.scratch = append(binary.BigEndian.AppendUint32(out.scratch, uint32(len(message))), message...)
	call.unsent = out.scratch
	if call.push(); len(call.unsent) > 0 && call.Shed {
		// There is no room for it to wait in. REFUSED_STREAM would invite a repeat, though the handler may have kept the call's usage.
		out.frames.WriteRSTStream(call.stream, http2.ErrCodeCancel)
		call.end()
	} else if len(call.unsent) > 0 {
		call.unsent = slices.Clone(call.unsent)
		call.overdraw(len(call.unsent))
		out.stalled.Put(call, struct{}{})
	}
	if cap(out.scratch) > keptScratchBytes {
		out.scratch = nil
	}
	call.conn.Wake()
}

// push sends as much as flow control allows.
func (call *Call) push() {
	out := &call.conn.out
	for len(call.unsent) > 0 {
		n := min(int64(len(call.unsent)), maxFrameBytes, out.window, out.firstWindow+call.credit)
		if n <= 0 {
			return
		}
		out.frames.WriteData(call.stream, false, call.unsent[:n])
		call.unsent, out.window, call.credit = call.unsent[n:], out.window-n, call.credit-n
	}
	call.unsent = nil
	out.stalled.Delete(call)
	if call.stage == sending {
		out.writeHeaders(call.stream, okTrailers, true)
		if !call.inputEnded {
			out.frames.WriteRSTStream(call.stream, http2.ErrCodeNo) // spares the client the rest
		}
		call.end()
	}
}

// refuse ends a call that has not reached Handle.
func (call *Call) refuse(err error) {
	call.conn.refused(err)
	call.fail(err)
}

func (call *Call) fail(err error) {
	if out := &call.conn.out; !call.silenced() {
		out.writeHeaders(call.stream, errorTrailers(err, call.responding), true)
		if !call.inputEnded {
			out.frames.WriteRSTStream(call.stream, http2.ErrCodeNo) // spares the client the rest
		}
	}
	call.end()
}

// cancel handles the client's reset.
func (call *Call) cancel() {
	call.cancelled, call.unsent = true, nil
	call.conn.out.stalled.Delete(call)
	if call.stage != handling {
		call.end()
	}
}

func (call *Call) silenced() bool { return call.cancelled || call.conn.phase == closed }

func (call *Call) noteIfUnread() {
	if call.stage == receiving && call.LargeBytes > 0 {
		call.conn.unread(errUnread)
	}
}

// end forgets the call. Its charge stays until the next write is done.
func (call *Call) end() {
	c := call.conn
	call.noteIfUnread()
	call.stage, call.partial, call.unsent, call.skimming = ended, nil, nil, nil
	c.calls.Delete(call.stream)
	c.out.stalled.Delete(call)
	c.out.charges = append(c.out.charges, debt{call.payer, call.charge})
	c.Wake()
}
