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
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, port, 0, 0, unix.SOCK_CLOEXEC, 0, 0)
		if b, ok = (Bare{int(fd), l, l.emptyAt}), errno == 0; errno == unix.EAGAIN {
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

// Census asks about many connections in one system call. Its zero value is ready for use.
type Census struct {
	descriptors []unix.PollFd
	left        []bool
}

// HaveLeft says of each whether its client has closed its side. The answer lasts until the next call.
func (c *Census) HaveLeft(all ...Bare) []bool {
	c.descriptors, c.left = c.descriptors[:0], c.left[:0]
	for _, b := range all {
		c.descriptors = append(c.descriptors, unix.PollFd{Fd: int32(b.fd), Events: unix.POLLRDHUP})
	}
	_, err := unix.Poll(c.descriptors, 0)
	for _, d := range c.descriptors {
		c.left = append(c.left, err == nil && d.Revents != 0)
	}
	return c.left
}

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
