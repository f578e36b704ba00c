package disk

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync leaves out the file's times, so that overwriting blocks that exist
// already does not wait for the file system's journal. Other systems keep
// os.File's Sync, which on macOS also empties the drive's cache.
func (f osFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

// WriteBack leaves out the file's size and the places of its blocks.
func (f osFile) WriteBack() error {
	err := f.call("sync_file_range", func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
	if errors.Is(err, errors.ErrUnsupported) { // as in some sandboxes
		return f.Sync()
	}
	return err
}

// Reload drops the file's pages from the kernel's cache.
func (f osFile) Reload() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return f.call("fadvise", func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}

func (f osFile) call(name string, syscall func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = conn.Control(func(fd uintptr) {
		for failure = unix.EINTR; failure == unix.EINTR; {
			failure = syscall(int(fd))
		}
	})
	if failure != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: failure}
	}
	return err
}
