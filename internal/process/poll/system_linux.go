package poll

import (
	"cmp"
	"net"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoll is the system on Linux. Its sockets are edge-triggered.
type epoll struct {
	loop     *Loop
	fd, bell int
	events   [256]unix.EpollEvent
	pool     pool
	serving  []*task // the spare half of due
	renewed  []*task // for notice
	alive    sync.WaitGroup
	vigil    vigil

	mu      sync.Mutex
	tasks   map[int32]*task // by descriptor
	due     []*task
	closing bool
	// lookedAt is when the last look began that took every event.
	lookedAt time.Duration
}

func newSystem(l *Loop) system {
	fd, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, err2 := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	e := &epoll{loop: l, fd: fd, bell: bell, tasks: map[int32]*task{}}
	if cmp.Or(err1, err2, e.watch(bell, unix.EPOLLIN)) != nil {
		e.release()
		return newPortable()
	}
	// One thread is the loop's, and one is for the disk and everything else.
	threads := runtime.GOMAXPROCS(0)
	e.pool.maxWorkers, e.pool.byUser = max(min(threads-1, 1), threads-2), map[string]*share{}
	return e
}

func (e *epoll) watch(fd int, events uint32) error {
	return unix.EpollCtl(e.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)})
}

// adopt copies the descriptor, since closing is the only way to make Go forget one.
func (e *epoll) adopt(conn net.Conn) *Conn {
	fd, err := duplicate(conn)
	if err != nil {
		return Plain(conn)
	}
	t := newTask(e, newConn(conn), fd)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closing || e.watch(fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLPRI) != nil {
		unix.Close(fd)
		return Plain(conn)
	}
	if w, ok := conn.(*Watched); ok {
		t.watched, t.emptyAt = w, time.Duration(w.emptyAt.Load())
	}
	t.addedAt = now()
	conn.Close()
	e.tasks[int32(fd)] = t
	e.alive.Add(1)
	return t.conn
}

func (e *epoll) forget(t *task) {
	e.mu.Lock()
	delete(e.tasks, int32(t.fd))
	e.mu.Unlock()
	unix.EpollCtl(e.fd, unix.EPOLL_CTL_DEL, t.fd, nil) // a child process may have a copy for a moment
	t.conn.writing.Lock()
	t.conn.queue = nil
	unix.Close(t.fd)
	t.conn.writing.Unlock()
	e.alive.Done()
}

func (e *epoll) enqueue(t *task) {
	e.mu.Lock()
	e.due = append(e.due, t)
	e.mu.Unlock()
	e.loop.rouse()
}

// look holds the lock while it asks, or a descriptor could get a new owner
// meanwhile, who would be closed for the last one's reset.
func (e *epoll) look() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	// It takes every event, or a peer's would wait behind thousands of clients'.
	seen, more, began := 0, true, now()
	for more && seen <= len(e.tasks) {
		events := e.poll()
		e.notice(events)
		seen, more = seen+len(events), len(events) == len(e.events)
	}
	if !more {
		e.lookedAt = began
	}
	return seen > 0 || len(e.due) > 0 || e.pool.needsHelp()
}

func (e *epoll) notice(events []unix.EpollEvent) {
	for _, event := range events {
		t := e.tasks[event.Fd]
		if t == nil {
			continue
		}
		switch t.noteQuiet(event.Events, e.lookedAt); {
		case !t.notice(event.Events):
		case t.claim():
			e.due = append(e.due, t)
		case event.Events&(unix.EPOLLIN|unix.EPOLLRDHUP) == unix.EPOLLIN:
			e.renewed = append(e.renewed, t)
		}
	}
	if len(e.renewed) > 0 {
		e.pool.renew(e.renewed, now())
		clear(e.renewed)
		e.renewed = e.renewed[:0]
	}
}

func (e *epoll) poll() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.fd), uintptr(unsafe.Pointer(&e.events)), uintptr(len(e.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return e.events[:n]
}

// serve runs the connections on the loop if together they are light. Otherwise
// the loop is what the process is short of, and keeps only the light links.
func (e *epoll) serve() {
	e.mu.Lock()
	tasks := e.due
	e.due = e.serving[:0]
	e.mu.Unlock()
	var total time.Duration
	for _, t := range tasks {
		total += t.cost
	}
	own, at := tasks[:0], now()
	for _, t := range tasks {
		switch preferred := t.preferred.Load(); {
		case t.isAside || preferred && t.cost > light:
			go t.runAlone()
		case preferred || total <= light:
			own = append(own, t)
		default:
			e.pool.post(t, at)
		}
	}
	e.runOnLoop(own)
	e.pool.help()
	clear(tasks)
	e.serving = tasks
}

// runOnLoop gives the tasks one slice together. If their costs misled, the pool gets the clients that are left.
func (e *epoll) runOnLoop(tasks []*task) {
	at := now()
	overdueAt := at + slice
	for _, t := range tasks {
		var again bool
		if at > overdueAt && !t.preferred.Load() {
			e.pool.post(t, at)
		} else if at, again = t.run(onLoop, at, overdueAt); again {
			e.enqueue(t)
		}
	}
}

// sleep and rest go to the kernel, because Go's timers can be a millisecond late.
func (e *epoll) sleep(d time.Duration) {
	timeout := unix.NsecToTimespec(int64(min(d, e.vigil.interval())))
	unix.Ppoll([]unix.PollFd{{Fd: int32(e.fd), Events: unix.POLLIN}}, &timeout, nil)
}

func (e *epoll) rest(d time.Duration) {
	if e.pool.needsHelp() {
		return
	}
	timeout := unix.NsecToTimespec(int64(d))
	unix.Nanosleep(&timeout, nil)
}

// ring is never answered by a read: each write is an edge, and the count has 64 bits.
func (e *epoll) ring() {
	e.mu.Lock()
	defer e.mu.Unlock()
	one := uint64(1)
	unix.RawSyscall(unix.SYS_WRITE, uintptr(e.bell), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

func (e *epoll) hangUp() {
	e.mu.Lock()
	e.closing = true
	var conns []*Conn
	for _, t := range e.tasks {
		conns = append(conns, t.conn)
	}
	e.mu.Unlock()
	for _, c := range conns {
		c.Close()
	}
	e.alive.Wait()
}

func (e *epoll) release() {
	e.mu.Lock()
	defer e.mu.Unlock()
	unix.Close(e.fd)
	unix.Close(e.bell)
	e.bell = -1
}
