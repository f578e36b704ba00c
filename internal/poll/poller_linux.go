package poll

import (
	"cmp"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller finds the sockets that have input, each of which stands for a T.
// One goroutine calls Ready and Wait; any may call the others.
//
// It waits as a goroutine does, and not in a system call. So it holds no
// thread meanwhile, and the goroutines that it has woken run on the one it
// leaves. For that Go watches an outer epoll, which holds the sockets' epoll
// and a timer. Each of the two is armed for one event, and only for a wait.
type Poller[T any] struct {
	sockets, timer int
	outer          *os.File
	raw            syscall.RawConn
	events         [MaxReady]unix.EpollEvent

	// A callback made for each wait would be garbage.
	step    func(outer uintptr) bool
	restFor time.Duration
	armed   bool

	mu     sync.Mutex
	owners map[int32]T
}

// New returns a poller with no sockets.
func New[T any]() (*Poller[T], error) {
	sockets, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outer, err2 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, err3 := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := cmp.Or(err1, err2, err3,
		unix.SetNonblock(outer, true), // or Go would not watch it
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}),
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
	if err != nil {
		for _, fd := range []int{sockets, outer, timer} {
			unix.Close(fd) // -1 if it was not opened
		}
		return nil, err
	}
	p := &Poller[T]{sockets: sockets, timer: timer, outer: os.NewFile(uintptr(outer), "epoll"), owners: map[int32]T{}}
	p.step = p.armOnce
	p.raw, _ = p.outer.SyscallConn() // fails only for a nil file
	if err := p.outer.SetReadDeadline(time.Time{}); err != nil {
		p.Close() // Go could not watch it
		return nil, err
	}
	return p, nil
}

// Close must be the last call.
func (p *Poller[T]) Close() {
	p.outer.Close()
	unix.Close(p.sockets)
	unix.Close(p.timer)
}

// Add starts watching a socket.
func (p *Poller[T]) Add(s *Socket, owner T) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)})
	if err == nil {
		p.owners[int32(s.fd)] = owner
	}
	return err
}

// Remove must precede the socket's Attach.
func (p *Poller[T]) Remove(s *Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, s.fd, nil)
	delete(p.owners, int32(s.fd))
}

// Ready appends the owners of up to MaxReady sockets that have input or have
// ended, those that have waited longest first. It does not wait. An owner may
// have been removed by the time that it returns.
func (p *Poller[T]) Ready(owners []T) []T {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range p.look(uintptr(p.sockets)) {
		owners = append(owners, p.owners[event.Fd])
	}
	return owners
}

// look is a raw call for the reason given at [Socket.transfer].
func (p *Poller[T]) look(epoll uintptr) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&p.events)), MaxReady, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:n]
}

// Wait returns after rest, if that is positive, and otherwise when a socket is
// ready. (Go's own timers can be a millisecond late.) Now and then it returns
// early. It reports false once the poller has been stopped.
func (p *Poller[T]) Wait(rest time.Duration) bool {
	p.restFor, p.armed = rest, false
	return p.raw.Read(p.step) == nil
}

// armOnce is called by Go before it waits, and again after. Go forgets events
// from before the first call, so this is the place to ask for one.
func (p *Poller[T]) armOnce(outer uintptr) (done bool) {
	if p.armed {
		return true
	}
	p.armed = true
	p.look(outer) // an event left in it would hide the next
	if p.restFor > 0 {
		return unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(p.restFor))}, nil) != nil
	}
	return unix.EpollCtl(int(outer), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil
}

// Stop makes the current Wait, and every later one, return false.
func (p *Poller[T]) Stop() { p.outer.SetReadDeadline(time.Unix(1, 0)) }
