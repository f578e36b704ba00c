package collection

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// PageBytes is the most that a page of a large collection has, unless it has only one entry.
	PageBytes = 3 << 10
	// MaxBytes is the size of the largest collection. That is 20,000 members of 90 bytes, with their scores.
	MaxBytes = 2 << 20
	// MaxEntries is the most in a collection, and pageEntries in a page. Each takes a runner a few bytes to find.
	MaxEntries, pageEntries = 65_000, 256
)

// Layout says which items make an entry. An item is a length as a varint, and then that
// many bytes. A page is whole entries, one after another. This is part of the disk format.
type Layout uint8

const (
	// Names is for a list, from the left, and a set, in order of insertion.
	Names Layout = iota + 1
	// NamesThenValues is for a hash, in order of insertion.
	NamesThenValues
	// ValuesThenNames is for a sorted set, in rank order. A score is 8 bytes: IEEE 754, big-endian.
	ValuesThenNames
)

// Append encodes an entry.
func (l Layout) Append(data []byte, e Entry) []byte {
	switch l {
	case NamesThenValues:
		return appendItem(appendItem(data, e.Name), e.Value)
	case ValuesThenNames:
		return appendItem(appendItem(data, e.Value), e.Name)
	}
	return appendItem(data, e.Name)
}

func (l Layout) cut(data []byte) (e Entry, rest []byte, ok bool) {
	if e.Name, rest, ok = cutItem(data); l != Names {
		e.Value, rest, ok = cutItem(rest)
	}
	if l == ValuesThenNames {
		e.Name, e.Value = e.Value, e.Name
	}
	return e, rest, ok
}

func appendItem(data, item []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(item))), item...)
}

func cutItem(data []byte) (item, rest []byte, ok bool) {
	length, head := binary.Uvarint(data)
	if head <= 0 || length > uint64(len(data)-head) {
		return nil, nil, false
	}
	end := head + int(length)
	return data[head:end:end], data[end:], true
}

// Page is some entries of a collection. It is for one goroutine at a time.
type Page struct {
	Data []byte // never changed

	// The rest is worked out when it is first needed.
	digest Digest
	layout Layout
	// offsets has the start of each entry, and then the end of the last.
	offsets []uint32
	filter  []uint64
}

// Digest stands for a page's bytes. It is the start of their SHA-256, so nobody can make a page that passes for another's.
type Digest [12]byte

func (p *Page) sum() Digest {
	if p.digest == (Digest{}) {
		whole := sha256.Sum256(p.Data)
		p.digest = Digest(whole[:])
	}
	return p.digest
}

// index finds the entries. It stops at anything malformed.
func (p *Page) index(layout Layout) {
	if p.layout == layout {
		return
	}
	const usualEntryBytes = 24
	p.layout, p.filter, p.offsets = layout, nil, make([]uint32, 1, 4+len(p.Data)/usualEntryBytes)
	for _, rest, ok := layout.cut(p.Data); ok; _, rest, ok = layout.cut(rest) {
		p.offsets = append(p.offsets, uint32(len(p.Data)-len(rest)))
	}
}

func (p *Page) len() int { return len(p.offsets) - 1 }

func (p *Page) entry(i int) Entry {
	e, _, _ := p.layout.cut(p.Data[p.offsets[i]:])
	return e
}

// Bytes is the size of a collection.
func Bytes(pages []*Page) (size int) {
	for _, p := range pages {
		size += len(p.Data)
	}
	return size
}

// Join returns a collection as one page would have it.
func Join(pages []*Page) []byte {
	if len(pages) == 1 {
		return pages[0].Data
	}
	data := make([]byte, 0, Bytes(pages))
	for _, p := range pages {
		data = append(data, p.Data...)
	}
	return data
}
