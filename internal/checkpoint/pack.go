package checkpoint

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"
)

// A packed chunk is the same on disk, between peers and in a backup, so it is
// compressed once and its checksum travels with it.
//
//	checksum of the rest (8) | encoding (1) | payload
const (
	packedHeaderBytes = 8 + 1
	encodingRaw       = 0
	encodingMinLZ     = 1
)

const (
	// MaxChunkBytes bounds a chunk before compression.
	MaxChunkBytes = 256 << 20
	// maxRatio bounds what a few hostile bytes can make Unpack allocate. A chunk
	// that would shrink by more is stored raw.
	maxRatio = 256
	// Below minCompressBytes there is little to gain. It also keeps the
	// simulator's files the same on processors whose encoders differ.
	minCompressBytes = 1024
)

func appendPacked(dst, chunk []byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, packedHeaderBytes)...)
	encoding, payload := byte(encodingRaw), chunk
	if len(chunk) >= minCompressBytes && len(chunk) <= minlz.MaxBlockSize {
		dst = slices.Grow(dst, minlz.MaxEncodedLen(len(chunk)))
		small, err := minlz.Encode(dst[len(dst):cap(dst)], chunk, minlz.LevelFastest)
		if err == nil && len(small) <= len(chunk)-len(chunk)/8 && len(chunk) <= maxRatio*len(small) {
			encoding, payload = encodingMinLZ, small
		}
	}
	dst[start+8] = encoding
	dst = append(dst, payload...)
	binary.LittleEndian.PutUint64(dst[start:], xxh3.Hash(dst[start+8:]))
	return dst
}

// checkPacked verifies a packed chunk and returns its size when unpacked.
func checkPacked(packed []byte) (rawBytes int, err error) {
	if len(packed) < packedHeaderBytes || binary.LittleEndian.Uint64(packed) != xxh3.Hash(packed[8:]) {
		return 0, fmt.Errorf("a chunk fails its checksum: %w", ErrDamaged)
	}
	encoding, payload := packed[8], packed[packedHeaderBytes:]
	rawBytes = len(payload)
	if encoding == encodingMinLZ {
		rawBytes, err = minlz.DecodedLen(payload)
	}
	if err != nil || encoding > encodingMinLZ || rawBytes < len(payload) || rawBytes > min(MaxChunkBytes, maxRatio*len(payload)) {
		return 0, fmt.Errorf("a chunk has a malformed header: %w", ErrDamaged)
	}
	return rawBytes, nil
}

// Unpack verifies what Snapshot.Packed returned, and appends the chunk to dst.
func Unpack(dst, packed []byte) ([]byte, error) {
	rawBytes, err := checkPacked(packed)
	if err != nil {
		return nil, err
	}
	payload := packed[packedHeaderBytes:]
	if packed[8] == encodingRaw {
		return append(dst, payload...), nil
	}
	if dst, err = minlz.AppendDecoded(slices.Grow(dst, rawBytes), payload); err != nil {
		return nil, fmt.Errorf("a chunk does not decompress: %w", ErrDamaged)
	}
	return dst, nil
}
