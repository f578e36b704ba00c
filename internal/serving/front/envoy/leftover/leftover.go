// Package leftover keeps a copy of a process's unfinished work in files, for the process that takes its place if it is killed.
//
// Nothing is synced, so the files belong in memory: a disk could come back
// with an earlier version, and the work would then be done twice.
package leftover

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// spareChanges is how many more changes than items the file of items may hold.
const spareChanges = 4096

// Files has items by their serial numbers, which begin at 1. Only Count is safe for concurrent use.
type Files[T any] struct {
	// Count is the caller's measure of its work, with that which it has no time or no room to write down.
	Count *atomic.Int64

	path string
	// counted holds Count and the lock. items is nil unless it holds every change.
	counted, items *os.File
	buffer         *bufio.Writer
	encoder        *gob.Encoder
	changes        int
}

// Change is stored whole or not at all.
type Change[T any] struct {
	// Item, unless nil, is now that of Serial.
	Serial uint64
	Item   *T
	// Removed is the serial number of an item that is gone, or zero.
	Removed uint64
}

// Open takes the files of that name which no running process has, and returns the items that
// they hold, oldest first. Rewrite must follow.
func Open[T any](name string) (*Files[T], []T, error) {
	for n := 0; ; n++ { // containers may share both the folder and the name
		f := &Files[T]{path: fmt.Sprint(name, "-", n)}
		if err := f.lock(); errors.Is(err, unix.EWOULDBLOCK) {
			continue
		} else if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", f.path, err)
		}
		items, err := f.read()
		return f, items, err
	}
}

func (f *Files[T]) lock() (err error) {
	if f.counted, err = os.OpenFile(f.path+".count", os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			f.counted.Close()
		}
	}()
	if err := unix.Flock(int(f.counted.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return err
	}
	// The write takes the page, for which there might be no room once it is mapped.
	var count [8]byte
	if _, err := f.counted.ReadAt(count[:], 0); err != nil && err != io.EOF {
		return err
	}
	if _, err := f.counted.WriteAt(count[:], 0); err != nil {
		return err
	}
	page, err := unix.Mmap(int(f.counted.Fd()), 0, len(count), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		f.Count = (*atomic.Int64)(unsafe.Pointer(&page[0])) // never unmapped, so that it may be used after Close
	}
	return err
}

// read returns no item of a file that is damaged, since the damage may hide its removal.
func (f *Files[T]) read() (oldestFirst []T, err error) {
	file, err := os.Open(f.path + ".items")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	items := map[uint64]T{}
	for decoder := gob.NewDecoder(file); ; {
		var c Change[T]
		if err := decoder.Decode(&c); err == io.EOF || err == io.ErrUnexpectedEOF { // a kill can cut the last one short
			break
		} else if err != nil {
			return nil, nil
		}
		if delete(items, c.Removed); c.Item != nil {
			items[c.Serial] = *c.Item
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(items)) {
		oldestFirst = append(oldestFirst, items[serial])
	}
	return oldestFirst, nil
}

// IsCurrent reports whether the next process would find the items as they are now. Otherwise it would find none.
func (f *Files[T]) IsCurrent() bool { return f.items != nil }

// IsOvergrown reports whether it is time to Rewrite so many items.
func (f *Files[T]) IsOvergrown(items int) bool { return f.changes > 2*items+spareChanges }

// Append needs files that are current. If it fails, they no longer are.
func (f *Files[T]) Append(c Change[T]) error {
	f.changes++
	return f.dropAfter(cmp.Or(f.encoder.Encode(c), f.buffer.Flush()))
}

// Rewrite replaces all items at once. The files are current if it succeeds, and only then.
func (f *Files[T]) Rewrite(items iter.Seq2[uint64, *T]) error {
	next, err := os.OpenFile(f.path+".next", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return f.dropAfter(err)
	}
	f.items.Close()
	f.items, f.buffer, f.changes = next, bufio.NewWriter(next), 0
	f.encoder = gob.NewEncoder(f.buffer)
	for serial, item := range items {
		f.changes++
		err = cmp.Or(err, f.encoder.Encode(Change[T]{Serial: serial, Item: item}))
	}
	if err = cmp.Or(err, f.buffer.Flush()); err == nil {
		err = os.Rename(f.path+".next", f.path+".items")
	}
	return f.dropAfter(err)
}

// dropAfter leaves no file that lacks a change.
func (f *Files[T]) dropAfter(failure error) error {
	if failure != nil {
		f.dropItems()
	}
	return failure
}

func (f *Files[T]) dropItems() {
	f.items.Close()
	f.items = nil
	os.Remove(f.path + ".items")
	os.Remove(f.path + ".next")
}

// Close leaves the files to the next process, or removes them if Count is zero.
func (f *Files[T]) Close() {
	if f.Count.Load() == 0 {
		f.dropItems()
		os.Remove(f.path + ".count")
	}
	f.items.Close()
	unix.Flock(int(f.counted.Fd()), unix.LOCK_UN) // the mapping would keep it
	f.counted.Close()
}
