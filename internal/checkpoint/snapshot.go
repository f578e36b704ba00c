package checkpoint

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

// Snapshot is a committed snapshot. Its fields must not be changed. It pins
// nothing: once the next but one begins, its chunks are gone.
type Snapshot struct {
	Manifest
	LogStart  uint64 // where to replay the log from, as given to Commit
	RawBytes  int64  // of the chunks, unpacked
	DiskBytes int64  // of its part of the slot

	file    disk.File
	salt    uint64
	extents []extent
	gone    atomic.Bool
}

// Packed reads and verifies a chunk, in the form that Unpack and AddPacked take.
// Any index is safe, and so is concurrent use.
func (s *Snapshot) Packed(index int) ([]byte, error) {
	r, err := s.record(index)
	if err != nil {
		return nil, err
	}
	return r.packed(), nil
}

func (s *Snapshot) record(index int) (record, error) {
	if index < 0 || index >= len(s.extents) {
		return nil, fmt.Errorf("snapshot %d has %d chunks, and none numbered %d", s.ID, len(s.extents), index)
	}
	r, _, err := readRecord(s.file, s.extents[index], s.salt, index)
	// The flag is set before the slot is touched, so looking at it after the
	// read never takes an overwrite for damage.
	if s.gone.Load() {
		return nil, ErrGone
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot %d, chunk %d: %w", s.ID, index, err)
	}
	return r, nil
}

func (s *Snapshot) retire() {
	if s != nil {
		s.gone.Store(true)
	}
}

// The index is the last record of a snapshot.
//
//	log start (8) | raw bytes (8) | chunks (4) | each one's offset (8) and size (4) | manifest
const (
	indexFixedBytes = 8 + 8 + 4
	indexEntryBytes = 8 + 4
)

func (s *Snapshot) appendIndex(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, s.LogStart)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(s.RawBytes))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(s.extents)))
	for _, e := range s.extents {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(e.Offset))
		dst = binary.LittleEndian.AppendUint32(dst, uint32(e.Bytes))
	}
	return s.Manifest.Append(dst)
}

var errMalformedIndex = fmt.Errorf("the index is malformed: %w", ErrDamaged)

func (s *Snapshot) parseIndex(data []byte) (err error) {
	if len(data) < indexFixedBytes {
		return errMalformedIndex
	}
	s.LogStart = binary.LittleEndian.Uint64(data)
	s.RawBytes = int64(binary.LittleEndian.Uint64(data[8:]))
	chunks := int(binary.LittleEndian.Uint32(data[16:]))
	if data = data[indexFixedBytes:]; chunks > len(data)/indexEntryBytes {
		return errMalformedIndex
	}
	for range chunks {
		e := extent{int64(binary.LittleEndian.Uint64(data)), int64(binary.LittleEndian.Uint32(data[8:]))}
		if !e.within(s.DiskBytes) {
			return errMalformedIndex
		}
		s.extents, data = append(s.extents, e), data[indexEntryBytes:]
	}
	if s.Manifest, err = ParseManifest(data); err != nil || len(s.Digests) != chunks {
		return errMalformedIndex
	}
	return nil
}

// loadSnapshot returns nil if the catalog has nothing committed in the slot.
func (s *Store) loadSnapshot(slot int) (*Snapshot, error) {
	entry, file := s.catalog.Slots[slot], s.files[slot]
	if entry.State != slotCommitted {
		return nil, nil
	}
	if file == nil || !entry.Index.within(s.sizes[slot].Load()) {
		return nil, fmt.Errorf("%s is missing or cut short: %w", slotNames[slot], ErrDamaged)
	}
	snapshot := &Snapshot{file: file, salt: entry.Salt, DiskBytes: entry.Index.Offset + entry.Index.Bytes}
	if err := snapshot.readIndex(entry.Index); err != nil {
		return nil, fmt.Errorf("%s: %w", slotNames[slot], err)
	}
	return snapshot, nil
}

func (s *Snapshot) readIndex(at extent) error {
	r, _, err := readRecord(s.file, at, s.salt, notAChunk)
	if err != nil {
		return err
	}
	data, err := Unpack(nil, r.packed())
	if err != nil {
		return err
	}
	return s.parseIndex(data)
}
