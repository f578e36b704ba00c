package workload

import (
	"time"

	"golang.org/x/sys/unix"
)

// poller waits for sockets to become readable, with a timeout in nanoseconds.
type poller struct {
	fd     int
	events [256]unix.Kevent_t
}

func newPoller() (*poller, error) {
	fd, err := unix.Kqueue()
	return &poller{fd: fd}, err
}

func (p *poller) add(fd int) error { return p.change(fd, unix.EV_ADD) }
func (p *poller) remove(fd int)    { p.change(fd, unix.EV_DELETE) }

func (p *poller) change(fd, how int) error {
	change := make([]unix.Kevent_t, 1)
	unix.SetKevent(&change[0], fd, unix.EVFILT_READ, how)
	_, err := unix.Kevent(p.fd, change, nil, nil)
	return err
}

// wait appends the readable sockets. An interrupted wait finds none.
func (p *poller) wait(ready []int, timeout time.Duration) []int {
	spec := unix.NsecToTimespec(int64(max(timeout, 0)))
	n, _ := unix.Kevent(p.fd, nil, p.events[:], &spec)
	for _, event := range p.events[:max(n, 0)] {
		ready = append(ready, int(event.Ident))
	}
	return ready
}
