package poll

import (
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Bare is a connection that has been accepted and no more. To take one and close it costs far less than
// with package net, which registers it and sets five options. Its owner must call Conn or Close, once.
type Bare struct {
	fd       int
	listener *watchedListener
	emptyAt  time.Duration
}

// AcceptBare never waits. It reports false if no connection does, or for any error, which Accept will meet as well.
func (l *watchedListener) AcceptBare() (b Bare, ok bool) {
	at := now()
	l.raw.Control(func(port uintptr) {
		fd, _, err := unix.Accept4(int(port), unix.SOCK_CLOEXEC)
		if b, ok = (Bare{fd, l, l.emptyAt}), err == nil; err == unix.EAGAIN {
			l.emptyAt = at
		}
	})
	return b, ok
}

// Info returns nil if the kernel does not say.
func (b Bare) Info() *unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(b.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return nil
	}
	return info
}

// Close leaves its input unread.
func (b Bare) Close() { unix.Close(b.fd) }

// Conn returns what Accept would have. It fails if the connection has been reset.
func (b Bare) Conn() (net.Conn, error) {
	file := os.NewFile(uintptr(b.fd), "connection")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok || conn.RemoteAddr() == nil {
		conn.Close()
		return nil, unix.ENOTCONN
	}
	return b.listener.watch(tcp, b.emptyAt)
}
