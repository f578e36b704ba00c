package backup

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// writeOut waits until the disk has a file's data. Unlike a sync it does not commit the file
// system's journal, which a log on the same disk would wait for. So it makes nothing durable.
func writeOut(file *os.File) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) {
		return file.Sync()
	}
	return os.NewSyscallError("sync_file_range", err)
}
