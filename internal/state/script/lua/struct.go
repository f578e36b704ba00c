package lua

import (
	"math"
	"slices"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

// structLibrary packs binary records, with the sizes of a 64-bit little-endian machine.
var structLibrary = []function{{"pack", structPack}, {"unpack", structUnpack}, {"size", structSize}}

const (
	maxIntegerBytes = 32
	wordBytes       = 8
)

// layout reads a format, one field at a time.
type layout struct {
	frame
	format    string
	bigEndian bool
	alignment int

	// The present field:
	kind byte
	size int
}

func newLayout(f frame) *layout {
	format := f.string(1)
	f.spend(stepsPerLibraryCall * len(format))
	format, _, _ = strings.Cut(format, "\x00")
	return &layout{frame: f, format: format, alignment: 1}
}

var fixedSizes = [256]int{'b': 1, 'B': 1, 'x': 1, 'h': 2, 'H': 2, 'f': 4, 'l': 8, 'L': 8, 'T': 8, 'd': 8}

// advance moves to the next field, and reports whether there is one.
func (l *layout) advance() bool {
	for l.format != "" {
		l.kind, l.format = l.format[0], l.format[1:]
		switch l.size = fixedSizes[l.kind]; l.kind {
		case ' ':
		case '<', '>':
			l.bigEndian = l.kind == '>'
		case '!':
			if l.alignment = l.count(wordBytes); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				l.fail("alignment %d is not a power of 2", l.alignment)
			}
		case 'c':
			l.size = l.count(1)
			return true
		case 'i', 'I':
			if l.size = l.count(4); l.size > maxIntegerBytes {
				l.fail("integral size %d is larger than limit of %d", l.size, maxIntegerBytes)
			}
			return true
		default:
			if l.size == 0 && l.kind != 's' {
				l.badArgument(1, "invalid format option '%s'", []byte{l.kind})
			}
			return true
		}
	}
	return false
}

func (l *layout) count(otherwise int) (n int) {
	if l.format == "" || !isDigit(l.format[0]) {
		return otherwise
	}
	for ; l.format != "" && isDigit(l.format[0]); l.format = l.format[1:] {
		if n = 10*n + int(l.format[0]-'0'); n > math.MaxInt32 {
			l.fail("integral size overflow")
		}
	}
	return n
}

// padding is how many bytes must come before the field, if offset bytes have.
func (l *layout) padding(offset int) int {
	if l.size == 0 || l.kind == 'c' {
		return 0
	}
	unit := min(l.size, l.alignment)
	return (unit - offset&(unit-1)) & (unit - 1)
}

func structPack(f frame) int {
	l, out, arg := newLayout(f), f.builder(), 1
	f.Push(glua.LNil) // as Redis's does, which shows in the error for a missing argument
	for l.advance() {
		out.add(strings.Repeat("\x00", l.padding(len(out.bytes))))
		if l.kind == 'x' {
			out.addByte(0)
			continue
		}
		switch arg++; l.kind {
		case 'c', 's':
			s := f.string(arg)
			if len(s) < l.size {
				f.badArgument(arg+1, "string too short")
			} else if l.size > 0 {
				s = s[:l.size]
			}
			if out.add(s); l.kind == 's' {
				out.addByte(0)
			}
		case 'f':
			l.putInteger(&out, uint64(math.Float32bits(float32(f.number(arg)))))
		case 'd':
			l.putInteger(&out, math.Float64bits(f.number(arg)))
		default:
			l.putInteger(&out, unsigned(f.number(arg)))
		}
	}
	return f.returns(out.value())
}

func (l *layout) putInteger(out *builder, n uint64) {
	for i := range l.size {
		out.addByte(byte(n >> (8 * i)))
	}
	if l.bigEndian {
		slices.Reverse(out.bytes[len(out.bytes)-l.size:])
	}
}

func (l *layout) integer(data string) (n uint64) {
	for i := range l.size {
		if !l.bigEndian {
			i = l.size - 1 - i
		}
		n = n<<8 | uint64(data[i])
	}
	return n
}

func structUnpack(f frame) int {
	l, data, offset := newLayout(f), f.string(2), f.intOr(3, 1)-1
	if offset == -1 {
		f.badArgument(3, "offset must be 1 or greater")
	}
	f.SetTop(0)
	for l.advance() {
		offset += l.padding(offset)
		need := func() {
			if offset < 0 || offset+l.size > len(data) {
				f.badArgument(2, "data string too short")
			}
		}
		need()
		switch rest := data[offset:]; l.kind {
		case 'x':
		case 'c':
			if l.size == 0 { // its length is the field before
				length, ok := f.toNumber(f.Get(-1))
				if !ok {
					f.fail("format 'c0' needs a previous size")
				}
				f.Pop(1)
				l.size = int(min(unsigned(length), math.MaxInt32))
				need()
			}
			f.Push(glua.LString(rest[:l.size]))
		case 's':
			s, _, ended := strings.Cut(rest, "\x00")
			if f.scan(glua.LString(s)); !ended {
				f.fail("unfinished string in data")
			}
			l.size = len(s) + 1
			f.Push(glua.LString(s))
		default:
			f.returnNumber(l.decode(l.integer(rest)))
		}
		offset += l.size
	}
	f.returnInt(offset + 1)
	return f.GetTop()
}

func (l *layout) decode(bits uint64) float64 {
	switch {
	case l.kind == 'f':
		return float64(math.Float32frombits(uint32(bits)))
	case l.kind == 'd':
		return math.Float64frombits(bits)
	case isUpper(l.kind):
		return float64(bits)
	}
	unused := 8 * max(wordBytes-l.size, 0)
	return float64(int64(bits<<unused) >> unused)
}

func structSize(f frame) int {
	size := 0
	for l := newLayout(f); l.advance(); size += l.padding(size) + l.size {
		if l.kind == 's' {
			f.badArgument(1, "options 's' has no fixed size")
		} else if l.kind == 'c' && l.size == 0 {
			f.badArgument(1, "options 'c0' has no fixed size")
		}
	}
	return f.returnInt(size)
}
