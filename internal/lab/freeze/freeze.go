// Package freeze stops a replica in the middle of some work on its disk, so that a power cut
// which comes seconds later still strikes that work. See scripts/power-cuts.
package freeze

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Folder wraps a folder. Once the file at aimPath holds the name of a function and a count, such
// as "checkpoint.(*delta).step 3", the process stops for good just after that function has changed
// or synced the folder so many more times. It logs a line that says so.
func Folder(inner disk.Folder, aimPath string) disk.Folder {
	return &folder{Folder: inner, aimPath: aimPath, stop: func(where string) {
		log.Print("frozen in ", where)
		syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		select {} // the signal may take a moment to reach this thread
	}}
}

type folder struct {
	disk.Folder
	aimPath string
	stop    func(where string)

	mu sync.Mutex
	// seen counts the operations that have matched the aim since it was set.
	aim  string
	seen int
}

// after notes an operation that has returned, and passes its error on.
func (f *folder) after(operation, name string, err error) error {
	if function, reached := f.count(); reached {
		f.stop(fmt.Sprintf("%s after %s %s", function, operation, name))
	}
	return err
}

func (f *folder) count() (function string, reached bool) {
	text, _ := os.ReadFile(f.aimPath) // a missing or half-written file aims at nothing
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.aim != string(text) {
		f.aim, f.seen = string(text), 0
	}
	var wanted int
	if _, err := fmt.Sscan(f.aim, &function, &wanted); err != nil || !isCalledBy(function) {
		return "", false
	}
	f.seen++
	return function, f.seen == wanted
}

func isCalledBy(function string) bool {
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); strings.HasSuffix(frame.Function, function) {
			return true
		}
	}
	return false
}

func (f *folder) Open(name string) (disk.File, error) {
	inner, err := f.Folder.Open(name)
	if err != nil {
		return nil, err
	}
	return &file{inner, f, name}, nil
}

func (f *folder) Create(name string) (disk.File, error) {
	inner, err := f.Folder.Create(name)
	if err != nil {
		return nil, err
	}
	return &file{inner, f, name}, f.after("creating", name, nil)
}

func (f *folder) Rename(from, to string) error {
	return f.after("renaming", from, f.Folder.Rename(from, to))
}

func (f *folder) Sync() error { return f.after("syncing", "the folder", f.Folder.Sync()) }

type file struct {
	disk.File
	folder *folder
	name   string
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, f.folder.after("writing", f.name, err)
}

func (f *file) Sync() error { return f.folder.after("syncing", f.name, f.File.Sync()) }
