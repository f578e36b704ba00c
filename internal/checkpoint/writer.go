package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

const (
	// pieceBytes is the most that is ever unsynced, and so the most that a sync
	// of the log can find queued ahead of it. See journal entry 15.
	pieceBytes = 64 << 10
	// shrinkBytes is the most that one Commit gives back to the file system.
	shrinkBytes = 16 << 20
)

// Writer fills a slot. It is safe for concurrent use.
type Writer struct {
	store *Store
	slot  int
	id    uint64
	salt  uint64
	file  disk.File

	// These are guarded by store.writing.
	end    int64
	buffer []byte

	mu     sync.Mutex // never held across I/O
	chunks map[int]savedChunk
}

type savedChunk struct {
	extent
	digest   uint64
	rawBytes int
}

// Begin starts a snapshot in the slot that does not hold the newest, and
// abandons any earlier Writer. If that slot holds an unfinished snapshot of the
// same id, the Writer starts with those of its chunks that are intact.
func (s *Store) Begin(id uint64) (*Writer, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	s.writer, s.failure = s.begin(id)
	return s.writer, s.failure
}

func (s *Store) begin(id uint64) (_ *Writer, err error) {
	s.mu.Lock()
	s.older.retire()
	s.older = nil
	s.mu.Unlock()

	slot := s.catalog.nextSlot()
	entry := &s.catalog.Slots[slot]
	resuming := entry.State == slotWriting && entry.ID == id
	if !resuming {
		*entry = slotEntry{State: slotWriting, ID: id, Salt: s.catalog.freshSalt(id)}
		if err := s.catalog.write(s.folder); err != nil {
			return nil, err
		}
	}
	if err := s.createSlot(slot); err != nil {
		return nil, err
	}
	w := &Writer{store: s, slot: slot, id: id, salt: entry.Salt, file: s.files[slot], chunks: map[int]savedChunk{}}
	for resuming && err == nil {
		err = w.recoverChunk()
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return w, nil
}

func (s *Store) createSlot(slot int) (err error) {
	if s.files[slot] != nil {
		return nil
	}
	if s.files[slot], err = s.folder.Create(slotNames[slot]); err != nil {
		return err
	}
	return s.folder.Sync()
}

// recoverChunk takes over the record at w.end, or returns ErrDamaged if the
// earlier writer got no further.
func (w *Writer) recoverChunk() error {
	prefix := make(record, recordPrefixBytes)
	if err := disk.ReadFull(w.file, prefix, w.end); err != nil {
		return err
	}
	if err := prefix.checkPrefix(w.salt); err != nil {
		return err
	}
	at := extent{w.end, prefix.bytes()}
	if prefix.index() == notAChunk || !at.within(w.store.sizes[w.slot].Load()) {
		return ErrDamaged
	}
	r, rawBytes, err := readRecord(w.file, at, w.salt, prefix.index())
	if err != nil {
		return err
	}
	w.chunks[r.index()] = savedChunk{at, r.digest(), rawBytes}
	w.end += at.Bytes
	return nil
}

// Has returns the digest of a chunk that has been added. It does no I/O.
func (w *Writer) Has(index int) (digest uint64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	chunk, ok := w.chunks[index]
	return chunk.digest, ok
}

// Add saves a chunk, unless it has it with that digest. One with another digest
// is replaced, but goes on taking room in the slot.
func (w *Writer) Add(index int, digest uint64, chunk []byte) error {
	return w.add(index, digest, len(chunk), func(r record) record { return appendPacked(r, chunk) })
}

// AddPacked is Add for what Snapshot.Packed returned, here or on a peer. It
// checks the checksum. Only the caller can check the digest.
func (w *Writer) AddPacked(index int, digest uint64, packed []byte) error {
	rawBytes, err := checkPacked(packed)
	if err != nil {
		return err
	}
	return w.add(index, digest, rawBytes, func(r record) record { return append(r, packed...) })
}

func (w *Writer) add(index int, digest uint64, rawBytes int, appendChunk func(record) record) error {
	if index < 0 || index >= notAChunk || rawBytes > MaxChunkBytes {
		return fmt.Errorf("chunk %d of %d bytes is out of range", index, rawBytes)
	}
	w.store.writing.Lock()
	defer w.store.writing.Unlock()
	if err := w.usable(); err != nil {
		return err
	}
	if saved, ok := w.Has(index); ok && saved == digest {
		return nil
	}
	r := appendChunk(startRecord(w.buffer)).finish(w.salt, index, digest)
	w.buffer = r
	at := extent{w.end, r.bytes()}
	if w.store.failure = w.append(r); w.store.failure != nil {
		return w.store.failure
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.chunks[index] = savedChunk{at, digest, rawBytes}
	return nil
}

func (w *Writer) usable() error {
	if w.store.failure == nil && w.store.writer != w {
		return ErrAbandoned
	}
	return w.store.failure
}

// append writes p at the end, and syncs whenever that completes a piece.
func (w *Writer) append(p []byte) error {
	size := &w.store.sizes[w.slot]
	for len(p) > 0 {
		n, err := w.file.WriteAt(p[:min(int64(len(p)), pieceBytes-w.end%pieceBytes)], w.end)
		p, w.end = p[n:], w.end+int64(n)
		size.Store(max(size.Load(), w.end))
		if err == nil && w.end%pieceBytes == 0 {
			err = w.file.Sync()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Commit durably makes this the newest snapshot. Every chunk in m must have been
// added with its digest. If one has not, the Writer stays usable.
func (w *Writer) Commit(m Manifest, logStart uint64) (*Snapshot, error) {
	s := w.store
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := w.usable(); err != nil {
		return nil, err
	}
	snapshot, err := w.describe(m, logStart)
	if err != nil {
		return nil, err
	}
	if s.failure = w.commit(snapshot); s.failure != nil {
		return nil, s.failure
	}
	s.writer, w.buffer = nil, nil
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest, s.older = snapshot, s.newest
	return snapshot, nil
}

func (w *Writer) describe(m Manifest, logStart uint64) (*Snapshot, error) {
	if m.ID != w.id {
		return nil, fmt.Errorf("snapshot %d cannot take the manifest of %d", w.id, m.ID)
	}
	m.Cover, m.Digests = slices.Clone(m.Cover), slices.Clone(m.Digests)
	snapshot := &Snapshot{Manifest: m, LogStart: logStart, file: w.file, salt: w.salt}
	for index, digest := range m.Digests {
		chunk, ok := w.chunks[index]
		if !ok || chunk.digest != digest {
			return nil, fmt.Errorf("snapshot %d lacks chunk %d with digest %016x", w.id, index, digest)
		}
		snapshot.extents = append(snapshot.extents, chunk.extent)
		snapshot.RawBytes += int64(chunk.rawBytes)
	}
	return snapshot, nil
}

func (w *Writer) commit(snapshot *Snapshot) error {
	index := record(appendPacked(startRecord(w.buffer), snapshot.appendIndex(nil))).finish(w.salt, notAChunk, 0)
	at := extent{w.end, index.bytes()}
	if err := w.append(index); err != nil {
		return err
	}
	snapshot.DiskBytes = w.end
	if err := w.shrink(); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	c := &w.store.catalog
	c.Slots[w.slot].State, c.Slots[w.slot].Index = slotCommitted, at
	c.Next = uint8(c.newestSlot())
	return c.write(w.store.folder)
}

// shrink lets a slot follow a state that has become much smaller, a little at
// each checkpoint.
func (w *Writer) shrink() error {
	size := &w.store.sizes[w.slot]
	if size.Load() <= w.end+w.end/8 {
		return nil
	}
	smaller := max(w.end, size.Load()-shrinkBytes)
	if err := w.file.Truncate(smaller); err != nil {
		return err
	}
	size.Store(smaller)
	return nil
}
