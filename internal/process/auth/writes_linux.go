package auth

import (
	"encoding/binary"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// writes follows which files have been written to, and not closed since.
//
// A change of a file's time alone is reported as a write too, and no close follows it. So that
// counts only while somebody may have the file open, and its content has changed.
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

type writeState struct {
	// opens counts those who may have it open, since its last writer closed it.
	opens     int
	isWritten bool
}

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
	if !w.states[itself].isWritten && !w.states[inFolder].isWritten {
		w.finished[path] = content
	}
	return w.finished[path] != content
}

func (w *writes) follow(path, name string) watchedFile {
	const events = unix.IN_OPEN | unix.IN_MODIFY | unix.IN_CLOSE | unix.IN_MOVE | unix.IN_DELETE | unix.IN_EXCL_UNLINK
	watch, _ := unix.InotifyAddWatch(w.events, path, events) // without one, no write is seen
	file := watchedFile{int32(watch), name}
	if _, isFollowed := w.states[file]; !isFollowed {
		w.states[file] = writeState{opens: 2} // the caller, and a writer that may have come before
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
		w.states[file] = writeState{state.opens + 1, state.isWritten}
	case event == unix.IN_CLOSE_NOWRITE && state.opens > 1:
		w.states[file] = writeState{state.opens - 1, state.isWritten}
	case event == unix.IN_MODIFY:
		w.states[file] = writeState{state.opens, state.opens > 0}
	default:
		w.states[file] = writeState{}
	}
}
