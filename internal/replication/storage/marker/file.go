package marker

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// A file holds a Mark, and then the path of its folder. One small write replaces the Mark,
	// so a kill cannot tear it.
	markBytes = 24
	suffix    = ".marker"
	// abandonedAfter spares the marker of a folder that is just being swapped for a copy.
	abandonedAfter = time.Minute
)

// Place says which marker is meant.
type Place struct {
	// Dir holds the markers. Empty means DefaultDir.
	Dir string
	// Folder is the path of the replica's folder. A marker belongs to the path and not to the
	// contents, so that a copy which runs somewhere else does not move the original's.
	Folder string
	// Replica tells apart containers that share Dir, and each have their folder at the same path.
	Replica int
}

// DefaultDir is where this user's markers go, unless another place is named.
func DefaultDir() string {
	return filepath.Join(defaultParent(), fmt.Sprint("tallyhouse-", os.Geteuid()))
}

// File is a Marker that ends with the machine's boot.
type File struct {
	file *os.File
	mark Mark
}

// Open returns the marker of a folder that the caller has locked. It also deletes
// those of folders that no longer exist.
func Open(p Place) (*File, error) {
	path, folder, err := p.locate()
	if err != nil {
		return nil, err
	}
	sweep(filepath.Dir(path))
	f := new(File)
	if mark, owner, err := read(path); err == nil && owner == folder {
		f.mark = mark
	}
	if f.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	// This takes all the room that it will ever need, so that Set cannot run out.
	if _, err := f.file.Write(append(encode(f.mark), folder...)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Remove does to a marker what a reboot would.
func Remove(p Place) error {
	path, _, err := p.locate()
	if err == nil {
		err = removeBoth(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// removeBoth takes a marker's Stopwatch with it, if it has one.
func removeBoth(marker string) error {
	_ = os.Remove(stopwatchBeside(marker))
	return os.Remove(marker)
}

// Get implements Marker.
func (f *File) Get() Mark { return f.mark }

// Set implements Marker.
func (f *File) Set(mark Mark) error {
	if mark == f.mark {
		return nil
	}
	if _, err := f.file.WriteAt(encode(mark), 0); err != nil {
		return err
	}
	f.mark = mark
	return nil
}

// Close leaves the marker for the next process.
func (f *File) Close() error { return f.file.Close() }

// locate returns the paths of the marker and of its folder, once the place has been found fit.
func (p Place) locate() (path, folder string, err error) {
	if p.Dir == "" {
		p.Dir = DefaultDir()
	}
	if folder, err = filepath.Abs(p.Folder); err != nil {
		return "", "", err
	}
	if err := makePrivate(p.Dir); err != nil {
		return "", "", err
	}
	boot, err := bootOf(p.Dir)
	name := sha256.Sum256(fmt.Append(nil, boot, " ", p.Replica, " ", folder))
	return filepath.Join(p.Dir, fmt.Sprintf("%x%s", name[:16], suffix)), folder, err
}

// makePrivate refuses a directory in which another user could forge a marker.
func makePrivate(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; !info.IsDir() || int(owner) != os.Geteuid() || info.Mode().Perm()&0o002 != 0 {
		return fmt.Errorf("%s must be a directory of this user's, in which others cannot write", dir)
	}
	return nil
}

// sweep may fail without harm, so it reports nothing.
func sweep(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || filepath.Ext(entry.Name()) != suffix || time.Since(info.ModTime()) < abandonedAfter {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		_, folder, _ := read(path)
		if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
			_ = removeBoth(path)
		}
	}
}

func encode(m Mark) []byte {
	b := binary.LittleEndian.AppendUint64(make([]byte, 0, markBytes), m.Folder)
	b = binary.LittleEndian.AppendUint64(b, m.Incarnation)
	return binary.LittleEndian.AppendUint64(b, m.LogEnd)
}

func read(path string) (m Mark, folder string, err error) {
	b, err := os.ReadFile(path)
	if err != nil || len(b) < markBytes {
		return Mark{}, "", err
	}
	word := binary.LittleEndian.Uint64
	return Mark{word(b), word(b[8:]), word(b[16:])}, string(b[markBytes:]), nil
}
