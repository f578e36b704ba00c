package auth

import (
	"encoding/binary"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// writes follows which files have been written to, and not closed since.
//
// A change of a file's time alone is reported as a write too, and no close follows it. The file's times tell
// the two apart, since a write sets both to the same moment. Opens cannot be counted, for the kernel merges equal events.
type writes struct {
	mu     sync.Mutex
	events int // -1 if the kernel gives none
	states map[watchedFile]writeState
	// finished has what each path held when it last had no writer.
	finished map[string]digest
}

// watchedFile has a name if the watch is its folder's.
type watchedFile struct {
	watch int32
	name  string
}

// writeState says how far a file has come since its last writer closed it.
type writeState int

const (
	closed   writeState = iota
	opened              // by a reader or a writer
	modified            // or only given a time
	written
)

var writesToOthersFiles = sync.OnceValue(func() *writes {
	events, _ := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	return &writes{events: events, states: map[watchedFile]writeState{}, finished: map[string]digest{}}
})

// isUnfinished also begins to follow the file, for writes by any of its names, and its folder, for a file that takes its place.
func (w *writes) isUnfinished(path string, content digest) bool {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	itself, inFolder := w.follow(target, ""), w.follow(filepath.Dir(target), filepath.Base(target))
	w.readEvents()
	var stat unix.Stat_t
	wasGivenATime := unix.Stat(target, &stat) == nil && stat.Mtim != stat.Ctim
	for _, file := range []watchedFile{itself, inFolder} {
		if w.states[file] == modified && wasGivenATime {
			w.states[file] = opened
		} else if w.states[file] == modified {
			w.states[file] = written
		}
	}
	if w.states[itself] != written && w.states[inFolder] != written {
		w.finished[path] = content
	}
	return w.finished[path] != content
}

func (w *writes) follow(path, name string) watchedFile {
	const events = unix.IN_OPEN | unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_CLOSE_WRITE | unix.IN_MOVE | unix.IN_DELETE | unix.IN_EXCL_UNLINK
	watch, _ := unix.InotifyAddWatch(w.events, path, events) // without one, no write is seen
	file := watchedFile{int32(watch), name}
	if _, isFollowed := w.states[file]; !isFollowed {
		w.states[file] = opened // a writer may have come before
	}
	return file
}

func (w *writes) readEvents() {
	var buffer [4096]byte
	for {
		n, _ := unix.Read(w.events, buffer[:])
		if n <= 0 {
			return
		}
		for rest := buffer[:n]; len(rest) > 0; {
			var event unix.InotifyEvent
			head, _ := binary.Decode(rest, binary.NativeEndian, &event) // the kernel gives only whole ones
			end := head + int(event.Len)
			w.note(event.Mask, watchedFile{event.Wd, unix.ByteSliceToString(rest[head:end])})
			rest = rest[end:]
		}
	}
}

func (w *writes) note(event uint32, file watchedFile) {
	switch state, isFollowed := w.states[file]; {
	case event == unix.IN_Q_OVERFLOW: // a close may be among those that are lost
		clear(w.states)
	case !isFollowed, event == unix.IN_IGNORED:
		delete(w.states, file)
	case event == unix.IN_OPEN:
		w.states[file] = max(state, opened)
	case event == unix.IN_MODIFY && state == opened:
		w.states[file] = modified
	case event == unix.IN_ATTRIB && state == modified: // its times no longer tell
		w.states[file] = written
	case event != unix.IN_MODIFY && event != unix.IN_ATTRIB:
		w.states[file] = closed
	}
}
