package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A backlog is measured so often, and remembers so many measures. That covers the seconds for which a try may wait.
	measureEvery = 200 * time.Millisecond
	mostMeasures = 32
)

// backlog dates the input of a socket that is never empty, as a loader's is not. What
// lies beyond the bytes that it held at some time came after that time.
type backlog struct {
	// exists means that the last read may have left something.
	exists   bool
	taken    int
	measures []measure
}

// measure says that the bytes from end on had not come at some time.
type measure struct {
	at  time.Duration
	end int
}

// afterRead takes a read that began at some time, and got n bytes of those that it had room
// for. No byte that was unread came before notBefore. It returns the same for those that are now.
func (b *backlog) afterRead(fd int, notBefore, at time.Duration, n, room int) time.Duration {
	if n < room {
		// A read also stops short at an urgent byte. Looking for one is worth it only if much is gained.
		*b = backlog{}
		if n <= 0 || at-notBefore > lookEvery && !hasUrgentByte(fd) {
			return at
		}
		return notBefore
	}
	b.exists, b.taken = true, b.taken+n
	if count := len(b.measures); count == 0 || count < mostMeasures && at-b.measures[count-1].at > measureEvery {
		if unread, err := unix.IoctlGetInt(fd, countUnread); err == nil && !hasUrgentByte(fd) {
			b.measures = append(b.measures, measure{at, b.taken + unread})
		}
	}
	for ; len(b.measures) > 0 && b.measures[0].end <= b.taken; b.measures = b.measures[1:] {
		notBefore = max(notBefore, b.measures[0].at)
	}
	return notBefore
}

// hasUrgentByte reports one that was sent out of band. A read stops short at it, as if the socket were empty.
func hasUrgentByte(fd int) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLPRI}}, 0)
	return n > 0 || err != nil
}

// urgentTries bounds the reads at one urgent byte, since that may have come ahead of input that is still missing.
const urgentTries = 256

// passUrgentByte takes the outcome of a read, and reads again if that may have stopped at an urgent byte with nothing.
// Linux says that the socket is empty if a signal is pending just then, and announces the input behind it no more.
func (s *socket) passUrgentByte(p []byte, n int, err error) (int, error) {
	for try := 0; try < urgentTries && err == unix.EAGAIN && hasUrgentByte(s.fd); try++ {
		n, err = s.receive(p)
	}
	return n, err
}
