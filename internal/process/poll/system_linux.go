package poll

import (
	"cmp"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// epoll is the system on Linux. It deals its sockets out to sets, and serves those that are at home.
type epoll struct {
	loop *Loop
	// The first set has the loop's bell, and never leaves. With few threads it has the links too, and with one the clients.
	sets, forClients []*set
	forLinks         *set
	inflow           inflow
	// alive counts the connections, and threads the sets that are away.
	alive, threads sync.WaitGroup
	vigil          vigil
	load           load
	breath         breath

	// home are the sets that the loop has looked at in this round, and waits their descriptors.
	home  []*set
	waits []unix.PollFd
	// hasSlept means that waits say which of them have something.
	hasSlept bool
}

func newSystem(l *Loop) system {
	e := &epoll{loop: l}
	e.load.meter.began = now()
	// One thread is the loop's, and one is for the disk and everything else.
	threads := runtime.GOMAXPROCS(0)
	own := 1
	if threads >= threadsForLinks {
		own++
	}
	for range own + max(min(threads-1, 1), threads-2) {
		s, err := newSet(e)
		if e.sets = append(e.sets, s); err != nil {
			e.release()
			return newPortable()
		}
	}
	if first := e.sets[0]; first.watch(int(first.bell), unix.EPOLLIN, noTask) != nil {
		e.release()
		return newPortable()
	}
	e.forLinks, e.forClients = e.sets[own-1], e.sets[min(len(e.sets)-1, own):]
	return e
}

func (e *epoll) adopt(conn net.Conn, isLink bool) *Conn {
	if isLink {
		return e.forLinks.adopt(conn)
	}
	return slices.MinFunc(e.forClients, func(a, b *set) int { return cmp.Compare(a.count.Load(), b.count.Load()) }).adopt(conn)
}

func (e *epoll) look() (busy bool) {
	began, isFresh := now(), !e.hasSlept
	if e.hasSlept = false; isFresh {
		e.listHome()
	}
	for i, s := range e.home {
		if e.waits[i].Revents != 0 {
			s.look()
		} else if isFresh {
			s.lookedAt = began
		}
		busy = busy || s.hasWork()
	}
	return busy
}

// listHome asks once for all the sets, unless it is as cheap to ask each.
func (e *epoll) listHome() {
	e.home, e.waits = e.home[:0], e.waits[:0]
	for i, s := range e.sets {
		if i == 0 || s.count.Load() > 0 && !s.away.Load() {
			e.home, e.waits = append(e.home, s), append(e.waits, unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN, Revents: unix.POLLIN})
		}
	}
	if len(e.home) > 2 {
		peek(e.waits)
	}
}

// serve runs the connections on the loop if together they are light. Otherwise
// the loop is what the process is short of, and the heaviest sets leave.
func (e *epoll) serve() {
	began := now()
	if e.linksShouldLeave(began) {
		e.sendAway(e.forLinks)
	}
	for _, s := range e.home {
		s.lineUp(began)
	}
	for allowance := e.load.allowance(began); e.cost() > allowance; {
		e.sendAway(slices.MaxFunc(e.home[1:], func(a, b *set) int { return cmp.Compare(a.line.cost, b.line.cost) }))
	}
	for _, s := range e.home {
		s.runLine(onLoop, began+slice)
	}
	for i := len(e.home) - 1; i > 0; i-- {
		if s := e.home[i]; !s.line.isEmpty() { // its costs have misled
			e.sendAway(s)
		}
	}
	if !e.sets[0].line.isEmpty() {
		runtime.Gosched() // the loop will not sleep, and with one thread nothing else runs until it does
	}
}

// cost is that of the connections which wait in the sets that could leave.
func (e *epoll) cost() (total time.Duration) {
	for _, s := range e.home[1:] {
		total += s.line.cost
	}
	return total
}

func (e *epoll) sendAway(s *set) {
	at := slices.Index(e.home, s)
	e.home, e.waits = slices.Delete(e.home, at, at+1), slices.Delete(e.waits, at, at+1)
	s.away.Store(true)
	e.threads.Go(s.runAway)
}

// sleep and rest go to the kernel, because Go's timers can be a millisecond late.
func (e *epoll) sleep(d time.Duration) {
	defer e.load.idledSince(e.breath.take(breathEvery))
	await(e.waits, min(d, e.vigil.interval()))
	e.hasSlept = true
}

func (e *epoll) rest(d time.Duration) {
	if !e.sets[0].line.isEmpty() {
		return
	}
	defer e.load.idledSince(e.breath.take(breathEvery))
	pause(d)
}

// ring is never answered by a read: each write is an edge, and the count has 64 bits.
func (e *epoll) ring() { e.sets[0].ring() }

func (e *epoll) hangUp() {
	for _, s := range e.sets {
		s.hangUp()
	}
	e.alive.Wait()
}

func (e *epoll) release() {
	for _, s := range e.sets {
		s.ring()
	}
	e.threads.Wait()
	for _, s := range e.sets {
		s.release()
	}
}
