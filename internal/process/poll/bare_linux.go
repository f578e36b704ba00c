package poll

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Bare is a connection that has been accepted and no more. To take one and close it costs far less than
// with package net, which registers it and sets five options. Its owner must call Conn or Close, once.
type Bare struct {
	fd       int
	remote   netip.AddrPort
	listener *watchedListener
	emptyAt  time.Duration
}

// AcceptBare never waits. It reports false if no connection does, or for any error, which Accept will meet as well.
func (l *watchedListener) AcceptBare() (b Bare, ok bool) {
	at := now()
	l.raw.Control(func(port uintptr) {
		fd, remote, errno := askAddress(unix.SYS_ACCEPT4, port, unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK)
		if b, ok = (Bare{int(fd), remote, l, l.emptyAt}), errno == 0; errno == unix.EAGAIN {
			l.emptyAt = at
		}
	})
	return b, ok
}

// askAddress makes a system call that fills in an address, and cannot block.
func askAddress(call, fd, flags uintptr) (result uintptr, _ netip.AddrPort, errno unix.Errno) {
	var six unix.RawSockaddrInet6
	size := uint32(unsafe.Sizeof(six))
	result, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&six)), uintptr(unsafe.Pointer(&size)), flags, 0, 0)
	ip := netip.AddrFrom16(six.Addr).Unmap()
	if six.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&six)).Addr)
	}
	return result, netip.AddrPortFrom(ip, binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&six.Port))[:])), errno
}

// bequeathOptions gives a listener those that package net would set on each connection. A Bare inherits them.
func bequeathOptions(listener uintptr) {
	fd := int(listener)
	unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, wholeSeconds(keepAlive.Idle))
	unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, wholeSeconds(keepAlive.Interval))
	unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
}

func wholeSeconds(d time.Duration) int { return int((d + time.Second - 1) / time.Second) }

// From returns the client's address.
func (b Bare) From() netip.Addr { return b.remote.Addr() }

// Info returns nil if the kernel does not say.
func (b Bare) Info() *unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(b.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return nil
	}
	return info
}

// Close leaves its input unread.
func (b Bare) Close() { closeSocket(b.fd) }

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

// Conn returns a connection for that loop's Adopt, in two system calls. With a nil loop it returns what
// Accept would have, in some twenty, and fails if the connection has been reset.
func (b Bare) Conn(l *Loop) (net.Conn, error) {
	if l == nil {
		return b.watched()
	}
	e, hasSets := l.system.(*epoll)
	if _, local, errno := askAddress(unix.SYS_GETSOCKNAME, uintptr(b.fd), 0); hasSets && errno == 0 {
		from := &origin{b.listener, b.emptyAt}
		if c := e.emptiest().enrol(b.fd, net.TCPAddrFromAddrPort(local), net.TCPAddrFromAddrPort(b.remote), from, b.emptyAt); c != nil {
			return c, nil
		}
	}
	return b.watched()
}

func (b Bare) watched() (net.Conn, error) {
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
