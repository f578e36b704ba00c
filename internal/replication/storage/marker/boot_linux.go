package marker

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const sinceBoot = unix.CLOCK_BOOTTIME

// offsetsFile is missing where the kernel has no time namespaces.
var offsetsFile = "/proc/self/timens_offsets"

// uptimeOffset is what a container's time namespace adds to the machine's uptime. The next container's may add something else.
// If that cannot be read, it returns the last that was.
func uptimeOffset(last time.Duration) time.Duration {
	offsets, _ := os.ReadFile(offsetsFile)
	for line := range strings.Lines(string(offsets)) {
		var seconds, rest time.Duration
		if _, err := fmt.Sscanf(line, "boottime %d %d", &seconds, &rest); err == nil {
			return seconds*time.Second + rest
		}
	}
	return last
}

func defaultParent() string { return "/dev/shm" }

// bootOf names only the virtual machine's generation, since it accepts only memory. A marker on a disk could be
// put back to an older copy together with its folder, and would then vouch for that.
func bootOf(dir string) (string, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return "", err
	}
	if kind := uint32(system.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return "", fmt.Errorf("%s is not in memory: markers need a tmpfs, such as /run or /dev/shm", dir)
	}
	if g := Generation(); g != 0 {
		return fmt.Sprint(g), nil
	}
	return "", nil
}

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
