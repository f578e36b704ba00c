package thread

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// LowerPriority gives the calling goroutine a thread of its own, which gets about
// a tenth of a core that another wants too. It cannot be undone without privileges.
func LowerPriority() {
	const niceness = 10
	runtime.LockOSThread()
	thread := unix.Gettid()
	// The kernel answers with 20 less the nice value. If it refuses, only the gain is lost.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, 20-priority+niceness)
	}
}
