package wal

import (
	"errors"
	"fmt"
	"sort"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

const (
	namePrefix  = "log-"
	newFileName = namePrefix + "draft"
)

// A file holds the stream from start up to end. It has its full size, durably,
// before it gets its name.
type file struct {
	disk.File
	start, end Position
}

func (f file) bytes() int64 { return int64(f.end - f.start) }

func fileName(start Position) string { return fmt.Sprintf("%s%016x", namePrefix, start) }

func parseFileName(name string) (start Position, ok bool) {
	start, err := strconv.ParseUint(strings.TrimPrefix(name, namePrefix), 16, 63)
	return start, err == nil && name == fileName(start)
}

// A ring is files in order, without gaps once Replay has checked it. Elements
// are never overwritten, so a copy of the slice may be used without a lock.
type ring []file

func (r ring) start() Position {
	if len(r) == 0 {
		return 0
	}
	return r[0].start
}

func (r ring) end() Position {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].end
}

// from returns the file that holds at, and those after it.
func (r ring) from(at Position) ring {
	return r[sort.Search(len(r), func(i int) bool { return r[i].end > at }):]
}

// each cuts p, which belongs at at, into the parts that fall in each file.
func (r ring) each(p []byte, at Position, do func(f disk.File, part []byte, offset int64) error) error {
	for r = r.from(at); len(p) > 0; r = r[1:] {
		n := min(Position(len(p)), r[0].end-at)
		if err := do(r[0].File, p[:n], int64(at-r[0].start)); err != nil {
			return err
		}
		p, at = p[n:], at+n
	}
	return nil
}

func (r ring) read(p []byte, at Position) error { return r.each(p, at, disk.ReadFull) }

func (r ring) write(p []byte, at Position) error {
	return r.each(p, at, func(f disk.File, part []byte, offset int64) error {
		_, err := f.WriteAt(part, offset)
		return err
	})
}

// sync syncs the files that hold anything from from up to until.
func (r ring) sync(from, until Position) error {
	for r = r.from(from); len(r) > 0 && r[0].start < until; r = r[1:] {
		if err := r[0].Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Space) openFiles() error {
	// This also syncs the folder. A killed process may have left a name that is
	// visible and not durable, and we are about to rely on what we see.
	if err := disk.RemoveAll(s.folder, isDraft); err != nil {
		return err
	}
	return s.openRing()
}

func (s *Space) openRing() error {
	names, err := s.folder.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if start, ok := parseFileName(name); ok {
			if err := s.openFile(name, start); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Space) openFile(name string, start Position) error {
	handle, err := s.folder.Open(name)
	if err != nil {
		return err
	}
	size, err := handle.Size()
	s.ring = append(s.ring, file{handle, start, start + Position(size)})
	s.bytes += size
	if err == nil && (size == 0 || size%disk.SectorBytes != 0 || start%disk.SectorBytes != 0) {
		return fmt.Errorf("%s has %d bytes: %w", name, size, ErrDamaged)
	}
	return err
}

// checkFiles requires an unbroken run of files from from to the last. A gap
// before from has cost nothing needed, and the files behind it are removed.
func (s *Space) checkFiles(from Position) error {
	first := len(s.ring) - 1
	for first > 0 && s.ring[first-1].end == s.ring[first].start {
		first--
	}
	if from < s.ring[first].start || from >= s.ring.end() || from%headerBytes != 0 {
		return fmt.Errorf("the log from position %d lacks a file: %w", from, ErrDamaged)
	}
	for range first {
		if err := s.removeOldest(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Space) close() (err error) {
	s.growing.Lock()
	defer s.growing.Unlock()
	if s.newFile != nil {
		err = s.newFile.Close()
	}
	files, _ := s.view()
	for _, f := range files {
		err = errors.Join(err, f.Close())
	}
	return err
}
