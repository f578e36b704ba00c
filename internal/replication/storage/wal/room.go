package wal

import (
	"errors"
	"io/fs"
	"slices"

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

// Release says that no Replay will ever start before before. Files that end by
// then may be reused, but stay readable until they are. It does no I/O.
func (l *Log) Release(before Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.released = max(l.released, before)
}

// Keep says how much of the log is worth keeping. Once the ring has that many bytes, it reuses
// released files rather than grow. Until Keep is called, the ring grows to MaxBytes first. It
// does no I/O.
func (l *Log) Keep(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepBytes = bytes
}

// Limit is the furthest position at which a group may end, given what is released. It never
// falls while the log is open, and does no I/O.
func (l *Log) Limit() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	// The seal after the last group needs a place too.
	return l.ring.end() + Position(l.filesLeft()*l.fileBytes) - headerBytes
}

// filesLeft is how many files may be added to those that are needed. A larger file, left over
// from a higher bound, counts as if it had the present size. Otherwise it could take all the
// room, and the log could never be written far enough for that file to be released.
func (l *Log) filesLeft() int64 {
	room := l.maxBytes
	for _, f := range l.ring.from(l.reusableBefore()) {
		room -= min(f.bytes(), l.fileBytes)
	}
	return max(room, 0) / l.fileBytes
}

func (l *Log) reusableBefore() Position { return min(l.released, l.end) }

// A step is one small change to the set of files.
type step int

const (
	stepNone    step = iota
	stepFill         // add zeros to the new file, and name it once it is full
	stepRecycle      // rename the oldest file to be the next
	stepRemove       // delete the oldest file, which is a leftover of other Options
)

// stepToward chooses the next step toward a ring that holds position at.
func (l *Log) stepToward(at Position) step {
	reusable := len(l.ring) > 0 && l.ring[0].end <= l.reusableBefore()
	fits := l.bytes-l.newFileBytes+l.fileBytes <= l.maxBytes
	switch {
	case !l.replayed:
		return stepNone
	case reusable && l.bytes > l.maxBytes:
		return stepRemove
	case at < l.ring.end():
		return stepNone
	case l.newFileBytes > 0, reusable && fits && l.bytes < l.keepBytes, !reusable && l.filesLeft() > 0:
		return stepFill
	case !reusable:
		return stepNone
	case l.ring[0].bytes() != l.fileBytes:
		return stepRemove
	}
	return stepRecycle
}

func (l *Log) stepAhead() step {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stepToward(l.end + Position(spareFiles*l.fileBytes) - 1)
}

// WantsPrepare reports whether Prepare has something to do. It does no I/O.
func (l *Log) WantsPrepare() bool { return l.stepAhead() != stepNone }

// Prepare takes one small step toward having files ready ahead of the writer.
// A Write waits for it only when it has run out of files.
func (l *Log) Prepare() error {
	l.growing.Lock()
	defer l.growing.Unlock()
	return l.take(l.stepAhead(), l.fillNewFile)
}

// reach makes the ring hold position at, for a writer that cannot wait for zeros.
func (l *Log) reach(at Position) error {
	if files, _ := l.view(); at < files.end() {
		return nil
	}
	l.growing.Lock()
	defer l.growing.Unlock()
	for {
		l.mu.Lock()
		next := l.stepToward(at)
		l.mu.Unlock()
		if next == stepNone { // Limit has promised that this means success.
			return l.growFailure
		}
		if err := l.take(next, l.stretchNewFile); err != nil {
			return err
		}
	}
}

// take takes a step. It syncs the folder after every change of names, so that a crash cannot
// keep a later one without an earlier and leave a gap.
func (l *Log) take(next step, fill func() (added int64, err error)) error {
	if l.growFailure != nil {
		return l.growFailure
	}
	switch next {
	case stepFill:
		l.growFailure = l.growNewFile(fill)
	case stepRecycle:
		oldest := l.dropOldest()
		l.growFailure = l.enlist(oldest.File, fileName(oldest.start))
	case stepRemove:
		l.growFailure = l.removeOldest()
	}
	return l.growFailure
}

func (l *Log) growNewFile(fill func() (added int64, err error)) (err error) {
	if l.newFile == nil {
		if l.newFile, err = l.folder.Create(newFileName); err != nil {
			return err
		}
	}
	added, err := fill()
	if err != nil {
		return err
	}
	if err := l.newFile.Sync(); err != nil {
		return err
	}
	l.mu.Lock()
	l.bytes += added
	l.newFileBytes = (l.newFileBytes + added) % l.fileBytes
	l.mu.Unlock()
	if l.newFileBytes > 0 {
		return nil
	}
	full := l.newFile
	l.newFile = nil
	return l.enlist(full, newFileName)
}

func (l *Log) fillNewFile() (int64, error) {
	n, err := l.newFile.WriteAt(zeros[:min(fillBytes, l.fileBytes-l.newFileBytes)], l.newFileBytes)
	return int64(n), err
}

// stretchNewFile gives the file its size without writing zeros. Syncs in it are slower, but
// only until it is reused.
func (l *Log) stretchNewFile() (int64, error) {
	return l.fileBytes - l.newFileBytes, l.newFile.Truncate(l.fileBytes)
}

// enlist makes a file of fileBytes the last in the ring.
func (l *Log) enlist(handle disk.File, name string) error {
	files, _ := l.view()
	start := files.end()
	err := l.folder.Rename(name, fileName(start))
	if errors.Is(err, fs.ErrNotExist) { // somebody has removed it; it held nothing of use, and another is made
		handle.Close()
		l.forget(l.fileBytes)
		return nil
	}
	if err == nil {
		err = l.folder.Sync()
	}
	if err != nil {
		handle.Close()
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ring = append(l.ring, file{handle, start, start + Position(l.fileBytes)})
	return nil
}

// dropOldest takes the oldest file out of the ring. That is done before the file is touched, so
// that a reader who finds it changed can tell reuse from damage.
func (l *Log) dropOldest() file {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.ring[0]
	l.ring = l.ring[1:]
	return oldest
}

func (l *Log) removeOldest() error { return l.remove(l.dropOldest()) }

func (l *Log) remove(f file) error {
	f.Close()
	if err := l.folder.Remove(fileName(f.start)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.forget(f.bytes())
	return l.folder.Sync()
}

// forget stops counting a file that is gone.
func (l *Log) forget(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes -= bytes
}

// trim gives up the unwritten part of files that are left from a higher bound,
// or else they would stay until the log had been written through them. It goes
// from the back, so that a crash leaves no gap. Nobody else may use the log yet.
func (l *Log) trim(end Position) error {
	oversized := func(f file) bool { return f.bytes() > l.fileBytes }
	for slices.ContainsFunc(l.ring.from(end), oversized) {
		last := &l.ring[len(l.ring)-1]
		if last.start <= end {
			return l.shorten(last, end-end%disk.SectorBytes+disk.SectorBytes)
		}
		l.ring = l.ring[:len(l.ring)-1]
		if err := l.remove(*last); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) shorten(f *file, end Position) error {
	l.bytes, f.end = l.bytes-int64(f.end-end), end
	if err := f.Truncate(f.bytes()); err != nil {
		return err
	}
	return f.Sync()
}
