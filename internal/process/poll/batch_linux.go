package poll

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"
)

// A lone request runs through more code, ours and the kernel's, than a core keeps at hand. So connections leave the
// line in batches: all of them read, then all of them run, and then all of them write (journal/7700).
// Servers see none of this. Only those that are parked take part, and only with input and output that is short.

const (
	// A batch has so many connections at most, and only as many as are expected to be light together.
	batchTasks = 32
	// shortBytes is room for a usual request, or its reply.
	shortBytes = 512
)

// batch belongs to the thread that has its set.
type batch struct {
	// tasks have left the line. The first ran of them have run, and the first finished have also written.
	tasks         []*task
	ran, finished int
	// rooms has one for each task: for its input, or else for its output.
	rooms [batchTasks][shortBytes]byte
}

func (b *batch) isEmpty() bool { return b.ran == len(b.tasks) }

// next returns the connection to run, and the time. It needs one in the batch or in the line.
func (b *batch) next(l *line, at time.Duration) (*task, time.Duration) {
	if b.isEmpty() {
		at = b.fill(l, b.finish(l, at))
	}
	t := b.tasks[b.ran]
	if t.cost >= light { // no reply should wait for it
		at = b.finish(l, at)
	} else if len(b.tasks) > 1 && t.coroutine == nil && len(t.ahead) == 0 && t.woken.Load() {
		t.holdOutput(b.rooms[b.ran][:0])
	}
	b.ran++
	return t, at
}

// fill takes the next connections from the line, and reads for them. It returns the time.
func (b *batch) fill(l *line, at time.Duration) time.Duration {
	clear(b.tasks)
	b.tasks, b.ran, b.finished = b.tasks[:0], 0, 0
	for cost := time.Duration(0); cost < light && len(b.tasks) < batchTasks && !l.isEmpty(); {
		t := l.take(at)
		b.tasks, cost = append(b.tasks, t), cost+t.cost
	}
	if len(b.tasks) == 1 {
		return at
	}
	for i, t := range b.tasks {
		if t.readAhead(b.rooms[i][:]) {
			at = t.spendApart(l, at)
		}
	}
	return at
}

// finish writes for those that have run, and returns the time.
func (b *batch) finish(l *line, at time.Duration) time.Duration {
	for ; b.finished < b.ran; b.finished++ {
		if t := b.tasks[b.finished]; t.releaseOutput() {
			at = t.spendApart(l, at)
		}
	}
	return at
}

// spendApart charges for a system call that began at some time, outside the task's run. It returns the time.
func (t *task) spendApart(l *line, began time.Duration) time.Duration {
	ended := now()
	t.spentApart += ended - began
	l.charge(t.user, ended-began)
	return ended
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
	n, _ := t.receiveDated(p)
	t.readAfter, t.arrived.Earliest = readAfter, earliest
	return n
}

// keepAhead follows a run. The batch needs its room back, and a server may have stopped before it read.
func (t *task) keepAhead() {
	if len(t.ahead) > 0 {
		t.ahead = bytes.Clone(t.ahead)
	}
}

// holdOutput has what the OnWake function writes wait in some room. To that function it seems to have been sent.
func (t *task) holdOutput(room []byte) {
	t.conn.writing.Lock()
	defer t.conn.writing.Unlock()
	t.held, t.isHolding = room, true
}

// hold needs Conn.writing. It reports false if p must go to the socket, where what was held has then gone before it.
func (t *task) hold(p []byte) (bool, error) {
	if len(t.conn.queue) > 0 || len(p) > cap(t.held)-len(t.held) {
		return false, t.sendHeld()
	}
	t.held = append(t.held, p...)
	t.conn.unsent.Add(int64(-len(p)))
	return true, nil
}

// releaseOutput comes before the server next runs, which so never takes for sent what is not. It reports whether any may have been held.
func (t *task) releaseOutput() bool {
	if !t.isHolding {
		return false
	}
	t.isHolding = false
	t.conn.writing.Lock()
	defer t.conn.writing.Unlock()
	if t.sendHeld() != nil {
		t.conn.Close()
	}
	return true
}

// sendHeld needs Conn.writing. Nothing more is held after it.
func (t *task) sendHeld() error {
	held := t.held
	if t.held = nil; len(held) == 0 {
		return nil
	}
	t.conn.unsent.Add(int64(len(held)))
	return t.sendOrQueue(held)
}
