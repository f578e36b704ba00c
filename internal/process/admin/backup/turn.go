package backup

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// longestTurn is far more than the few renames take.
const longestTurn = time.Minute

// takeTurn locks a path, and so keeps other backups from moving their files until it has ended. That removes the
// lock's file, which the next backup, of another user, might not be allowed to open.
func takeTurn(ctx context.Context, path string) (end func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(timeouts.LookEvery) {
		lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			return nil, err
		}
		if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil && isAt(path, lock) {
			return func() { os.Remove(path); lock.Close() }, nil
		}
		if lock.Close(); err != nil && err != unix.EWOULDBLOCK {
			return nil, fmt.Errorf("locking %s: %w", path, err)
		}
	}
	return nil, fmt.Errorf("another backup holds %s: %w. Nothing has been changed", path, ctx.Err())
}

// isAt reports that nobody has removed a file since it was opened.
func isAt(path string, file *os.File) bool {
	opened, _ := file.Stat()
	present, _ := os.Stat(path)
	return os.SameFile(opened, present)
}
