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

// lookEvery is how often a socket that waits is seen to be empty. It limits no pause, only the doubt without one.
const lookEvery = 25 * time.Millisecond

// Watch returns a listener whose connections know how old their input can be. It returns one that is
// not TCP, or is watched already, as it is. Whoever dials before this call may be as old as the process.
func Watch(l net.Listener) net.Listener {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return l
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return l
	}
	watched := &watchedListener{TCPListener: tcp, raw: raw}
	watched.look()
	return watched
}

// watchedListener is for one goroutine that accepts.
type watchedListener struct {
	*net.TCPListener
	raw syscall.RawConn
	// emptyAt is when no connection was waiting. At first that is the start of the process.
	emptyAt time.Duration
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
		l.SetDeadline(time.Now().Add(lookEvery))
		switch conn, err := l.AcceptTCP(); {
		case err == nil:
			return newWatched(conn, l.emptyAt)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return nil, err
		}
	}
}

// Watched is a connection from a listener that Watch returned.
type Watched struct {
	*net.TCPConn
	raw syscall.RawConn
	// No byte that is unread came before emptyAt, and none of the last read before notBefore.
	emptyAt, notBefore atomic.Int64
	enlist             sync.Once
	backlog            backlog
}

func newWatched(conn *net.TCPConn, emptyAt time.Duration) (net.Conn, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	w := &Watched{TCPConn: conn, raw: raw}
	w.emptyAt.Store(int64(emptyAt))
	return w, nil
}

// NotBefore returns a time before which none of the bytes that were last read had arrived.
func (w *Watched) NotBefore() time.Time { return epoch.Add(time.Duration(w.notBefore.Load())) }

func (w *Watched) Read(p []byte) (n int, err error) {
	w.enlist.Do(func() { w.raw.Control(func(fd uintptr) { watcher.add(w, int32(fd)) }) })
	waitErr := w.raw.Read(func(fd uintptr) (done bool) {
		at, emptyAt := now(), w.emptyAt.Load() // once the input has been taken, the watcher will move it
		for err = unix.EINTR; err == unix.EINTR; {
			n, err = unix.Read(int(fd), p)
		}
		if n > 0 {
			w.notBefore.Store(emptyAt)
		}
		w.emptyAt.Store(int64(w.backlog.afterRead(int(fd), time.Duration(emptyAt), at, n, len(p))))
		return err != unix.EAGAIN
	})
	switch {
	case waitErr != nil:
		return 0, w.readError(errors.Unwrap(waitErr))
	case err != nil:
		return 0, w.readError(os.NewSyscallError("read", err))
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (w *Watched) readError(cause error) error {
	return &net.OpError{Op: "read", Net: "tcp", Source: w.LocalAddr(), Addr: w.RemoteAddr(), Err: cause}
}

// Close first makes sure that the watcher is done with the descriptor, which may get a new owner.
func (w *Watched) Close() error {
	w.enlist.Do(func() {})
	watcher.remove(w)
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
}

func (l *watchlist) add(w *Watched, fd int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places[w] = len(l.sockets)
	l.sockets, l.descriptors = append(l.sockets, w), append(l.descriptors, unix.PollFd{Fd: fd, Events: unix.POLLIN})
	l.probe.add(fd)
	if !l.running {
		l.running = true
		go func() {
			for time.Sleep(lookEvery); l.look(); time.Sleep(lookEvery) {
			}
		}()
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
