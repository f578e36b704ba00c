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
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return age
}
