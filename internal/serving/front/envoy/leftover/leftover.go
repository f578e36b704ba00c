// Package leftover keeps a copy of a process's unfinished work in files, for the process that takes its place if it is killed.
//
// The file of items follows every change, and is never synced. So it is exact, but only until the machine reboots.
// Now and then the process also saves a copy, which outlasts that. It may be out of date, so some of its work may have been done.
package leftover

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/gob"
	"iter"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// spareChanges is how many more changes than items the file of items may hold.
const spareChanges = 4096

// Place is where the processes that follow one another keep their files.
type Place struct {
	// Path begins the files' names.
	Path string
	// Boot names the machine's. It is empty if the files end with that, as in memory.
	Boot string
}

func (p Place) prefixInThisBoot() string { return p.Path + "-" + p.Boot }

// Files has items by their serial numbers, which begin at 1. Count is safe for concurrent
// use. Save, Touch and MarkUnsaved may run beside Append and Rewrite, but no other two calls may overlap.
type Files[T any] struct {
	// Count is the caller's measure of its work, with that which it has no time or no room to write down.
	Count *Count

	path string
	// counted holds Count and the lock. items is nil unless it holds every change.
	counted, items *os.File
	buffer         *bufio.Writer
	encoder        *gob.Encoder
	changes        int
	isMarked       bool
}

// Change is stored whole or not at all.
type Change[T any] struct {
	// Item, unless nil, is now that of Serial.
	Serial uint64
	Item   *T
	// Removed is the serial number of an item that is gone, or zero.
	Removed uint64
}

// Create makes files for this process in a place. Rewrite must follow.
func Create[T any](in Place) (*Files[T], error) {
	f := &Files[T]{Count: new(Count), path: in.prefixInThisBoot() + rand.Text()[:8]}
	return f, f.Renew()
}

// Renew makes the folder and the file of the count, if somebody has removed them. Rewrite must follow.
func (f *Files[T]) Renew() error {
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	counted, err := os.OpenFile(f.path+".next", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = cmp.Or(lock(counted), f.Count.keepIn(counted))
	if err == nil {
		err = os.Rename(counted.Name(), f.path+".count") // so nobody finds it before it is locked
	}
	if err != nil {
		counted.Close()
		os.Remove(counted.Name())
		return err
	}
	f.counted.Close()
	f.counted = counted
	f.isMarked = false
	return nil
}

func lock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// ItemsPath names the file of items. Whoever removes it once the process has ended is the only one to have them.
func (f *Files[T]) ItemsPath() string { return f.path + ".items" }

// Touch notes that the process still ran at some time. It fails with fs.ErrNotExist if the files need Renew.
func (f *Files[T]) Touch(now time.Time) error { return os.Chtimes(f.path+".count", now, now) }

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
		os.Remove(f.path + ".saved")
		os.Remove(f.path + ".count")
	}
	if os.Remove(f.path+".unsaved") == nil {
		_ = syncFolderOf(f.path)
	}
	f.items.Close()
	unix.Flock(int(f.counted.Fd()), unix.LOCK_UN) // the mapping would keep it
	f.counted.Close()
}
