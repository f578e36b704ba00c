package backup

import (
	"io"
	"time"
)

const (
	// leastPieceBytes delays a log on the same disk by little more than one of its own syncs.
	leastPieceBytes = 256 << 10
	// leastBytesPerSecond keeps up with the merge that a backup follows. Otherwise the next would end it.
	leastBytesPerSecond = 128 << 20
)

// steadyFile sends a file to the disk piece by piece.
//
// Left alone, the kernel would gather a whole backup and write it in one go, and a replica's
// log on the same disk would wait behind that for seconds. Pieces grow only on a disk
// whose quickest sync is slow, since a busy one must not be given more at once.
type steadyFile struct {
	file io.Writer
	// sync waits until the disk has what was written.
	sync         func() error
	unsynced     int
	quickestSync time.Duration
}

func (f *steadyFile) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		room := max(f.pieceBytes()-f.unsynced, 0)
		var n int
		n, err = f.file.Write(p[written:min(written+room, len(p))])
		if written, f.unsynced = written+n, f.unsynced+n; err == nil && n == room {
			err = f.endPiece()
		}
	}
	return written, err
}

func (f *steadyFile) pieceBytes() int {
	return max(leastPieceBytes, int(f.quickestSync.Seconds()*leastBytesPerSecond))
}

func (f *steadyFile) endPiece() error {
	began := time.Now()
	err := f.sync()
	if took := time.Since(began); f.quickestSync == 0 || took < f.quickestSync {
		f.quickestSync = took
	}
	f.unsynced = 0
	return err
}
