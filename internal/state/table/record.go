package table

import (
	"encoding/binary"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// record is the memory from a record's start onward: a header, the name, the value.
//
// The header begins with 32 bits: the space, and a check of all the rest. Then come the lengths of the name and the value.
// They share 16 bits, unless the record is wide. It then has 16 for each, and wideMark is added to the name's.
type record []byte

const (
	checkBytes      = 4
	headerBytes     = checkBytes + 2
	wideHeaderBytes = checkBytes + 4

	spaceBits = 3
	spaceMask = Spaces - 1

	narrowValueBits = 6
	// wideMark is more than the lengths of any narrow record.
	wideMark = 1<<16 - 1 - MaxNameBytes
)

// CheckedValueBytes is how much of a value is checked whenever its record is read. The rest of a longer
// one has a check of its own, after it. Otherwise a client could make short commands read megabytes.
const CheckedValueBytes = 4096

var le = binary.LittleEndian

func isWide(nameBytes, valueBytes int) bool {
	return nameBytes >= wideMark>>narrowValueBits || valueBytes >= 1<<narrowValueBits
}

func recordBytes(nameBytes, valueBytes int) int {
	switch {
	case valueBytes > CheckedValueBytes:
		return wideHeaderBytes + nameBytes + valueBytes + checkBytes
	case isWide(nameBytes, valueBytes):
		return wideHeaderBytes + nameBytes + valueBytes
	}
	return headerBytes + nameBytes + valueBytes
}

func (r record) init(space Space, name []byte, valueBytes int) {
	if le.PutUint32(r, uint32(space)); isWide(len(name), valueBytes) {
		le.PutUint32(r[checkBytes:], uint32(wideMark+len(name)|valueBytes<<16))
	} else {
		le.PutUint16(r[checkBytes:], uint16(len(name)<<narrowValueBits|valueBytes))
	}
	copy(r.name(), name)
}

// header is the start of a record, for the code on the path of every command. A pointer is far cheaper than a slice.
type header [headerBytes]byte

func (r record) header() *header { return (*header)(r) }

// at and bytes do not know where the record ends.
func (h *header) at(i int) *byte            { return (*byte)(unsafe.Add(unsafe.Pointer(h), i)) }
func (h *header) bytes(from, to int) []byte { return unsafe.Slice(h.at(from), to-from) }

func (h *header) space() Space { return Space(h[0] & spaceMask) }

// bounds are where the name begins, and where the value begins and ends.
func (h *header) bounds() (name, value, end int) {
	lengths := int(le.Uint16(h[checkBytes:]))
	if lengths >= wideMark {
		value = wideHeaderBytes + lengths - wideMark
		return wideHeaderBytes, value, value + int(le.Uint16((*[wideHeaderBytes]byte)(unsafe.Pointer(h))[headerBytes:]))
	}
	value = headerBytes + lengths>>narrowValueBits
	return headerBytes, value, value + lengths&(1<<narrowValueBits-1)
}

func (r record) bounds() (name, value, end int) { return r.header().bounds() }

func (r record) valueBytes() int { return len(r.value()) }
func (r record) space() Space    { return r.header().space() }

func (r record) bytes() int {
	name, value, end := r.bounds()
	return recordBytes(value-name, end-value)
}

func (r record) name() []byte {
	start, end, _ := r.bounds()
	return r[start:end:end]
}

func (r record) value() []byte {
	_, start, end := r.bounds()
	return r[start:end:end]
}

// crcStepBytes is the least that fourCRCs takes.
const crcStepBytes = 32

// firstWord is what a header must begin with, given where its check ends. No check leaves the process.
func (h *header) firstWord(checkedEnd int) uint32 {
	space := uint32(h.space())
	if checkedEnd < checkBytes+crcStepBytes || !hasCRC {
		return (uint32(xxh3.Hash(h.bytes(checkBytes, checkedEnd)))+space)<<spaceBits | space
	}
	return (fourCRCs(&h[checkBytes], checkedEnd-checkBytes)+space)<<spaceBits | space
}

// seal must follow every change.
func (r record) seal() {
	h := r.header()
	_, value, end := h.bounds()
	if end > len(r) {
		panic(Damage("a record"))
	}
	if end-value > CheckedValueBytes {
		le.PutUint32(r[end:], CheckOfBytes(r[value+CheckedValueBytes:end]))
		end = value + CheckedValueBytes
	}
	le.PutUint32(h[:], h.firstWord(end))
}

// void spoils a copy that is left behind, so that a damaged slot cannot lead to an old value.
func (r record) void() { le.PutUint32(r, le.Uint32(r)^^uint32(spaceMask)) }

// record returns a record that is as it was sealed, as far as CheckedValueBytes.
func (t *Table) record(at offset) record {
	t.open(at)
	return t.memory[at:]
}

// open is record for a caller that wants its header.
func (t *Table) open(at offset) *header {
	if at+wideHeaderBytes > offset(len(t.memory)) {
		panic(Damage("the place of a record"))
	}
	h := (*header)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(t.memory)), at))
	_, value, end := h.bounds()
	if int(at)+end > len(t.memory) || h.firstWord(min(end, value+CheckedValueBytes)) != le.Uint32(h[:]) {
		panic(Damage("a record"))
	}
	return h
}

// whole also checks the rest of a long value.
func (r record) whole() record {
	if _, value, end := r.bounds(); end-value > CheckedValueBytes && CheckOfBytes(r[value+CheckedValueBytes:end]) != le.Uint32(r[end:]) {
		panic(Damage("a long value"))
	}
	return r
}

// Records are rounded up to a size class: in fine steps as far as the longest
// key with a counter, and in coarse ones beyond, so that few slabs are in use.
// A huge record takes an even part of a page, and only a table off the heap has any.
const (
	fineStep    = 4
	fineBytes   = 576
	coarseStep  = 64
	coarseBytes = 4032

	firstHugeClass = fineBytes/fineStep + (coarseBytes-fineBytes)/coarseStep + 1
	classes        = firstHugeClass + len(hugePerPage)
)

var hugePerPage = [...]int{12, 8, 6, 4, 3, 2, 1}

func classOf(bytes int) int {
	switch {
	case bytes <= fineBytes:
		return (bytes + fineStep - 1) / fineStep
	case bytes <= coarseBytes:
		return fineBytes/fineStep + (bytes-fineBytes+coarseStep-1)/coarseStep
	}
	class := firstHugeClass
	for classBytes(class) < bytes {
		class++
	}
	return class
}

func classBytes(class int) int {
	switch {
	case class <= fineBytes/fineStep:
		return class * fineStep
	case class < firstHugeClass:
		return fineBytes + (class-fineBytes/fineStep)*coarseStep
	}
	return (offHeapPageBytes - linkBytes) / hugePerPage[class-firstHugeClass] &^ (fineStep - 1)
}
