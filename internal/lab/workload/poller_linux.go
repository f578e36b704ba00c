package workload

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller waits for sockets to become readable, with a timeout in nanoseconds.
type poller struct {
	fd     int
	events []unix.EpollEvent // one for each socket, so that a look misses none
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd}, err
}

func (p *poller) add(fd int) error {
	p.events = append(p.events, unix.EpollEvent{})
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// remove must precede closing: a child between fork and exec shares the socket.
func (p *poller) remove(fd int) {
	if unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) == nil {
		p.events = p.events[:len(p.events)-1]
	}
}

// wait appends the readable sockets. An interrupted wait finds none.
func (p *poller) wait(ready []int, timeout time.Duration) []int {
	if timeout > 0 {
		// epoll_wait counts in milliseconds, and epoll_pwait2 is not everywhere.
		spec := unix.NsecToTimespec(int64(timeout))
		if n, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, &spec, nil); n <= 0 {
			return ready
		}
	}
	n, _ := unix.EpollWait(p.fd, p.events, 0)
	for _, event := range p.events[:max(n, 0)] {
		ready = append(ready, int(event.Fd))
	}
	return ready
}

// doze is not ended by a reply, so no server on this machine has to wake the thread.
func doze(d time.Duration) {
	if spec := unix.NsecToTimespec(int64(d)); d > 0 {
		unix.Nanosleep(&spec, nil)
	}
}

func send(fd int, p []byte) (int, error)    { return transfer(unix.SYS_SENDTO, fd, p) }
func receive(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p) }

// transfer cannot block, so it passes by Go's scheduler, and the kernel's layer for files.
func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
