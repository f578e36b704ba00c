package poll

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// After a partition, TCP delivers what a client wrote up to a quarter of an hour ago. By then the client has sent it
// again elsewhere and its receipt has ended, so it would be charged twice. It cannot arrive on a connection that we
// have ended. So we end those whose client's machine has stopped answering.
//
// TCP_USER_TIMEOUT would do that too, but would also end the connection of a client that is only slow to read.

// keepAlive makes the machine of an idle client answer.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: timeouts.ClientSilent / 2, Interval: timeouts.ClientSilentLook, Count: -1}

// Listen opens a port for Watch. It is plain TCP, since a multipath socket, which is Go's default, refuses some of our options.
func Listen(addr string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", addr)
}

// clients has every client's socket. It has a timer only while there are any.
var clients = roster{descriptors: map[*socket]watchedClient{}}

type roster struct {
	mu          sync.Mutex
	descriptors map[*socket]watchedClient
	// lookPlannedAt is zero unless a look is due.
	lookPlannedAt time.Duration
}

type watchedClient struct {
	fd int
	// contact is as of the last look.
	contact
}

// contact is what the kernel knows of a client's machine.
type contact struct {
	isCutOff bool
	// resent counts the packets that have been sent again, and hasUnsent says that the client has no room for more.
	resent    uint32
	hasUnsent bool
}

func (r *roster) add(s *socket, fd int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.descriptors[s] = watchedClient{fd: fd}
	r.planLook()
}

// remove must come before the descriptor is closed, since that may get a new owner.
func (r *roster) remove(s *socket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.descriptors, s)
}

func (r *roster) planLook() {
	if r.lookPlannedAt == 0 && len(r.descriptors) > 0 {
		r.lookPlannedAt = now()
		time.AfterFunc(timeouts.ClientSilentLook, r.look)
	}
}

func (r *roster) look() {
	r.mu.Lock()
	sockets := slices.AppendSeq(make([]*socket, 0, len(r.descriptors)), maps.Keys(r.descriptors))
	lastLook := r.lookPlannedAt
	r.lookPlannedAt = 0
	r.planLook()
	r.mu.Unlock()
	for _, s := range sockets {
		r.endIfCutOff(s, lastLook)
	}
}

// endIfCutOff leaves the socket to its reader, who finds the end of the input. The kernel answers any more with a reset.
func (r *roster) endIfCutOff(s *socket, lastLook time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, ok := r.descriptors[s]
	if !ok {
		return
	}
	before := c.contact
	c.contact = contactOf(c.fd)
	r.descriptors[s] = c
	// While the process is paused, the kernel ends a silent connection by itself, unless that has replies to deliver.
	switch wasPaused := now()-lastLook > timeouts.ClientSilent; {
	case c.isCutOff, wasPaused && c.resent-before.resent > 1:
		_ = unix.Shutdown(c.fd, unix.SHUT_RDWR)
	case wasPaused && (before.hasUnsent || c.hasUnsent): // a cut would have left no trace
		s.backdateNextInput(lastLook)
	}
}
