package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// describeHome gathers what outlasts a reboot and not a copy: when the lock was made, which
// a copy of the files changes, and the machine's and the drive's own names, which a copy of the blocks does.
func describeHome(lock string) string {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, lock, 0, unix.STATX_INO|unix.STATX_BTIME, &file) != nil {
		return ""
	}
	made := fmt.Sprint(file.Ino)
	if file.Mask&unix.STATX_BTIME != 0 {
		made = fmt.Sprint(file.Btime.Sec, file.Btime.Nsec)
	}
	machine, _ := os.ReadFile("/etc/machine-id") // containers often have none
	return made + string(machine) + serialOf(fmt.Sprintf("/sys/dev/block/%d:%d", file.Dev_major, file.Dev_minor))
}

// serialOf returns that of a block device, or of the drive of which it is a partition, if it has one.
func serialOf(device string) string {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return ""
	}
	for _, drive := range []string{device, filepath.Dir(device)} {
		for _, name := range []string{"wwid", "device/wwid", "serial"} {
			if serial, _ := os.ReadFile(filepath.Join(drive, name)); len(serial) > 0 {
				return string(serial)
			}
		}
	}
	return ""
}
