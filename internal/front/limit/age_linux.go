package limit

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// age returns how long ago the kernel last got input on a socket, or zero if it does not say.
func age(conn net.Conn) (age time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if info := infoOf(socket); info != nil {
		age = time.Duration(info.Last_data_recv) * time.Millisecond
	}
	return age
}

// infoOf returns nil if the kernel does not say.
func infoOf(socket syscall.Conn) (info *unix.TCPInfo) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = got
			}
		})
	}
	return info
}
