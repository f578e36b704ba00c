package thread

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// lowerPriority gives the calling goroutine a thread of its own, which gets about
// a tenth of a core that another wants too. It cannot be undone without privileges.
func lowerPriority() {
	const niceness = 10
	runtime.LockOSThread()
	thread := unix.Gettid()
	// The kernel answers with 20 less the nice value. If it refuses, only the gain is lost.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, 20-priority+niceness)
	}
}

func currentID() int64 { return int64(unix.Gettid()) }

// yield tells Go that it may block, so that a collection does not wait for this thread.
func yield() { unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// Hasten asks for short time slices for all the process's threads, and so for those that they start.
// They get no more of a busy core than before, but get it sooner after they wake, in place of waiting for
// others' long slices to end. It needs no privileges, and kernels before 6.12 ignore it.
func Hasten() {
	const shortestSlice = 100 * time.Microsecond
	for range 2 { // a thread may have been started meanwhile, by one that came later in the list
		for _, id := range threadIDs() {
			// An operator's own policy and nice value stay. If the kernel refuses, only the gain is lost.
			if attr, err := unix.SchedGetAttr(int(id), 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(shortestSlice)
				_ = unix.SchedSetAttr(int(id), attr, 0)
			}
		}
	}
}
