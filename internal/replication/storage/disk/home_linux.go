package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// describeHome gathers what outlasts a reboot and not a copy: when the lock was made, which
// a copy of the files changes, and the names of the machine, its network card and the drive, which a copy of the blocks does.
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
	return made + string(machine) + firstCard("/sys/class/net") + serialOf(fmt.Sprintf("/sys/dev/block/%d:%d", file.Dev_major, file.Dev_minor))
}

// firstCard returns the address that came with the network card in the first slot. A clone of a whole virtual machine
// needs its own, or it could not share a network with the original. Later cards come and go, and so do a container's interfaces.
func firstCard(interfaces string) (address string) {
	const permanent = "0\n"
	entries, _ := os.ReadDir(interfaces)
	first := ""
	for _, entry := range entries {
		dir := filepath.Join(interfaces, entry.Name())
		slot, err := filepath.EvalSymlinks(filepath.Join(dir, "device"))
		kind, _ := os.ReadFile(filepath.Join(dir, "addr_assign_type"))
		if err == nil && string(kind) == permanent && (first == "" || slot < first) {
			found, _ := os.ReadFile(filepath.Join(dir, "address"))
			first, address = slot, string(found)
		}
	}
	return address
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
