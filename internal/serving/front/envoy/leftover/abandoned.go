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
	// IsExact is false if they are the saved ones. Anything may have happened to those since.
	IsExact bool
	Count   int64
	// WasCutOff means that the machine went down before the process closed its files, so its last work may be in neither Items nor Count.
	WasCutOff bool
	// Touched is about when the process ended.
	Touched time.Time

	path    string
	counted *os.File
}

// Abandoned yields the work of a place which no running process has. Nobody else gets it until the loop goes on.
func Abandoned[T any](in Place) iter.Seq[*Work[T]] {
	return func(yield func(*Work[T]) bool) {
		folder := filepath.Dir(in.Path)
		entries, _ := os.ReadDir(folder)
		for _, entry := range entries {
			path := filepath.Join(folder, entry.Name())
			if !strings.HasPrefix(path, in.Path+"-") || !strings.HasSuffix(path, ".count") {
				continue
			}
			if !visit(path, strings.HasPrefix(path, in.prefixInThisBoot()), yield) {
				return
			}
		}
	}
}

func visit[T any](path string, isOfThisBoot bool, yield func(*Work[T]) bool) (goOn bool) {
	counted, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return true
	}
	defer counted.Close()
	w := &Work[T]{path: strings.TrimSuffix(path, ".count"), counted: counted}
	if lock(counted) != nil {
		return true
	}
	_ = binary.Read(counted, binary.NativeEndian, &w.Count) // a reboot can leave it empty
	if info, err := counted.Stat(); err == nil {
		w.Touched = info.ModTime()
	}
	if isOfThisBoot {
		w.Items, w.IsExact = read[T](w.ItemsPath())
	} else {
		_, err := os.Stat(w.path + ".unsaved")
		w.WasCutOff = err == nil
	}
	if !w.IsExact {
		w.Items = readSaved[T](w.path + ".saved")
	}
	return yield(w)
}

// ItemsPath is that of its Files.
func (w *Work[T]) ItemsPath() string { return w.path + ".items" }

// Take gives each item to adopt, unless somebody else has removed the exact ones first. Discard must follow.
// If this process is killed meanwhile, the next finds only the count and the saved items, so none passes for exact twice.
func (w *Work[T]) Take(adopt func(*T)) {
	isOurs := os.Remove(w.ItemsPath()) == nil
	if isOurs || !w.IsExact {
		for _, item := range w.Items {
			adopt(&item)
		}
	}
}

// Discard removes the files.
func (w *Work[T]) Discard() {
	for _, ending := range []string{".next", ".saving", ".saved", ".unsaved", ".count"} {
		os.Remove(w.path + ending)
	}
	_ = syncFolderOf(w.path)              // or a reboot has them counted again
	w.counted.WriteAt(make([]byte, 8), 0) // for a process that has opened it, and is about to lock it
}

// read returns no item of a file that is damaged, since the damage may hide its removal.
func read[T any](path string) (oldestFirst []T, isSound bool) {
	file, err := os.Open(path)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	items := map[uint64]T{}
	for decoder := gob.NewDecoder(file); ; {
		var c Change[T]
		if err := decoder.Decode(&c); err == io.EOF || err == io.ErrUnexpectedEOF { // a kill can cut the last one short
			break
		} else if err != nil {
			return nil, false
		}
		if delete(items, c.Removed); c.Item != nil {
			items[c.Serial] = *c.Item
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(items)) {
		oldestFirst = append(oldestFirst, items[serial])
	}
	return oldestFirst, true
}
