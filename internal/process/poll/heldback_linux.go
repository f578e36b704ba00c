package poll

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// While we do not read, a client's tries can wait on its own machine: behind our closed window, or behind a handshake
// or a login that we have yet to answer. Once we read again they arrive, and the kernel dates them as new. So input
// that follows such a stall may be as old as the input that waited in it.

const (
	// With fewer bytes waiting than this, the window has not been closed.
	leastFullBytes = 16 << 10
	// openingBytes is more than a handshake and a login take.
	openingBytes = 4 << 10
	// mostHeldBytes is the most that Linux lets a sender buffer by default.
	mostHeldBytes = 4 << 20
)

// heldBack follows the stalls of one socket.
type heldBack struct {
	// readAt is when the latest read began, and wasFull says that it may have left something.
	readAt  time.Duration
	wasFull bool
	// isActive means that the latest read may have been sent as early as since. That lasts until until.
	isActive     bool
	since, until time.Duration
	// After a stall so long that what waited is refused anyway, it also lasts while the socket
	// has more, up to endByte. That is zero after a short one, which must not get a loader refused.
	endByte uint64
}

// sentAfter takes a read that began at some time, and got n bytes of those that it had
// room for. None of them came before notBefore. It returns the same for when they were sent.
func (s *socket) sentAfter(notBefore, at time.Duration, n, room int) time.Duration {
	h := &s.heldBack
	if h.isActive && at > h.until {
		h.isActive = h.wasFull && s.packets.taken < h.endByte
	}
	if at-max(notBefore, h.readAt) >= timeouts.ReaderStalled {
		s.noteStall(at, n)
	}
	h.readAt = at
	h.wasFull = n == room
	if h.isActive {
		return min(notBefore, h.since)
	}
	return notBefore
}

func (s *socket) noteStall(at time.Duration, n int) {
	waited := s.ageAt(time.Now())
	unread, _ := unix.IoctlGetInt(s.fd, countUnread)
	mayHoldBack := n+unread >= leastFullBytes || s.packets.taken-uint64(n) < openingBytes
	if waited < timeouts.ReaderStalled || !mayHoldBack {
		return
	}
	h := &s.heldBack
	if !h.isActive {
		h.isActive = true
		h.since = at - waited
	}
	h.until = at + timeouts.ReaderStalled
	h.endByte = 0
	if at-h.since >= timeouts.LateReserve {
		h.endByte = s.packets.taken + uint64(unread) + mostHeldBytes
	}
}
