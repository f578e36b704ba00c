package limit

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A storm is stormLosses guests who leave unanswered within stormSpan. Merely to accept and close them takes a tenth of a thread.
	stormLosses, stormSpan = 800, 100 * time.Millisecond
	// After that, a crowd of firstWidth shuts the port. The width doubles in each doubleEvery, until no crowd is too large.
	firstWidth, doubleEvery = 64, 500 * time.Millisecond
	// Beyond shutAllowance, the port is open for as long as it is shut, so that no storm keeps an operator out for good.
	shutAllowance = 5 * time.Second
)

// shutter has the kernel refuse dials, for the moments of a storm in which enough callers are waiting already.
//
// A storm can bring more connections than a thread can accept and close. A dial that is ignored keeps its caller waiting, which
// feeds the storm. One that is refused costs this process nothing, and its caller's retries are over at once.
type shutter struct {
	port kernelPort
	// lastGivenUp is when a user last left before its answer. Without that, a stranger's flood would pass for a storm.
	lastGivenUp func() time.Time
	isShut      bool

	losses               int
	countedFrom, stormAt time.Time
	// By madeUpAt, the port will have been open for as long as it was shut before shutAt.
	shutAt, madeUpAt time.Time
}

// count takes guests who have left.
func (s *shutter) count(now time.Time, losses int) {
	if now.Sub(s.countedFrom) > stormSpan {
		s.countedFrom, s.losses = now, 0
	}
	if s.losses += losses; losses > 0 && s.losses >= stormLosses && now.Sub(s.lastGivenUp()) < doubleEvery {
		s.stormAt = now
	}
}

// width is the largest crowd that leaves the port open, if there is any limit.
func (s *shutter) width(now time.Time) (width int, isLimited bool) {
	width = firstWidth << min(max(now.Sub(s.stormAt), 0)/doubleEvery, 16)
	return width, width < widest && s.madeUpAt.Sub(now) < shutAllowance
}

// shut resets the connections in the kernel's queue. The socket keeps its address, and no other can take that meanwhile.
func (s *shutter) shut(now time.Time) {
	s.isShut, s.shutAt = true, now
	_ = s.control(func(fd int) error {
		address, err := unix.Getsockname(fd)
		if err != nil {
			return err
		}
		// The kernel lets go of a port that it has chosen itself. For any other, the bind fails.
		return cmp.Or(unix.Shutdown(fd, unix.SHUT_RD), unix.Bind(fd, address), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0))
	})
}

func (s *shutter) open(now time.Time) error {
	if !s.isShut {
		return nil
	}
	s.madeUpAt = s.shutAt.Add(max(s.madeUpAt.Sub(s.shutAt), 0) + 2*now.Sub(s.shutAt))
	err := s.control(func(fd int) error {
		return cmp.Or(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Listen(fd, systemsWidth))
	})
	s.isShut, s.shutAt = err != nil, now
	return err
}

func (s *shutter) control(use func(fd int) error) (failure error) {
	raw, err := s.port.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { failure = use(int(fd)) })
	}
	return cmp.Or(err, failure)
}
