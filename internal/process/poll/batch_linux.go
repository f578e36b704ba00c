package poll

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"
)

// A lone request runs through more code, ours and the kernel's, than a core keeps at hand. So connections leave the
// line in batches: all of them read, and then all of them run (journal/7700).
// Servers see none of this. Only those that are parked take part, and only if their last input was short.

const (
	// A batch has so many connections at most, and only as many as are expected to be light together.
	batchTasks = 32
	// shortBytes is room for a usual request.
	shortBytes = 512
)

// batch belongs to the thread that has its set.
type batch struct {
	// tasks have left the line. The first ran of them have run.
	tasks []*task
	ran   int
	// rooms has one for each task's input.
	rooms [batchTasks][shortBytes]byte
}

func (b *batch) isEmpty() bool { return b.ran == len(b.tasks) }

// next returns the connection to run, and the time. It needs one in the batch or in the line.
func (b *batch) next(l *line, at time.Duration) (*task, time.Duration) {
	if b.isEmpty() {
		at = b.fill(l, at)
	}
	b.ran++
	return b.tasks[b.ran-1], at
}

// fill takes the next connections from the line, and reads for them. It returns the time.
func (b *batch) fill(l *line, at time.Duration) time.Duration {
	clear(b.tasks)
	b.tasks, b.ran = b.tasks[:0], 0
	for cost := time.Duration(0); cost < light && len(b.tasks) < batchTasks && !l.isEmpty(); {
		t := l.take(at)
		b.tasks, cost = append(b.tasks, t), cost+t.cost
	}
	if len(b.tasks) == 1 {
		return at
	}
	for i, t := range b.tasks {
		if t.readAhead(b.rooms[i][:]) {
			t.spentAhead = now() - at
			l.charge(t.user, t.spentAhead)
			at += t.spentAhead
		}
	}
	return at
}

// readAhead makes the read with which a parked server is about to begin, and reports whether it did.
func (t *task) readAhead(room []byte) bool {
	willRead := t.coroutine == nil && !t.writesOnly && t.stirred.Load() && len(t.ahead) == 0
	if !willRead || !t.readLittle || t.ended.Load() || !t.readable.Swap(false) {
		return false
	}
	t.knownAt = time.Duration(t.noticedAt.Swap(0))
	n, err := t.receiveDated(room)
	t.ahead, t.aheadWasFull = room[:n], n == len(room)
	if t.aheadWasFull || n == 0 && err != unix.EAGAIN { // an end is left for the server to find
		t.readable.Store(true)
	}
	return true
}

// takeAhead is a read that begins with what was read ahead. As any other, it is short only if the socket was empty.
func (t *task) takeAhead(p []byte) int {
	n := copy(p, t.ahead)
	if t.ahead = t.ahead[n:]; n < len(p) && t.aheadWasFull {
		n += t.readRest(p[n:])
	}
	t.readLittle = t.readLittle && !t.aheadWasFull
	t.took(n == len(p) && t.aheadWasFull)
	return n
}

// readRest adds to the latest read, whose earliest date stands for both. An end is left for the next.
func (t *task) readRest(p []byte) int {
	readAfter, earliest := t.readAfter, t.arrived.Earliest
	unseenSince := t.unseenSince
	n, _ := t.receiveDated(p)
	t.readAfter, t.arrived.Earliest = readAfter, earliest
	t.unseenSince = unseenSince
	return n
}

// keepAhead follows a run. The batch needs its room back, and a server may have stopped before it read.
func (t *task) keepAhead() {
	if len(t.ahead) > 0 {
		t.ahead = bytes.Clone(t.ahead)
	}
}
