package workload

// queue is first in, first out, and allocates only to grow.
type queue[T any] struct {
	ring       []T // a power of two long
	head, size int
}

func (q *queue[T]) at(i int) *T { return &q.ring[(q.head+i)&(len(q.ring)-1)] }

// push returns the new last element, which may hold an old value.
func (q *queue[T]) push() *T {
	if q.size == len(q.ring) {
		grown := make([]T, max(2*q.size, 1))
		copy(grown[copy(grown, q.ring[q.head:]):], q.ring[:q.head])
		q.ring, q.head = grown, 0
	}
	q.size++
	return q.at(q.size - 1)
}

func (q *queue[T]) pop() T {
	first := *q.at(0)
	q.head, q.size = (q.head+1)&(len(q.ring)-1), q.size-1
	return first
}

// longQueue never moves what it holds. Doubling a queue of a million open holds
// stops its worker for 30 ms, which would be charged to the store.
type longQueue[T any] struct {
	blocks queue[*[blockItems]T]
	// head is the place of the first item in the first block.
	head, size int
	// spare was emptied last. A queue of steady length so allocates nothing.
	spare *[blockItems]T
}

const blockItems = 512

func (q *longQueue[T]) first() *T { return &(*q.blocks.at(0))[q.head] }

func (q *longQueue[T]) push(item T) {
	at := q.head + q.size
	if at == q.blocks.size*blockItems {
		if q.spare == nil {
			q.spare = new([blockItems]T)
		}
		*q.blocks.push() = q.spare
		q.spare = nil
	}
	(*q.blocks.at(at / blockItems))[at%blockItems] = item
	q.size++
}

func (q *longQueue[T]) pop() T {
	item := *q.first()
	q.head++
	q.size--
	if q.head == blockItems {
		q.spare = *q.blocks.at(0)
		*q.blocks.at(0) = nil
		q.blocks.pop()
		q.head = 0
	}
	return item
}
