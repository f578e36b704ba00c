package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// No kernel says when each byte in a socket arrived, and a process that is paused sees none
// arrive. But input came after the last moment at which its socket was seen to be empty, whatever
// has happened since. A loop sees that in each round. This file does so for all other sockets.

// Watch returns a listener whose connections know how old their input can be. It returns one that is
// not TCP, or is watched already, as it is. Whoever dials before this call may be as old as the process.
func Watch(l net.Listener) net.Listener { return watchPort(l, false) }

// WatchAges is a Watch that costs a read nothing, and ends no connection. An Arrival's Latest is the time of its read.
func WatchAges(l net.Listener) net.Listener { return watchPort(l, true) }

func watchPort(l net.Listener, agesOnly bool) net.Listener {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return l
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return l
	}
	watched := &watchedListener{TCPListener: tcp, raw: raw, agesOnly: agesOnly}
	if !agesOnly {
		raw.Control(askForDates)
		raw.Control(limitHandshakes)
		raw.Control(bequeathOptions)
	}
	watched.look()
	return watched
}

// watchedListener is for one goroutine that accepts.
type watchedListener struct {
	*net.TCPListener
	raw      syscall.RawConn
	agesOnly bool
	// emptyAt is when no connection was waiting. At first that is the start of the process.
	emptyAt time.Duration
	vigil   vigil
}

func (l *watchedListener) look() {
	at := now()
	l.raw.Control(func(fd uintptr) {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); n == 0 && err == nil {
			l.emptyAt = at
		}
	})
}

func (l *watchedListener) Accept() (net.Conn, error) {
	for {
		l.look()
		l.SetDeadline(time.Now().Add(l.vigil.interval()))
		switch conn, err := l.AcceptTCP(); {
		case err == nil:
			return l.watch(conn, l.emptyAt)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return nil, err
		}
	}
}

// Watched is a connection from a listener that Watch returned.
type Watched struct {
	*net.TCPConn
	raw syscall.RawConn
	origin
	// No byte that is unread came before emptyAt. It is acceptedAfter at first.
	emptyAt atomic.Int64
	enlist  sync.Once

	// These belong to whoever reads.
	socket  socket
	backlog backlog
	arrived Arrival
}

func (l *watchedListener) watch(conn *net.TCPConn, emptyAt time.Duration) (net.Conn, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if !l.agesOnly {
		_ = conn.SetKeepAliveConfig(keepAlive) // it fails only if the connection has ended
	}
	w := &Watched{TCPConn: conn, raw: raw, origin: origin{l, emptyAt}}
	w.emptyAt.Store(int64(emptyAt))
	return w, nil
}

// Arrival returns that of the bytes that were last read. Only the reader may call it.
func (w *Watched) Arrival() Arrival { return w.arrived }

// Need says that something depends on one of its arrivals, and returns that. If it is in doubt, later ones will be less so.
func (w *Watched) Need(a Arrival) Arrival {
	w.needOfListener(a)
	return watcher.vigil.note(a)
}

// origin is the listener that a connection came from, and when that was last seen without it.
type origin struct {
	listener      *watchedListener
	acceptedAfter time.Duration
}

func (o *origin) needOfListener(a Arrival) {
	if a.Earliest.Sub(epoch) == o.acceptedAfter {
		o.listener.vigil.note(a)
	}
}

func (w *Watched) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	w.enlist.Do(func() { w.raw.Control(w.beginWatch) })
	waitErr := w.raw.Read(func(fd uintptr) (done bool) {
		at, emptyAt := now(), w.emptyAt.Load() // once the input has been taken, the watcher will move it
		for w.socket.fd, err = int(fd), unix.EINTR; err == unix.EINTR; {
			n, err = w.socket.receive(p)
		}
		n, err = w.socket.passUrgentByte(p, n, err)
		if n > 0 && w.listener.agesOnly {
			w.arrived = Arrival{epoch.Add(time.Duration(emptyAt)), epoch.Add(at)}
		} else if n > 0 {
			w.arrived = w.socket.arrival(w.socket.sentAfter(time.Duration(emptyAt), at, n, len(p)))
		}
		w.emptyAt.Store(int64(w.backlog.afterRead(int(fd), time.Duration(emptyAt), at, n, len(p))))
		return err != unix.EAGAIN
	})
	switch {
	case waitErr != nil:
		return 0, w.readError(errors.Unwrap(waitErr))
	case err != nil:
		return 0, w.readError(os.NewSyscallError("read", err))
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (w *Watched) beginWatch(fd uintptr) {
	watcher.add(w, int32(fd))
	if !w.listener.agesOnly {
		askForDates(fd)
		clients.add(&w.socket, int(fd))
	}
}

func (w *Watched) readError(cause error) error {
	return &net.OpError{Op: "read", Net: "tcp", Source: w.LocalAddr(), Addr: w.RemoteAddr(), Err: cause}
}

// Close first makes sure that the watcher is done with the descriptor, which may get a new owner.
func (w *Watched) Close() error {
	w.enlist.Do(func() {})
	watcher.remove(w)
	clients.remove(&w.socket)
	return w.TCPConn.Close()
}

// watcher looks at every Watched that has been read from. It has a goroutine only while there are any.
var watcher = watchlist{places: map[*Watched]int{}}

type watchlist struct {
	mu sync.Mutex
	// sockets and descriptors are in the same order, and places finds them.
	sockets     []*Watched
	descriptors []unix.PollFd
	places      map[*Watched]int
	probe       probe
	running     bool
	vigil       vigil
}

func (l *watchlist) add(w *Watched, fd int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places[w] = len(l.sockets)
	l.sockets, l.descriptors = append(l.sockets, w), append(l.descriptors, unix.PollFd{Fd: fd, Events: unix.POLLIN})
	l.probe.add(fd)
	if !l.running {
		l.running = true
		go l.keepLooking()
	}
}

// restPerLook keeps a close watch of thousands of sockets from taking much of a thread.
const restPerLook = 20

func (l *watchlist) keepLooking() {
	for took, more := time.Duration(0), true; more; {
		time.Sleep(min(lookEvery, max(l.vigil.interval(), restPerLook*took)))
		began := now()
		more = l.look()
		took = now() - began
	}
}

func (l *watchlist) remove(w *Watched) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place, ok := l.places[w]
	if !ok {
		return
	}
	l.probe.remove(l.descriptors[place].Fd)
	last := len(l.sockets) - 1
	l.sockets[place], l.descriptors[place], l.places[l.sockets[last]] = l.sockets[last], l.descriptors[last], place
	l.sockets, l.descriptors = slices.Delete(l.sockets, last, last+1), l.descriptors[:last]
	delete(l.places, w)
}

// look reports whether there is anything left to watch.
func (l *watchlist) look() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := now(); l.probe.poll(l.descriptors) == nil {
		for i := range l.descriptors {
			if l.descriptors[i].Revents == 0 {
				l.sockets[i].emptyAt.Store(int64(at))
			}
		}
	}
	l.running = len(l.sockets) > 0
	return l.running
}

// polledAtOnce is within what every system can poll.
const polledAtOnce = 256

// pollEach takes up to a microsecond for each socket, however idle.
func pollEach(descriptors []unix.PollFd) error {
	for some := range slices.Chunk(descriptors, polledAtOnce) {
		if _, err := unix.Poll(some, 0); err != nil {
			return err
		}
	}
	return nil
}
