package checkpoint

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// A sync of the log waits for whatever the disk was given before it. Small steps keep that short, but make more
// requests, and a disk that limits those is slowed by them. So steps are small only where the log is seen to wait.
const (
	// Work that is on schedule takes steps of usualStepBytes, or as little as leastStepBytes. Work that is behind takes up to mostStepBytes.
	leastStepBytes, usualStepBytes, mostStepBytes = 32 << 10, 256 << 10, 4 << 20
)

// stride finds the size of a step that is on schedule. It takes the log's syncs in pairs, since a write
// of the state may hold up the one that is under way or the next, and compares the pairs that met such a write with the others.
type stride struct {
	// shortenedBytes is by how much steps are less than usual.
	shortenedBytes int64
	// calm is the mean of the longer sync in the pairs that met none, and met in the others.
	calm, met time.Duration
	// calmPairs counts those since the last that met one.
	calmPairs int
	// first is the first sync of an open pair, or zero.
	first        time.Duration
	metWrite     bool
	writtenBytes int64
	syncedAt     time.Duration
}

func (s *stride) bytes() int64 { return usualStepBytes - s.shortenedBytes }

// bytesAt is the usual size while nobody uses the log.
func (s *stride) bytesAt(now time.Duration) int64 {
	if now-s.syncedAt > timeouts.IdleLog {
		return usualStepBytes
	}
	return s.bytes()
}

// noteSync takes the time of a sync of the log, and how much state had been written by its end.
func (s *stride) noteSync(now, took time.Duration, writtenBytes int64) {
	wrote := writtenBytes != s.writtenBytes
	if s.syncedAt, s.writtenBytes = now, writtenBytes; s.first == 0 || wrote && !s.metWrite {
		s.first, s.metWrite = took, wrote
		return
	}
	if s.metWrite {
		s.judge(max(s.first, took))
	} else {
		s.noteCalm(max(s.first, took))
	}
	s.first = 0
}

// noteCalm also has work begin gently after a pause, since the disk may have slowed meanwhile.
func (s *stride) noteCalm(longer time.Duration) {
	const pausePairs = 200
	s.calm = cmp.Or(s.calm, longer)
	s.calm += (min(longer, 4*s.calm) - s.calm) / 32
	if s.calmPairs++; s.calmPairs == pausePairs {
		s.set(leastStepBytes)
	}
}

func (s *stride) judge(longer time.Duration) {
	s.met = cmp.Or(s.met, longer)
	s.met += (min(longer, 4*s.met) - s.met) / 32
	switch s.calmPairs = 0; {
	case s.calm == 0:
	case longer > 2*s.calm:
		s.set(s.bytes() / 2)
	case longer < s.calm*3/2:
		s.set(s.bytes() + s.bytes()/16)
	}
}

// hurriedBytes is the step of work that has fallen far behind. Syncs that are all uneven alike are no reason
// to keep it small. Where those that meet a write take longer, commands would pay for a larger one.
func (s *stride) hurriedBytes() int64 {
	if s.calm > 0 && s.met > s.calm*3/2 {
		return s.bytes()
	}
	return usualStepBytes
}

func (s *stride) set(bytes int64) {
	s.shortenedBytes = usualStepBytes - min(max(bytes, leastStepBytes), usualStepBytes)
}

// suit makes the writer's pieces fit a step of so many bytes. On a disk that is too slow the work falls behind, and so they grow.
func (w *segmentWriter) suit(stepBytes int64) { w.pieceBytes = int(max(stepBytes/2, leastStepBytes)) }

// flushPieces sends the buffer to the disk, if it is worth a request of its own. See journal entry 15.
func (w *segmentWriter) flushPieces() error { return w.flush(min(w.pieceBytes/2, requestBytes)) }
