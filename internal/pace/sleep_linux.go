package pace

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleep goes to the kernel, because Go's timers can be a millisecond late. It
// does not tell the scheduler, which would wake another thread to stand in. A
// signal from the collector cuts it short, which is as it should be.
func sleep(d time.Duration) {
	t := unix.NsecToTimespec(int64(d))
	if runtime.GOMAXPROCS(0) <= 2 { // the others cannot spare this thread's share
		unix.Nanosleep(&t, nil)
		return
	}
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
}
