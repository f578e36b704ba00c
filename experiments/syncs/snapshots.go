//go:build linux

package main

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A snapshotter writes a paced snapshot, and flushes it piece by piece.
type snapshotter struct {
	pieceBytes int
	ranged     bool // flush with sync_file_range, which leaves the drive's cache alone
	fresh      bool // write a new file and unlink the old one, rather than overwrite it
}

func (s *snapshotter) open(dir string) (write func(deadline time.Time) int64) {
	if s == nil {
		return func(time.Time) int64 { return 0 }
	}
	path, piece := filepath.Join(dir, "snapshot"), noise(s.pieceBytes)
	bytesPerSecond := float64(*snapshotMB) * 1e6
	preallocate(path, int(bytesPerSecond*turn.Seconds())+s.pieceBytes)
	return func(deadline time.Time) (written int64) {
		if s.fresh {
			check(os.Remove(path))
		}
		file := must(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
		defer file.Close()
		for start := time.Now(); time.Now().Before(deadline); {
			must(file.WriteAt(piece, written))
			check(s.flush(int(file.Fd()), written))
			written += int64(len(piece))
			time.Sleep(time.Until(start.Add(time.Duration(float64(written) / bytesPerSecond * 1e9))))
		}
		return written
	}
}

func (s *snapshotter) flush(fd int, offset int64) error {
	if s.ranged {
		return unix.SyncFileRange(fd, offset, int64(s.pieceBytes), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	return unix.Fdatasync(fd)
}
