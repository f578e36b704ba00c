package checkpoint

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	manifestFixedBytes = 8 + 4 + 4
	digestBytes        = 8
)

// Manifest says what a snapshot holds. Replicas that agree on a checkpoint have
// the same manifest, however their files differ.
type Manifest struct {
	ID      uint64
	Cover   []byte   // opaque here
	Digests []uint64 // one for each chunk, computed by the caller
}

// Digest stands for the whole manifest, and so for the whole state.
func (m Manifest) Digest() uint64 {
	return xxh3.Hash(m.Append(make([]byte, 0, manifestFixedBytes+len(m.Cover)+digestBytes*len(m.Digests))))
}

// Append appends the manifest's encoding to dst.
func (m Manifest) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, m.ID)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(m.Cover)))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(m.Digests)))
	dst = append(dst, m.Cover...)
	for _, digest := range m.Digests {
		dst = binary.LittleEndian.AppendUint64(dst, digest)
	}
	return dst
}

// ParseManifest reads exactly what Append wrote. It keeps no reference to data.
func ParseManifest(data []byte) (Manifest, error) {
	if len(data) < manifestFixedBytes {
		return Manifest{}, fmt.Errorf("a manifest of %d bytes: %w", len(data), ErrDamaged)
	}
	coverBytes := int64(binary.LittleEndian.Uint32(data[8:]))
	chunks := int64(binary.LittleEndian.Uint32(data[12:]))
	rest := data[manifestFixedBytes:]
	if int64(len(rest)) != coverBytes+digestBytes*chunks {
		return Manifest{}, fmt.Errorf("a manifest of %d bytes claims %d chunks and a cover of %d bytes: %w",
			len(data), chunks, coverBytes, ErrDamaged)
	}
	m := Manifest{ID: binary.LittleEndian.Uint64(data), Cover: append([]byte(nil), rest[:coverBytes]...)}
	for rest = rest[coverBytes:]; len(rest) > 0; rest = rest[digestBytes:] {
		m.Digests = append(m.Digests, binary.LittleEndian.Uint64(rest))
	}
	return m, nil
}
