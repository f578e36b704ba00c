package workload

import (
	"time"

	"golang.org/x/sys/unix"
)

// poller waits for sockets to become readable, with a timeout in nanoseconds.
type poller struct {
	fd     int
	events []unix.Kevent_t // one for each socket, so that a look misses none
}

func newPoller() (*poller, error) {
	fd, err := unix.Kqueue()
	return &poller{fd: fd, events: make([]unix.Kevent_t, 1)}, err
}

func (p *poller) add(fd int) error {
	p.events = append(p.events, unix.Kevent_t{})
	return p.change(fd, unix.EV_ADD)
}

func (p *poller) remove(fd int) {
	if p.change(fd, unix.EV_DELETE) == nil {
		p.events = p.events[:len(p.events)-1]
	}
}

func (p *poller) change(fd, how int) error {
	change := make([]unix.Kevent_t, 1)
	unix.SetKevent(&change[0], fd, unix.EVFILT_READ, how)
	_, err := unix.Kevent(p.fd, change, nil, nil)
	return err
}

// wait appends the readable sockets. An interrupted wait finds none.
func (p *poller) wait(ready []int, timeout time.Duration) []int {
	spec := unix.NsecToTimespec(int64(max(timeout, 0)))
	n, _ := unix.Kevent(p.fd, nil, p.events, &spec)
	for _, event := range p.events[:max(n, 0)] {
		ready = append(ready, int(event.Ident))
	}
	return ready
}

func doze(d time.Duration) { time.Sleep(d) }

var send, receive = unix.Write, unix.Read
