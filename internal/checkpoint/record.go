package checkpoint

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

// A record ties a packed chunk to its place in one snapshot. Slots and backups
// are sequences of records.
//
//	checksum (8) | chunk index (4) | packed length (4) | digest (8) | packed chunk
//
// The checksum is salted. It covers the header and the packed chunk's own
// checksum, so a length is verified before anything is allocated for it.
const (
	recordHeaderBytes = 24
	recordPrefixBytes = recordHeaderBytes + 8 // what the checksum needs
	// notAChunk is the index of a record that describes the others.
	notAChunk = math.MaxUint32
)

type record []byte

func (r record) index() int     { return int(binary.LittleEndian.Uint32(r[8:])) }
func (r record) bytes() int64   { return recordHeaderBytes + int64(binary.LittleEndian.Uint32(r[12:])) }
func (r record) digest() uint64 { return binary.LittleEndian.Uint64(r[16:]) }
func (r record) packed() []byte { return r[recordHeaderBytes:] }

// startRecord empties buffer but for room for a header. The caller appends a
// packed chunk and calls finish.
func startRecord(buffer []byte) record {
	return append(buffer[:0], make([]byte, recordHeaderBytes)...)
}

func (r record) finish(salt uint64, index int, digest uint64) record {
	binary.LittleEndian.PutUint32(r[8:], uint32(index))
	binary.LittleEndian.PutUint32(r[12:], uint32(len(r.packed())))
	binary.LittleEndian.PutUint64(r[16:], digest)
	binary.LittleEndian.PutUint64(r, xxh3.HashSeed(r[8:recordPrefixBytes], salt))
	return r
}

func (r record) checkPrefix(salt uint64) error {
	if len(r) < recordPrefixBytes || binary.LittleEndian.Uint64(r) != xxh3.HashSeed(r[8:recordPrefixBytes], salt) ||
		r.bytes() < recordHeaderBytes+packedHeaderBytes || r.bytes() > recordHeaderBytes+packedHeaderBytes+MaxChunkBytes {
		return fmt.Errorf("a record's header fails its checksum: %w", ErrDamaged)
	}
	return nil
}

// within reports whether the extent lies in a file of that size.
func (e extent) within(size int64) bool {
	return e.Offset >= 0 && e.Bytes >= 0 && e.Offset <= size && e.Bytes <= size-e.Offset
}

// readRecord reads and verifies a record, and returns its chunk's raw size too.
func readRecord(file disk.File, at extent, salt uint64, index int) (r record, rawBytes int, err error) {
	r = make(record, at.Bytes)
	if err := disk.ReadFull(file, r, at.Offset); err != nil {
		return nil, 0, err
	}
	if err := r.checkPrefix(salt); err != nil {
		return nil, 0, err
	}
	if r.index() != index {
		return nil, 0, fmt.Errorf("found record %d in place of %d: %w", r.index(), index, ErrDamaged)
	}
	rawBytes, err = checkPacked(r.packed())
	return r, rawBytes, err
}
