package admit

import (
	"math/bits"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// The shortest buffer has 1<<leastClass bytes. One of over 1<<mostClass is made to measure, and not kept.
const leastClass, mostClass = 6, 20

// spares holds runs and buffers between uses. An idle source keeps none: there may
// be thousands, and the buffer that was used last is the one that is in the cache.
type spares struct {
	// buffers[c] have a capacity of 1<<c.
	buffers [mostClass + 1][][]byte
	runs    *queuedRun
	// bytes is the size of all, and most its bound.
	bytes, most int
	givenBackAt time.Duration
}

func (s *spares) giveBack(now time.Duration) {
	if now-s.givenBackAt >= timeouts.GiveBack {
		*s = spares{most: s.most, givenBackAt: now}
	}
}

func classOf(size int) int { return max(bits.Len(uint(size-1)), leastClass) }

// buffer returns an empty one with room for some bytes, which are at least one.
func (s *spares) buffer(size int) []byte {
	class := classOf(size)
	if class > mostClass {
		return make([]byte, 0, size)
	}
	last := len(s.buffers[class]) - 1
	if last < 0 {
		return make([]byte, 0, 1<<class)
	}
	b := s.buffers[class][last]
	s.buffers[class][last] = nil
	s.buffers[class], s.bytes = s.buffers[class][:last], s.bytes-cap(b)
	return b
}

// grow returns the same bytes with room for more.
func (s *spares) grow(b []byte, more int) []byte {
	if len(b)+more <= cap(b) {
		return b
	}
	longer := append(s.buffer(max(len(b)+more, 2*cap(b))), b...)
	s.keepBuffer(b)
	return longer
}

func (s *spares) keepBuffer(b []byte) {
	if size := cap(b); size > 0 && size <= 1<<mostClass && s.bytes+size <= s.most {
		class := classOf(size)
		s.buffers[class], s.bytes = append(s.buffers[class], b[:0]), s.bytes+size
	}
}

// run returns one with no commands, no buffer and no successor. Its other fields are stale.
func (s *spares) run() *queuedRun {
	r := s.runs
	if r == nil {
		return new(queuedRun)
	}
	s.runs, r.next, s.bytes = r.next, nil, s.bytes-runBytes
	return r
}

func (s *spares) keepRun(r *queuedRun) {
	s.keepBuffer(r.buffer)
	r.Source, r.Commands, r.buffer, r.lent = nil, nil, nil, false
	if s.bytes+runBytes <= s.most {
		r.next, s.runs, s.bytes = s.runs, r, s.bytes+runBytes
	}
}
