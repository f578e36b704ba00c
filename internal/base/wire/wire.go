// Package wire encodes the numbers and byte strings that replicas' messages
// and log records are made of. A Reader never panics and never allocates more
// than its input could fill, so a decoder is a plain list of fields followed by
// one look at the error.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that no Writer produced.
var ErrMalformed = errors.New("malformed message")

// Writer appends fields to itself.
type Writer []byte

// Byte writes one byte.
func (w *Writer) Byte(b byte) { *w = append(*w, b) }

// Uint writes a number that is usually small.
func (w *Writer) Uint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Int writes a count or an index, which is never negative.
func (w *Writer) Int(v int) { w.Uint(uint64(v)) }

// Fixed writes a number that is usually large.
func (w *Writer) Fixed(v uint64) { *w = binary.LittleEndian.AppendUint64(*w, v) }

// Bool writes one byte.
func (w *Writer) Bool(b bool) {
	if b {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Bytes writes a length and then the bytes.
func (w *Writer) Bytes(b []byte) {
	w.Int(len(b))
	*w = append(*w, b...)
}

// Reader takes fields off a buffer. After a failure every field reads as zero.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b, and hands out slices of it.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Rest returns what has not been read.
func (r *Reader) Rest() []byte { return r.rest }

// Require fails the reader unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.rest, r.failed = nil, true
	}
}

// Err reports whether any field was malformed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// End is Err for input that must have been used up.
func (r *Reader) End() error {
	r.Require(len(r.rest) == 0)
	return r.Err()
}

// Take returns the next n bytes.
func (r *Reader) Take(n int) []byte {
	if r.Require(n <= len(r.rest)); r.failed {
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what Writer.Bool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads what Writer.Uint wrote.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if r.Require(n > 0); r.failed {
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Below reads what Writer.Int wrote, and requires it to be less than limit.
func (r *Reader) Below(limit int) int {
	v := r.Uint()
	if r.Require(v < uint64(limit)); r.failed {
		return 0
	}
	return int(v)
}

// Count reads the length of a list whose items take at least itemBytes each.
func (r *Reader) Count(itemBytes int) int { return r.Below(len(r.rest)/itemBytes + 1) }

// Fixed reads what Writer.Fixed wrote.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Bytes reads what Writer.Bytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }
