package poll

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"golang.org/x/sys/unix"
)

// noTask is the number in an event of the loop's bell.
const noTask = -1

// set is some of a loop's sockets, which are edge-triggered. One thread at a time does all that they need, so a
// connection's memory stays in one core's cache.
type set struct {
	system *epoll
	fd     int
	count  atomic.Int32
	// isForClients means that it has neither links nor the bell.
	isForClients bool
	// Only the owner gives the set to another.
	owner      atomic.Pointer[thread]
	coroutines coroutines

	// These belong to the thread that has it.
	line    line
	batch   batch
	serving []*task // the spare half of due
	// lookedAt is when the last look began that took every event.
	lookedAt time.Duration
	events   [256]unix.EpollEvent

	mu sync.Mutex
	// due have been woken, and are not in the line yet. hastened were woken while they were in it.
	due, hastened []*task
	isDue         atomic.Bool

	// roll guards the rest. An event names its task by its place in tasks.
	roll    sync.Mutex
	tasks   []*task
	vacant  []int32
	closing bool
}

func (s *set) watch(fd int, events uint32, number int32) error {
	return unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: number})
}

// adopt copies the descriptor, since closing is the only way to make Go forget one.
func (s *set) adopt(conn net.Conn) *Conn {
	fd, err := duplicate(conn)
	if err != nil {
		return Plain(conn)
	}
	var from *origin
	var emptyAt time.Duration
	if w, ok := conn.(*Watched); ok {
		from, emptyAt = &w.origin, time.Duration(w.emptyAt.Load())
	}
	adopted := s.enrol(fd, conn.LocalAddr(), conn.RemoteAddr(), from, emptyAt)
	if adopted == nil {
		unix.Close(fd)
		return Plain(conn)
	}
	conn.Close()
	return adopted
}

// enrol takes over a descriptor, unless it returns nil. If that has an origin, none of its input came before emptyAt.
func (s *set) enrol(fd int, local, remote net.Addr, from *origin, emptyAt time.Duration) *Conn {
	t := newTask(s, fd)
	if s == s.system.forLinks {
		t.inflow = &s.system.inflow
	}
	t.conn.local, t.conn.remote = local, remote
	s.roll.Lock()
	defer s.roll.Unlock()
	if len(s.vacant) == 0 {
		s.tasks, s.vacant = append(s.tasks, nil), append(s.vacant, int32(len(s.tasks)))
	}
	t.number = s.vacant[len(s.vacant)-1]
	if s.closing || s.watch(fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLPRI, t.number) != nil {
		return nil
	}
	if from != nil {
		t.origin, t.emptyAt = from, emptyAt
		clients.add(&t.socket, fd)
	}
	t.addedAt = now()
	s.tasks[t.number], s.vacant = t, s.vacant[:len(s.vacant)-1]
	s.system.alive.Add(1)
	if s.count.Add(1) == 1 {
		s.rouse() // nobody waits for an empty set
	}
	return &t.conn
}

func (s *set) forget(t *task) {
	clients.remove(&t.socket)
	s.roll.Lock()
	unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, t.fd, nil) // a child process may have a copy for a moment
	s.tasks[t.number], s.vacant = nil, append(s.vacant, t.number)
	s.roll.Unlock()
	t.conn.writing.Lock()
	t.conn.queue = nil
	closeSocket(t.fd)
	t.conn.writing.Unlock()
	s.count.Add(-1)
	s.system.alive.Done()
}

// enqueue takes a task that the caller has claimed.
func (s *set) enqueue(t *task) {
	s.mu.Lock()
	if s.due = append(s.due, t); len(s.due) == 1 {
		s.isDue.Store(true)
	}
	s.mu.Unlock()
	s.rouse()
}

// hasten takes a task that has replies, and was claimed already.
func (s *set) hasten(t *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hastened = append(s.hastened, t)
	s.isDue.Store(true)
}

func (s *set) rouse() { s.owner.Load().rouse() }

func (s *set) hasWork() bool { return s.isDue.Load() || s.isBehind() || len(s.serving) > 0 }

func (s *set) isBehind() bool { return !s.line.isEmpty() || !s.batch.isEmpty() }

// look holds the lock while it asks, or
// a number could get a new owner meanwhile, who would be closed for the last one's reset.
func (s *set) look() {
	s.roll.Lock()
	defer s.roll.Unlock()
	// It takes every event, or a peer's could wait behind thousands of clients'.
	seen, more, began := 0, true, now()
	for more && seen <= len(s.tasks) {
		events := s.poll()
		s.notice(events)
		seen, more = seen+len(events), len(events) == len(s.events)
	}
	if !more {
		s.lookedAt = began
	}
}

func (s *set) notice(events []unix.EpollEvent) {
	if len(events) == 0 {
		return
	}
	at := now()
	for _, event := range events {
		if event.Fd != noTask {
			prefetch.Value(s.tasks[event.Fd])
		}
	}
	for _, event := range events {
		if event.Fd == noTask {
			continue
		}
		t := s.tasks[event.Fd]
		switch t.noteQuiet(event.Events, s.lookedAt); {
		case !t.notice(event.Events, at):
		case t.claim():
			s.serving = append(s.serving, t)
		case event.Events&(unix.EPOLLIN|unix.EPOLLRDHUP) == unix.EPOLLIN:
			s.line.renew(t, at)
		}
	}
}

func (s *set) poll() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return s.events[:n]
}

// lineUp puts the clients that have something to do in the line. Light links run at once.
func (s *set) lineUp(at time.Duration) {
	if s.isDue.Load() {
		noticed := len(s.serving)
		s.takeDue()
		for _, t := range s.serving[noticed:] {
			prefetch.Value(t)
		}
	}
	for _, t := range s.serving {
		switch preferred := t.preferred.Load(); {
		case t.isAside || preferred && t.cost > light:
			go t.runAlone()
		case !preferred:
			t.fetchUsed()
			s.line.post(t, at)
		default:
			if _, again := t.run(onLoop, now(), at+slice); again {
				s.enqueue(t)
			}
		}
	}
	clear(s.serving)
	s.serving = s.serving[:0]
}

func (s *set) takeDue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isDue.Store(false)
	s.serving = append(s.serving, s.due...)
	for _, t := range s.hastened {
		s.line.hasten(t)
	}
	clear(s.due)
	clear(s.hastened)
	s.due, s.hastened = s.due[:0], s.hastened[:0]
}

// runLine runs connections until some time, and at least one. On the loop they are overdue then, and elsewhere each has a slice.
func (s *set) runLine(where place, until time.Duration) {
	if !s.isBehind() {
		return
	}
	for at, more := now(), true; more; more = at < until && s.isBehind() {
		var t *task
		t, at = s.batch.next(&s.line, at)
		overdueAt := at + slice
		if where == onLoop {
			overdueAt = max(until, at+light)
		}
		user := t.user
		ended, again := t.run(where, at, overdueAt)
		if again && (t.isAside || t.preferred.Load()) {
			s.enqueue(t)
		} else if again {
			s.line.post(t, ended)
		}
		s.line.charge(user, ended-at)
		at = ended
	}
}

func (s *set) hangUp() {
	s.roll.Lock()
	defer s.roll.Unlock()
	s.closing = true
	for _, t := range s.tasks {
		if t != nil {
			t.conn.Close()
		}
	}
}

func (s *set) release() {
	s.coroutines.stop()
	unix.Close(s.fd)
}
