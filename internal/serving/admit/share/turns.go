package share

import (
	"container/list"
	"sync"
	"time"
)

// Turns lets a few do something at once. The parties that wait are served in
// rotation, so each waits for one turn of every other, however many requests
// that one has queued. It is safe for concurrent use.
type Turns struct {
	// staleAfter, unless it is zero, is how long a waiter is likely to be wanted.
	// Behind one that is older the newest goes first, or under a backlog every turn
	// would go to a client that has just given up.
	staleAfter time.Duration

	mu   sync.Mutex
	free int
	// The rotations have the queues that are not empty, next one first. The second is
	// for favoured parties, and the two take turns. last is the one that was served last.
	rotations [2]list.List
	last      int
	queues    map[string]*queue
}

// queue is one party's waiters, next one first.
type queue struct {
	party    string
	waiters  list.List
	rotation *list.List
	place    *list.Element // in that
}

type waiter struct {
	since   time.Time
	granted chan struct{}
}

// NewTurns returns turns of which none is taken.
func NewTurns(atOnce int) *Turns { return &Turns{free: atOnce, queues: map[string]*queue{}} }

// Take waits for a turn, which must be released. It reports false, and has none,
// if giveUp is closed first.
func (t *Turns) Take(party string, giveUp <-chan struct{}) bool {
	return t.take(party, false, false, giveUp)
}

// take goes ahead of the party's other waiters if it is urgent.
func (t *Turns) take(party string, favoured, urgent bool, giveUp <-chan struct{}) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return true
	}
	q := t.queues[party]
	if q == nil {
		if q = (&queue{party: party, rotation: &t.rotations[0]}); favoured {
			q.rotation = &t.rotations[1]
		}
		t.queues[party], q.place = q, q.rotation.PushBack(q)
	}
	granted := make(chan struct{})
	place := q.waiters.PushBack(waiter{time.Now(), granted})
	if urgent {
		q.waiters.MoveToFront(place)
	}

	t.mu.Unlock()
	select {
	case <-granted:
	case <-giveUp:
	}
	t.mu.Lock()

	select {
	case <-granted:
		return true
	default:
		t.remove(q, place)
		return false
	}
}

// Release ends a turn.
func (t *Turns) Release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rotations[1-t.last].Len() > 0 {
		t.last = 1 - t.last
	}
	next := t.rotations[t.last].Front()
	if next == nil {
		t.free++
		return
	}
	t.rotations[t.last].MoveToBack(next)
	q := next.Value.(*queue)
	place := q.waiters.Front()
	if t.staleAfter > 0 && time.Since(place.Value.(waiter).since) > t.staleAfter {
		place = q.waiters.Back()
	}
	t.remove(q, place)
	close(place.Value.(waiter).granted)
}

func (t *Turns) remove(q *queue, place *list.Element) {
	if q.waiters.Remove(place); q.waiters.Len() == 0 {
		q.rotation.Remove(q.place)
		delete(t.queues, q.party)
	}
}
