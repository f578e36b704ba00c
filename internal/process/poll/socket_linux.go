package poll

import (
	"cmp"
	"errors"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const countUnread = unix.SIOCINQ

// socket makes its system calls without telling Go's scheduler. They cannot
// block, and telling would wake the thread that watches over calls that do.
type socket struct {
	fd int
	// control is where the kernel says when it received the latest bytes.
	control struct {
		header unix.Cmsghdr
		stamp  unix.Timespec
	}
	packets    packets
	backdating backdating
	heldBack   heldBack
}

// askForDates has the kernel date what a socket receives. A listener passes that on to its connections.
func askForDates(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }

func duplicate(conn net.Conn) (fd int, err error) {
	if w, ok := conn.(*Watched); ok {
		conn = w.TCPConn
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok { // a wrapper would be bypassed
		return 0, errors.ErrUnsupported
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	var failure error
	err = raw.Control(func(original uintptr) {
		askForDates(original)
		fd, failure = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 3)
	})
	return fd, cmp.Or(err, failure)
}

func (s *socket) receive(p []byte) (int, error) {
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
	message.SetControllen(int(unsafe.Sizeof(s.control)))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, errno
	}
	if message.Controllen == 0 {
		s.control.stamp = unix.Timespec{}
	}
	if n > 0 {
		s.packets.count(int(n), len(p))
		s.backdating.count(int(n), len(p))
	}
	return int(n), nil
}

func (s *socket) ageAt(at time.Time) time.Duration {
	if s.control.stamp.Sec == 0 {
		return 0
	}
	return max(0, time.Duration(at.UnixNano()-s.control.stamp.Nano()))
}

// send returns how much of p the kernel had room for.
func (s *socket) send(p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, os.NewSyscallError("write", errno)
}

func (s *socket) closeWrite() error { return unix.Shutdown(s.fd, unix.SHUT_WR) }

func closeSocket(fd int) { unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }
