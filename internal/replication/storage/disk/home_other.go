//go:build !linux

package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// describeHome tells only a copy of the files from the original.
func describeHome(lock string) string {
	var file unix.Stat_t
	if unix.Stat(lock, &file) != nil {
		return ""
	}
	return fmt.Sprint(file.Ino)
}
