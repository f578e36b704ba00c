package command

import "encoding/binary"

// Reader takes a command or a reply apart, without copying. The state machine also
// reads its saved entries with it, which are made of the same numbers and strings.
// Past the end or on a bad number it yields zeros and is Broken, so callers check
// once, afterwards.
type Reader struct {
	data   []byte
	at     int
	broken bool
}

// NewReader returns a reader that stands at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Done reports whether nothing is left.
func (r *Reader) Done() bool { return r.at >= len(r.data) }

// Rest is what has not been read.
func (r *Reader) Rest() []byte { return r.data[r.at:] }

// Broken reports whether anything was malformed or cut short.
func (r *Reader) Broken() bool { return r.broken }

func (r *Reader) fail() { r.at, r.broken = len(r.data), true }

// Kind is that of the command that comes next.
func (r *Reader) Kind() Kind {
	if r.Done() {
		return 0
	}
	return Kind(r.data[r.at] & kindMask)
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.Done() {
		r.broken = true
		return 0
	}
	r.at++
	return r.data[r.at-1]
}

// Uvarint reads a number in its shortest spelling.
func (r *Reader) Uvarint() uint64 {
	x, next := uvarintAt(r.data, r.at)
	r.moveTo(next)
	return x
}

// Varint is Uvarint for a number with a sign.
func (r *Reader) Varint() int64 { return signed(r.Uvarint()) }

// moveTo takes the place that one of the functions in scan.go has returned.
func (r *Reader) moveTo(next int) {
	if r.at = next; next > len(r.data) {
		r.fail()
	}
}

// Uint64 reads a number of eight bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); b != nil {
		return le.Uint64(b)
	}
	return 0
}

// Take reads the next n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.data)-r.at) {
		r.fail()
		return nil
	}
	start := r.at
	r.at += int(n)
	return r.data[start:r.at:r.at]
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte {
	size, at := uvarintAt(r.data, r.at)
	b, next := bytesAt(r.data, size, at)
	r.moveTo(next)
	return b
}

// AppendBytes appends a length, and then the bytes.
func AppendBytes[T ~string | ~[]byte](dst []byte, b T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

var le = binary.LittleEndian
