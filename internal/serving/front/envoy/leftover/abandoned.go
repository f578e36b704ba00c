package leftover

import (
	"encoding/binary"
	"encoding/gob"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Work is what a process that has ended left in its Files.
type Work[T any] struct {
	// Items has the oldest first.
	Items []T
	Count int64
	// Touched is about when the process ended.
	Touched time.Time

	path    string
	counted *os.File
}

// Abandoned yields the work of that name which no running process has. Nobody else gets it until the loop goes on.
func Abandoned[T any](name string) iter.Seq[*Work[T]] {
	return func(yield func(*Work[T]) bool) {
		paths, _ := filepath.Glob(name + "-*.count")
		for _, path := range paths {
			if !visit(path, yield) {
				return
			}
		}
	}
}

func visit[T any](path string, yield func(*Work[T]) bool) (goOn bool) {
	counted, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return true
	}
	defer counted.Close()
	w := &Work[T]{path: strings.TrimSuffix(path, ".count"), counted: counted}
	if lock(counted) != nil || binary.Read(counted, binary.NativeEndian, &w.Count) != nil {
		return true
	}
	if info, err := counted.Stat(); err == nil {
		w.Touched = info.ModTime()
	}
	w.Items = read[T](w.ItemsPath())
	return yield(w)
}

// ItemsPath is that of its Files.
func (w *Work[T]) ItemsPath() string { return w.path + ".items" }

// Take removes the files, and gives each item to adopt, unless somebody else has removed those first.
// If this process is killed meanwhile, the next finds the count but no items, so none is adopted twice.
func (w *Work[T]) Take(adopt func(*T)) {
	if os.Remove(w.ItemsPath()) == nil {
		for _, item := range w.Items {
			adopt(&item)
		}
	}
	os.Remove(w.path + ".next")
	os.Remove(w.path + ".count")
	w.counted.WriteAt(make([]byte, 8), 0) // for a process that has opened it, and is about to lock it
}

// read returns no item of a file that is damaged, since the damage may hide its removal.
func read[T any](path string) (oldestFirst []T) {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	items := map[uint64]T{}
	for decoder := gob.NewDecoder(file); ; {
		var c Change[T]
		if err := decoder.Decode(&c); err == io.EOF || err == io.ErrUnexpectedEOF { // a kill can cut the last one short
			break
		} else if err != nil {
			return nil
		}
		if delete(items, c.Removed); c.Item != nil {
			items[c.Serial] = *c.Item
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(items)) {
		oldestFirst = append(oldestFirst, items[serial])
	}
	return oldestFirst
}
