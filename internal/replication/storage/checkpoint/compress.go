package checkpoint

import (
	"fmt"
	"slices"

	"github.com/minio/minlz"
)

// Entries are compressed the same way on disk, between peers and in a backup: a
// byte that names the encoding, and then the payload.
const (
	encodingRaw   = 0
	encodingMinLZ = 1
)

const (
	// maxRatio bounds what a few hostile bytes can make Decompress allocate. Entries
	// that would shrink by more are stored raw.
	maxRatio = 256
	// Below minCompressBytes there is little to gain. It also keeps the
	// simulator's files the same on processors whose encoders differ.
	minCompressBytes = 1024
)

// Compress appends entries, or any other bytes, compressed if that is worth it.
func Compress(dst, entries []byte) []byte {
	if len(entries) >= minCompressBytes && len(entries) <= minlz.MaxBlockSize {
		dst = slices.Grow(dst, 1+minlz.MaxEncodedLen(len(entries)))
		small, err := minlz.Encode(dst[len(dst)+1:cap(dst)], entries, minlz.LevelFastest)
		if err == nil && len(small) <= len(entries)-len(entries)/8 && len(entries) <= maxRatio*len(small) {
			return append(append(dst, encodingMinLZ), small...)
		}
	}
	return append(append(dst, encodingRaw), entries...)
}

// Decompress returns the entries in compressed. They are either a part of it, or in buffer, which may grow.
func Decompress(buffer *[]byte, compressed []byte) (entries []byte, err error) {
	if len(compressed) == 0 || compressed[0] > encodingMinLZ {
		return nil, fmt.Errorf("a chunk has an unknown encoding: %w", ErrDamaged)
	}
	payload := compressed[1:]
	if compressed[0] == encodingRaw {
		return payload, nil
	}
	bytes, err := minlz.DecodedLen(payload)
	if err == nil && bytes <= maxRatio*len(payload) {
		if entries, err = minlz.AppendDecoded(slices.Grow((*buffer)[:0], bytes), payload); err == nil {
			*buffer = entries
			return entries, nil
		}
	}
	return nil, fmt.Errorf("a chunk does not decompress: %w", ErrDamaged)
}
