// Package checkpoint keeps snapshots on disk: a manifest, and chunks that are
// opaque here.
//
// There are two slots, each one file that is overwritten in place, because
// freeing and allocating gigabytes would hold up the log's syncs. A small
// catalog, replaced atomically, says what each slot holds:
//
//	Begin    catalog: the older slot is being written
//	Add      append a record to it, syncing in small pieces
//	Commit   append the index, sync; catalog: this slot is the newest
//
// So the newest snapshot is never touched, a crash at any point leaves it or its
// successor, and a lost or damaged file cannot pass for one that was never
// finished. Each record can be verified by itself, which lets an interrupted
// write resume and lets peers fetch chunks one by one.
//
// The package starts no goroutine and reads no clock.
package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

var (
	// ErrDamaged means that something once durable is missing or altered.
	ErrDamaged = disk.ErrDamaged
	// ErrGone means that a snapshot's slot has been given to a newer one.
	ErrGone = errors.New("the snapshot has been overwritten")
	// ErrAbandoned means that a Writer has committed, or a later one has begun.
	ErrAbandoned = errors.New("the snapshot is no longer being written")
)

const (
	namePrefix = "snapshot-"
	slotCount  = 2
)

var slotNames = [slotCount]string{namePrefix + "a", namePrefix + "b"}

// Store is the two slots. It is safe for concurrent use.
type Store struct {
	folder disk.Folder
	sizes  [slotCount]atomic.Int64

	// writing is held, across I/O, by whoever changes the disk.
	writing sync.Mutex
	catalog catalog
	files   [slotCount]disk.File
	writer  *Writer
	failure error // once a write has failed, what is on disk is unknown

	// mu is never held across I/O.
	mu            sync.Mutex
	newest, older *Snapshot
}

// Open opens the store in f, which may be empty and may hold other files. It
// returns ErrDamaged if the catalog or the newest snapshot's index is lost or
// altered. Chunks are verified when they are read.
func Open(f disk.Folder) (*Store, error) {
	s := &Store{folder: f}
	if err := s.load(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) load() (err error) {
	// A killed process may have left a catalog that is visible and not durable.
	if err := s.folder.Sync(); err != nil {
		return err
	}
	for slot := range slotCount {
		if err := s.openSlot(slot); err != nil {
			return err
		}
	}
	s.catalog, err = readCatalog(s.folder)
	if errors.Is(err, fs.ErrNotExist) {
		if s.files == [slotCount]disk.File{} {
			return nil
		}
		return fmt.Errorf("%s is missing: %w", catalogName, ErrDamaged)
	}
	if err != nil {
		return err
	}
	if s.newest, err = s.loadSnapshot(s.catalog.newestSlot()); err != nil {
		return err
	}
	// The older snapshot is only a courtesy to peers that are still fetching it.
	if s.older, err = s.loadSnapshot(s.catalog.nextSlot()); errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

func (s *Store) openSlot(slot int) error {
	file, err := s.folder.Open(slotNames[slot])
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	s.files[slot] = file
	size, err := file.Size()
	s.sizes[slot].Store(size)
	return err
}

// Newest returns the snapshot committed last, or nil. It does no I/O.
func (s *Store) Newest() *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

// Find returns the snapshot with that id from either slot, or nil. It does no I/O.
func (s *Store) Find(id uint64) *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, snapshot := range [...]*Snapshot{s.newest, s.older} {
		if snapshot != nil && snapshot.ID == id {
			return snapshot
		}
	}
	return nil
}

// Bytes is the size of both slots on disk. It does no I/O.
func (s *Store) Bytes() int64 { return s.sizes[0].Load() + s.sizes[1].Load() }

// Overhead is the most that a snapshot takes on disk beyond its raw chunks and
// its cover. A slot may stay as large as an earlier snapshot made it.
func Overhead(chunks int) int64 {
	const record = recordHeaderBytes + packedHeaderBytes
	const fixed = 2*(catalogBytes+disk.CheckedOverhead) + record + indexFixedBytes + manifestFixedBytes
	return fixed + int64(chunks)*(record+indexEntryBytes+digestBytes)
}

// Close abandons any Writer and closes the files.
func (s *Store) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.writer, s.failure = nil, fs.ErrClosed
	s.mu.Lock()
	s.newest.retire()
	s.older.retire()
	s.mu.Unlock()
	var err error
	for _, file := range s.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// Erase removes a store that is not open. If it is interrupted, what remains
// reads as whole, damaged or empty, and never as an older snapshot.
func Erase(f disk.Folder) error { return disk.RemoveAll(f, namePrefix) }
