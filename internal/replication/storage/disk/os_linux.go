package disk

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync leaves out the file's times, so that overwriting blocks that exist
// already does not wait for the file system's journal. Other systems keep
// os.File's Sync, which on macOS also empties the drive's cache.
func (f osFile) Sync() error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = conn.Control(func(fd uintptr) {
		for failure = unix.EINTR; failure == unix.EINTR; {
			failure = unix.Fdatasync(int(fd))
		}
	})
	if failure != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: failure}
	}
	return err
}
