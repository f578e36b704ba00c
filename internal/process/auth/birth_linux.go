package auth

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// birthOf returns the zero time if the file system does not tell.
func birthOf(file *os.File) time.Time {
	var stat unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}
