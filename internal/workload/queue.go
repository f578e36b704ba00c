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
