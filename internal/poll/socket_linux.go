package poll

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection that Go does not watch. It never blocks: what
// cannot be done at once fails with EAGAIN. It is not safe for concurrent use.
type Socket struct {
	fd            int
	local, remote net.Addr
}

// Detach closes conn, and returns the same connection as a Socket. If it
// fails, conn is as it was. Nothing else may be using conn.
//
// Closing is the only way to make Go forget a descriptor, hence the copy.
func Detach(conn net.Conn) (*Socket, error) {
	var plain syscall.Conn
	switch conn := conn.(type) {
	case *net.TCPConn:
		plain = conn
	case *fileConn:
		plain = conn
	default: // a wrapper would be bypassed
		return nil, errors.ErrUnsupported
	}
	raw, err := plain.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{local: conn.LocalAddr(), remote: conn.RemoteAddr()}
	var failure error
	err = raw.Control(func(fd uintptr) { s.fd, failure = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 3) })
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	conn.Close()
	return s, nil
}

// Attach gives the connection back to Go, and ends the Socket. It needs no new
// descriptor, so a process that has run out of them keeps its connections.
func (s *Socket) Attach() net.Conn {
	return &fileConn{os.NewFile(uintptr(s.fd), "tcp"), s.local, s.remote}
}

// Read returns 0 and no error at the end of the input.
func (s *Socket) Read(p []byte) (int, error) { return s.transfer(unix.SYS_READ, p) }

// Write returns how much of p the kernel had room for.
func (s *Socket) Write(p []byte) (int, error) { return s.transfer(unix.SYS_WRITE, p) }

// transfer does not tell Go's scheduler of the call. It cannot block, and
// telling would wake the thread that watches over calls that do.
func (s *Socket) transfer(call uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

type fileConn struct {
	*os.File
	local, remote net.Addr
}

func (c *fileConn) LocalAddr() net.Addr  { return c.local }
func (c *fileConn) RemoteAddr() net.Addr { return c.remote }

func (c *fileConn) CloseWrite() error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) { failure = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return cmp.Or(err, failure)
}
