package limit

import (
	"syscall"

	"golang.org/x/sys/unix"
)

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
