package auth

import (
	"encoding/binary"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// writes follows which files of some folders have been written to, and not closed since.
type writes struct {
	mu         sync.Mutex
	events     int // -1 if the kernel gives none
	unfinished map[watchedFile]bool
}

type watchedFile struct {
	folder int32
	name   string
}

var writesToOthersFiles = sync.OnceValue(func() *writes {
	events, _ := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	return &writes{events: events, unfinished: map[watchedFile]bool{}}
})

// isUnfinished also begins to follow the file's folder.
func (w *writes) isUnfinished(path string) bool {
	const ends = unix.IN_CLOSE_WRITE | unix.IN_MOVE | unix.IN_DELETE
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return false
	}
	folder, err := unix.InotifyAddWatch(w.events, filepath.Dir(path), unix.IN_MODIFY|ends|unix.IN_EXCL_UNLINK)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readEvents()
	return err == nil && w.unfinished[watchedFile{int32(folder), filepath.Base(path)}]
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
	switch event {
	case unix.IN_MODIFY:
		w.unfinished[file] = true
	case unix.IN_Q_OVERFLOW: // a close may be among those that are lost
		clear(w.unfinished)
	default:
		delete(w.unfinished, file)
	}
}
