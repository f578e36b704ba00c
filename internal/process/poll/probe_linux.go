package poll

import (
	"slices"

	"golang.org/x/sys/unix"
)

// probe finds the sockets that have input. The kernel keeps a list of them, since to ask about each of the
// idle thousands that a storm leaves would take much of a thread. It is not safe for concurrent use.
type probe struct {
	fd     int
	isOpen bool
	// failed means that the list may lack a socket. From then on each is asked about.
	failed bool
	events []unix.EpollEvent
	// ready is by descriptor, and all false between polls.
	ready []bool
}

func (p *probe) add(fd int32) {
	if !p.isOpen && !p.failed {
		list, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		p.fd, p.isOpen, p.failed = list, err == nil, err != nil
	}
	p.ready = append(p.ready, make([]bool, max(0, int(fd)+1-len(p.ready)))...)
	p.failed = p.failed || unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd}) != nil
}

func (p *probe) remove(fd int32) {
	if p.isOpen && unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, int(fd), nil) != nil {
		p.failed = true
	}
}

// poll sets the Revents of all that have been added. They are zero for a socket that is empty.
func (p *probe) poll(descriptors []unix.PollFd) error {
	if p.failed || len(descriptors) == 0 {
		return pollEach(descriptors)
	}
	p.events = slices.Grow(p.events[:0], len(descriptors))[:len(descriptors)] // one call must tell of all
	n, err := unix.EpollWait(p.fd, p.events, 0)
	if err != nil {
		return err
	}
	for _, event := range p.events[:n] {
		p.ready[event.Fd] = true
	}
	for i := range descriptors {
		d := &descriptors[i]
		if d.Revents = 0; p.ready[d.Fd] {
			d.Revents, p.ready[d.Fd] = unix.POLLIN, false
		}
	}
	return nil
}
