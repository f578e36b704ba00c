package wal

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

// A group is a header, a body, and zeros up to a multiple of the header's size.
// So a header never straddles a sector, and is written whole or not at all.
//
//	mark (8) | length of the body (4) | checksum of mark, length and body (4)
const (
	headerBytes = 16
	// sealLength is the length in a header that no group follows yet.
	sealLength = math.MaxUint32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// After returns where the next group goes, if one of groupBytes goes at at.
func After(at Position, groupBytes int) Position {
	return at + headerBytes + (Position(groupBytes)+headerBytes-1)&^(headerBytes-1)
}

// LargestGroup returns the size of the largest group at a position that ends by a limit. It is negative if none does.
func LargestGroup(at, limit Position) int {
	return (int(limit) - int(at) - headerBytes) &^ (headerBytes - 1)
}

type header []byte

func (h header) mark() uint64   { return binary.LittleEndian.Uint64(h) }
func (h header) length() uint32 { return binary.LittleEndian.Uint32(h[8:]) }
func (h header) sum() uint32    { return binary.LittleEndian.Uint32(h[12:]) }

func (h header) sumWith(body []byte) uint32 {
	return crc32.Update(crc32.Checksum(h[:12], castagnoli), castagnoli, body)
}

func appendGroup(dst []byte, s secret, at Position, body []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(dst, s.mark(at))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(body)))
	dst = binary.LittleEndian.AppendUint32(dst, header(dst[start:]).sumWith(body))
	dst = append(dst, body...)
	return append(dst, make([]byte, -len(body)&(headerBytes-1))...)
}

func appendSeal(dst []byte, s secret, at Position) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, s.mark(at))
	dst = binary.LittleEndian.AppendUint32(dst, sealLength)
	return binary.LittleEndian.AppendUint32(dst, 0)
}
