package limit

import (
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"
)

// Age returns how long ago the kernel got the end of a request that has been read, or zero if
// it does not say. After a pause of the process, that is long before the request was seen.
func Age(r *http.Request) (age time.Duration) {
	socket := socketOf(r)
	if socket == nil {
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

// socketOf returns nil unless the request came over TCP, through a Meter on a Listener.
func socketOf(r *http.Request) (socket *net.TCPConn) {
	if metered, ok := r.Context().Value(connKey{}).(*meteredConn); ok {
		if counted, ok := metered.Conn.(*countedConn); ok {
			socket, _ = counted.Conn.(*net.TCPConn)
		}
	}
	return socket
}
