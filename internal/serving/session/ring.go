package session

import "math/bits"

const leastRing = 16

// ring is a queue whose items keep the position they were pushed at.
type ring[T any] struct {
	items      []T // a power of two long
	first, end uint64
}

func (r *ring[T]) len() int { return int(r.end - r.first) }

func (r *ring[T]) at(position uint64) *T { return &r.items[position&uint64(len(r.items)-1)] }

func (r *ring[T]) push(item T) (position uint64) {
	if r.len() == len(r.items) {
		r.resize(max(leastRing, 2*len(r.items)))
	}
	*r.at(r.end) = item
	r.end++
	return r.end - 1
}

func (r *ring[T]) pop() T {
	var zero T
	slot := r.at(r.first)
	item := *slot
	*slot = zero
	r.first++
	return item
}

func (r *ring[T]) resize(size int) {
	old := *r
	r.items = make([]T, size)
	for p := r.first; p < r.end; p++ {
		*r.at(p) = *old.at(p)
	}
}

// shrink gives back the room that is not in use.
func (r *ring[T]) shrink() {
	if size := max(leastRing, 1<<bits.Len(uint(r.len()))); size < len(r.items) {
		r.resize(size)
	}
}
