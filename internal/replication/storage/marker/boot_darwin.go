package marker

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const sinceBoot = unix.CLOCK_MONOTONIC_RAW

func uptimeOffset(time.Duration) time.Duration { return 0 }

func defaultParent() string { return os.TempDir() }

// bootOf names this boot. macOS has no file system in memory, so the markers of earlier boots
// are still there, and are told apart by their names.
func bootOf(string) (string, error) { return bootID() }

func bootID() (string, error) { return syscall.Sysctl("kern.bootsessionuuid") }
