package poll

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bell is an eventfd.
type bell int

func (b bell) ring()    { b.use(unix.SYS_WRITE) }
func (b bell) silence() { b.use(unix.SYS_READ) }

func (b bell) use(call uintptr) {
	count := uint64(1)
	unix.RawSyscall(call, uintptr(b), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

// await sleeps until one of the descriptors is ready, for so long at most. Like peek, it passes over a negative one.
func await(descriptors []unix.PollFd, d time.Duration) {
	timeout := unix.NsecToTimespec(int64(d))
	if _, err := unix.Ppoll(descriptors, &timeout, nil); err != nil && len(descriptors) > 0 {
		peek(descriptors)
	}
}

// peek finds out which are ready, without a word to Go's scheduler. If it cannot, it says that all are.
func peek(descriptors []unix.PollFd) {
	var timeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptors[0])), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	for i := 0; errno != 0 && i < len(descriptors); i++ {
		if descriptors[i].Fd >= 0 {
			descriptors[i].Revents = unix.POLLIN
		}
	}
}

const (
	// Go takes a goroutine that has slept only in the kernel for 10 ms for one that has run so long. It takes its
	// processor away, and then its monitor wakes every 20 µs for a while, which costs a tenth of a core.
	breathEvery = 5 * time.Millisecond
	// breathWhenBusy is for a thread that does not sleep, since with few threads the loop may be waiting for this one.
	breathWhenBusy = 2 * slice
)

// breath is when a goroutine last let the others run.
type breath time.Duration

// take lets them if that was so long ago, and returns the time.
func (b *breath) take(every time.Duration) time.Duration {
	if at := now(); at-time.Duration(*b) < every {
		return at
	}
	runtime.Gosched()
	*b = breath(now())
	return time.Duration(*b)
}

// yielding keeps two threads from taking each other for work, and so never sleeping.
var yielding sync.Mutex

// letOthersRun reports whether any seems to have.
func letOthersRun() bool {
	const emptyYield = 5 * time.Microsecond
	if !yielding.TryLock() {
		return false
	}
	defer yielding.Unlock()
	began := now()
	runtime.Gosched()
	return now()-began > emptyYield
}
