package wal

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

const (
	// spareFiles is how far ahead of the writer Prepare tries to stay.
	spareFiles = 2
	// AheadFiles is the most of the ring that lies ahead of the writer, and so holds no history.
	AheadFiles = spareFiles + 1
	// fillBytes is the most that one Prepare puts in the way of the writer's sync.
	fillBytes = 256 << 10
)

var zeros [fillBytes]byte

// Space keeps the files of a log's ring. It makes them ready ahead of the writer, reuses those that
// are released, and keeps them within the bound. It knows how far they are written, but not what they hold.
type Space struct {
	folder    disk.Folder
	fileBytes int64
	maxBytes  int64

	// growing is held, across I/O, by whoever changes the set of files.
	growing     sync.Mutex
	newFile     disk.File // being filled with zeros
	growFailure error     // once a step has failed, the names on disk are unknown

	// mu is never held across I/O.
	mu           sync.Mutex
	replayed     bool
	ring         ring
	bytes        int64 // of the ring, the new file and a file being renamed
	newFileBytes int64
	end          Position // all before it is durable
	released     Position
	keepBytes    int64
}

// Bytes is the size of the ring on disk. It does no I/O.
func (s *Space) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

func (s *Space) view() (files ring, end Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ring, s.end
}

// needed returns the part of the log that a Replay may ask for.
func (s *Space) needed() (from, end Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.released, s.end
}

// noteReplayed lets the ring grow, now that it is known which part is needed.
func (s *Space) noteReplayed(from, end Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replayed, s.end, s.released = true, end, max(s.released, from)
}

func (s *Space) noteDurable(end Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end = end
}

// Release says that no Replay will ever start before before. Files that end by
// then may be reused, but stay readable until they are. It does no I/O.
func (s *Space) Release(before Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.released = max(s.released, before)
}

// Keep says how much of the log is worth keeping. Once the ring has that many bytes, it reuses
// released files rather than grow. Until Keep is called, the ring grows to MaxBytes first. It
// does no I/O.
func (s *Space) Keep(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepBytes = bytes
}

// Limit is the furthest position at which a group may end, given what is released. It never
// falls while the log is open, and does no I/O.
func (s *Space) Limit() Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The seal after the last group needs a place too.
	return s.ring.end() + Position(s.filesLeft()*s.fileBytes) - headerBytes
}

// filesLeft is how many files may be added to those that are needed. A larger file, left over
// from a higher bound, counts as if it had the present size. Otherwise it could take all the
// room, and the log could never be written far enough for that file to be released.
func (s *Space) filesLeft() int64 {
	room := s.maxBytes
	for _, f := range s.ring.from(s.reusableBefore()) {
		room -= min(f.bytes(), s.fileBytes)
	}
	return max(room, 0) / s.fileBytes
}

func (s *Space) reusableBefore() Position { return min(s.released, s.end) }

// A step is one small change to the set of files.
type step int

const (
	stepNone    step = iota
	stepFill         // add zeros to the new file, and name it once it is full
	stepRecycle      // rename the oldest file to be the next
	stepRemove       // delete the oldest file, which is a leftover of other Options
)

// stepToward chooses the next step toward a ring that holds position at.
func (s *Space) stepToward(at Position) step {
	reusable := len(s.ring) > 0 && s.ring[0].end <= s.reusableBefore()
	fits := s.bytes-s.newFileBytes+s.fileBytes <= s.maxBytes
	switch {
	case !s.replayed:
		return stepNone
	case reusable && s.bytes > s.maxBytes:
		return stepRemove
	case at < s.ring.end():
		return stepNone
	case s.newFileBytes > 0, reusable && fits && s.bytes < s.keepBytes, !reusable && s.filesLeft() > 0:
		return stepFill
	case !reusable:
		return stepNone
	case s.ring[0].bytes() != s.fileBytes:
		return stepRemove
	}
	return stepRecycle
}

func (s *Space) stepAhead() step {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stepToward(s.end + Position(spareFiles*s.fileBytes) - 1)
}

// WantsPrepare reports whether Prepare has something to do. It does no I/O.
func (s *Space) WantsPrepare() bool { return s.stepAhead() != stepNone }

// Prepare takes one small step toward having files ready ahead of the writer.
// A Write waits for it only when it has run out of files.
func (s *Space) Prepare() error {
	s.growing.Lock()
	defer s.growing.Unlock()
	return s.take(s.stepAhead(), s.fillNewFile)
}

// reach makes the ring hold position at, for a writer that cannot wait for zeros.
func (s *Space) reach(at Position) error {
	if files, _ := s.view(); at < files.end() {
		return nil
	}
	s.growing.Lock()
	defer s.growing.Unlock()
	for {
		s.mu.Lock()
		next := s.stepToward(at)
		s.mu.Unlock()
		if next == stepNone { // Limit has promised that this means success.
			return s.growFailure
		}
		if err := s.take(next, s.stretchNewFile); err != nil {
			return err
		}
	}
}

// take takes a step. It syncs the folder after every change of names, so that a crash cannot
// keep a later one without an earlier and leave a gap.
func (s *Space) take(next step, fill func() (added int64, err error)) error {
	if s.growFailure != nil {
		return s.growFailure
	}
	switch next {
	case stepFill:
		s.growFailure = s.growNewFile(fill)
	case stepRecycle:
		oldest := s.dropOldest()
		s.growFailure = s.enlist(oldest.File, fileName(oldest.start))
	case stepRemove:
		s.growFailure = s.removeOldest()
	}
	return s.growFailure
}

func (s *Space) growNewFile(fill func() (added int64, err error)) (err error) {
	if s.newFile == nil {
		if s.newFile, err = s.folder.Create(newFileName); err != nil {
			return err
		}
	}
	added, err := fill()
	if err != nil {
		return err
	}
	if err := s.newFile.Sync(); err != nil {
		return err
	}
	s.mu.Lock()
	s.bytes += added
	s.newFileBytes = (s.newFileBytes + added) % s.fileBytes
	s.mu.Unlock()
	if s.newFileBytes > 0 {
		return nil
	}
	full := s.newFile
	s.newFile = nil
	return s.enlist(full, newFileName)
}

func (s *Space) fillNewFile() (int64, error) {
	n, err := s.newFile.WriteAt(zeros[:min(fillBytes, s.fileBytes-s.newFileBytes)], s.newFileBytes)
	return int64(n), err
}

// stretchNewFile gives the file its size without writing zeros. Syncs in it are slower, but
// only until it is reused.
func (s *Space) stretchNewFile() (int64, error) {
	return s.fileBytes - s.newFileBytes, s.newFile.Truncate(s.fileBytes)
}

// enlist makes a file of fileBytes the last in the ring.
func (s *Space) enlist(handle disk.File, name string) error {
	files, _ := s.view()
	start := files.end()
	err := s.folder.Rename(name, fileName(start))
	if errors.Is(err, fs.ErrNotExist) { // somebody has removed it; it held nothing of use, and another is made
		handle.Close()
		s.forget(s.fileBytes)
		return nil
	}
	if err == nil {
		err = s.folder.Sync()
	}
	if err != nil {
		handle.Close()
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ring = append(s.ring, file{handle, start, start + Position(s.fileBytes)})
	return nil
}

// dropOldest takes the oldest file out of the ring. That is done before the file is touched, so
// that a reader who finds it changed can tell reuse from damage.
func (s *Space) dropOldest() file {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := s.ring[0]
	s.ring = s.ring[1:]
	return oldest
}

func (s *Space) removeOldest() error { return s.remove(s.dropOldest()) }

func (s *Space) remove(f file) error {
	f.Close()
	if err := s.folder.Remove(fileName(f.start)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.forget(f.bytes())
	return s.folder.Sync()
}

// forget stops counting a file that is gone.
func (s *Space) forget(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= bytes
}

// trim gives up the unwritten part of files that are left from a higher bound,
// or else they would stay until the log had been written through them. It goes
// from the back, so that a crash leaves no gap. Nobody else may use the log yet.
func (s *Space) trim(end Position) error {
	oversized := func(f file) bool { return f.bytes() > s.fileBytes }
	for slices.ContainsFunc(s.ring.from(end), oversized) {
		last := &s.ring[len(s.ring)-1]
		if last.start <= end {
			return s.shorten(last, end-end%disk.SectorBytes+disk.SectorBytes)
		}
		s.ring = s.ring[:len(s.ring)-1]
		if err := s.remove(*last); err != nil {
			return err
		}
	}
	return nil
}

func (s *Space) shorten(f *file, end Position) error {
	s.bytes, f.end = s.bytes-int64(f.end-end), end
	if err := f.Truncate(f.bytes()); err != nil {
		return err
	}
	return f.Sync()
}
