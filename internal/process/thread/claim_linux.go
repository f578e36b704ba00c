package thread

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// claim tells this machine's other Tallyhouse processes to keep off a core. It is a socket with an abstract name, which
// only one can have, and which ends with its process. Nothing is ever sent or read.
type claim struct{ core, socket int }

var noClaim = claim{core: anyCore}

func nameOf(core int) *unix.SockaddrUnix {
	return &unix.SockaddrUnix{Name: "@tallyhouse/core/" + strconv.Itoa(core)}
}

func newSocket() (int, error) {
	return unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
}

// tryClaim returns noClaim if another has the core.
func tryClaim(core int) claim {
	socket, err := newSocket()
	if err != nil {
		return noClaim
	}
	if unix.Bind(socket, nameOf(core)) != nil {
		unix.Close(socket)
		return noClaim
	}
	return claim{core, socket}
}

func (c *claim) release() {
	if *c != noClaim {
		unix.Close(c.socket)
		*c = noClaim
	}
}

// unclaimed returns those of some cores that no process has claimed.
func unclaimed(cores unix.CPUSet) unix.CPUSet {
	socket, err := newSocket()
	if err != nil {
		return cores
	}
	defer unix.Close(socket)
	for _, core := range listCores(cores) {
		if unix.Connect(socket, nameOf(core)) == nil {
			cores.Clear(core)
		}
	}
	return cores
}
