package native

import (
	"encoding/binary"
	"io"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// maxItemHeadBytes is the longest tag and length before an item of a pack.
	maxItemHeadBytes = 2 * binary.MaxVarintLen64
	// mostInputBytes holds the longest command, and any frame that Client sends.
	mostInputBytes = command.MaxCommandBytes + 8<<10
)

// input is how a server reads. Unlike a frame.Reader it need not hold a whole
// frame, so a connection can go on in a few kilobytes when memory is short.
type input struct {
	from io.Reader
	buf  []byte
	// buf[start:] has been read and not used.
	start int
	// left is how much of the current frame's payload has not been used.
	left int
}

// nextFrame skips the rest of one frame, and reads the header of the next.
func (in *input) nextFrame() (frame.Kind, error) {
	if err := in.skip(in.left); err != nil {
		return 0, err
	}
	if err := in.fill(frame.HeaderBytes); err != nil {
		return 0, err
	}
	k, size, err := frame.ReadHeader(in.buf[in.start:])
	in.start, in.left = in.start+frame.HeaderBytes, size
	return k, err
}

// peek waits for as much of the payload as the buffer holds. It is valid until
// the next peek, skip or resize.
func (in *input) peek() ([]byte, error) {
	n := min(in.left, cap(in.buf))
	if err := in.fill(n); err != nil {
		return nil, err
	}
	return in.buf[in.start : in.start+n], nil
}

// numbers reads some from the payload.
func (in *input) numbers(numbers ...*uint64) error {
	payload, err := in.peek()
	if err != nil {
		return err
	}
	tail, err := frame.ReadNumbers(payload, numbers...)
	if err != nil {
		return err
	}
	return in.skip(len(payload) - len(tail))
}

// skip passes over n bytes of the payload, whether or not they have arrived.
func (in *input) skip(n int) error {
	for n > 0 {
		if err := in.fill(1); err != nil {
			return err
		}
		step := min(n, len(in.buf)-in.start)
		in.start, in.left, n = in.start+step, in.left-step, n-step
	}
	return nil
}

// fill waits for n unused bytes, which the buffer must have room for.
func (in *input) fill(n int) error {
	if len(in.buf)-in.start >= n {
		return nil
	}
	have := copy(in.buf, in.buf[in.start:])
	got, err := io.ReadAtLeast(in.from, in.buf[have:cap(in.buf)], n-have)
	in.buf, in.start = in.buf[:have+got], 0
	return err
}

// resize suits the buffer to an allowance, unless that would lose bytes.
func (in *input) resize(allowanceBytes int) {
	size, unused := min(allowanceBytes, mostInputBytes), in.buf[in.start:]
	if size != cap(in.buf) && size >= len(unused) {
		in.buf, in.start = append(make([]byte, 0, size), unused...), 0
	}
}
