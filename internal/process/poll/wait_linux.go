package poll

import (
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

// await sleeps until one of the descriptors is ready, for so long at most.
func await(descriptors []unix.PollFd, d time.Duration) {
	timeout := unix.NsecToTimespec(int64(d))
	unix.Ppoll(descriptors, &timeout, nil)
}

// peek finds out which are ready, without a word to Go's scheduler. If it cannot, it says that all are.
func peek(descriptors []unix.PollFd) {
	var timeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptors[0])), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	for i := 0; errno != 0 && i < len(descriptors); i++ {
		descriptors[i].Revents = unix.POLLIN
	}
}
