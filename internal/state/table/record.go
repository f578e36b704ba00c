package table

import (
	"encoding/binary"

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

// bounds are where the name begins, and where the value begins and ends.
func (r record) bounds() (name, value, end int) {
	lengths := int(le.Uint16((*[headerBytes]byte)(r)[checkBytes:]))
	if lengths >= wideMark {
		value = wideHeaderBytes + lengths - wideMark
		return wideHeaderBytes, value, value + int(le.Uint16((*[wideHeaderBytes]byte)(r)[headerBytes:]))
	}
	value = headerBytes + lengths>>narrowValueBits
	return headerBytes, value, value + lengths&(1<<narrowValueBits-1)
}

func (r record) valueBytes() int { return len(r.value()) }
func (r record) space() Space    { return Space(r[0] & spaceMask) }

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

// firstWord is what the header must begin with, given its first byte and what the check covers. No check leaves the process.
func firstWord(first byte, checked []byte) uint32 {
	var check uint32
	if len(checked) >= crcStepBytes && hasCRC {
		check = fourCRCs(&checked[0], len(checked))
	} else {
		check = uint32(xxh3.Hash(checked))
	}
	space := uint32(first & spaceMask)
	return (check+space)<<spaceBits | space
}

// seal must follow every change.
func (r record) seal() {
	_, value, end := r.bounds()
	if le.PutUint32(r, firstWord(r[0], r[checkBytes:min(end, value+CheckedValueBytes)])); end-value > CheckedValueBytes {
		le.PutUint32(r[end:], CheckOfBytes(r[value+CheckedValueBytes:end]))
	}
}

// void spoils a copy that is left behind, so that a damaged slot cannot lead to an old value.
func (r record) void() { le.PutUint32(r, le.Uint32(r)^^uint32(spaceMask)) }

// record returns a record that is as it was sealed, as far as CheckedValueBytes.
func (t *Table) record(at offset) record {
	t.open(at)
	return t.memory[at:]
}

// open is record for a caller that wants its parts.
func (t *Table) open(at offset) (space Space, name, value []byte) {
	if at+wideHeaderBytes > offset(len(t.memory)) {
		panic(Damage("the place of a record"))
	}
	r := record(t.memory[at:len(t.memory):len(t.memory)])
	start, middle, end := r.bounds()
	if end > len(r) || firstWord(r[0], r[checkBytes:min(end, middle+CheckedValueBytes)]) != le.Uint32(r) {
		panic(Damage("a record"))
	}
	return r.space(), r[start:middle], r[middle:end:end]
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
