package resp

import "sync"

const (
	// A worker is started for each crewShare connections that wait. Writing to
	// that many takes some ten times as long as waking a thread does.
	crewShare = 32
	// crewBite is how many a worker takes at once.
	crewBite = 8
)

// crew runs the pumps of parked connections, which never wait, one after
// another. It has as few workers as keep up, and none when there is no work.
type crew struct {
	maxWorkers int

	mu      sync.Mutex
	due     []*conn
	next    int // in due
	workers int
}

func (w *crew) post(c *conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.due) == cap(w.due) && w.next >= len(w.due)/2 {
		w.compact()
	}
	w.due = append(w.due, c)
	if waiting := len(w.due) - w.next; waiting > w.workers*crewShare && w.workers < w.maxWorkers {
		w.workers++
		go w.work()
	}
}

func (w *crew) compact() {
	n := copy(w.due, w.due[w.next:])
	clear(w.due[n:])
	w.due, w.next = w.due[:n], 0
}

func (w *crew) work() {
	var bite [crewBite]*conn
	for n := w.take(bite[:]); n > 0; n = w.take(bite[:]) {
		for _, c := range bite[:n] {
			c.pumpParked()
		}
	}
}

// take fills bite with the connections that have waited longest. If there are
// none, the worker must end.
func (w *crew) take(bite []*conn) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := copy(bite, w.due[w.next:])
	if w.next += n; n == 0 {
		w.compact()
		w.workers--
	}
	return n
}
