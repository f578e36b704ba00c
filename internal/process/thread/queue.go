package thread

// Queue carries items to one goroutine.
type Queue[T any] struct {
	items chan T
	bell  *bell // nil unless it is prompt
}

// NewQueue returns a queue with room for so many items.
//
// Go leaves a goroutine that it has just woken to the waker's thread for a while, in case that
// is about to block. A loop never is, so the goroutine starts late, by way of a second thread
// that wakes a third. The taker of a prompt queue waits in the kernel instead, and is woken
// directly, in a third of the time. The price is a thread, so keep that for what clients wait for.
func NewQueue[T any](size int, prompt bool) *Queue[T] {
	q := &Queue[T]{items: make(chan T, size)}
	if prompt {
		q.bell = newBell()
	}
	return q
}

// Put waits only if the queue is full.
func (q *Queue[T]) Put(item T) {
	q.items <- item
	q.wake()
}

// Close follows the last Put.
func (q *Queue[T]) Close() {
	close(q.items)
	q.wake()
}

func (q *Queue[T]) wake() {
	if q.bell != nil {
		q.bell.ring()
	}
}

// Serve takes each item until the queue is closed. The taker of a prompt queue has a Pin.
func (q *Queue[T]) Serve(take func(T)) {
	follow := func() {}
	if q.bell != nil {
		pin := NewPin()
		defer pin.Remove()
		follow = pin.Follow
	}
	for item, ok := q.Take(); ok; item, ok = q.Take() {
		follow()
		take(item)
	}
}

// Take waits for the next item. It reports false when the queue is closed and empty.
func (q *Queue[T]) Take() (item T, ok bool) {
	for q.bell != nil {
		select {
		case item, ok = <-q.items:
			return item, ok
		default:
			q.bell.wait()
		}
	}
	item, ok = <-q.items
	return item, ok
}
