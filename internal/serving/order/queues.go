package order

import (
	"hash/maphash"
	"math/bits"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const leastBuckets = 4

// queue is that of one key. It knows only its end: each place names the ticket
// behind it. Between calls it is never empty.
type queue struct {
	hash uint64
	next *queue // in its bucket, or in the list of the spare
	last *place
}

// queueTable finds the queue of a key. Nearly every command adds a queue and
// removes it, and a Go map needs three lookups for that where this needs one.
//
// Keys are told apart by their hashes alone: a collision only orders too much.
type queueTable struct {
	buckets     []*queue // a power of two of them
	spare       *queue
	count, made int
}

// queueName leaves out a key's database. An id belongs to none, but a script declares its ids among
// its keys, where they get its database's prefix. So keys of one name in two databases share a queue.
func queueName(t *command.Touch) []byte {
	if t.Once {
		return t.Key
	}
	_, name := command.SplitKey(t.Key)
	return name
}

// seed keeps a client from choosing keys that share a bucket.
var seed = maphash.MakeSeed()

func (t *queueTable) bucket(hash uint64) **queue { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

func (t *queueTable) find(hash uint64) *queue {
	q := *t.bucket(hash)
	for q != nil && q.hash != hash {
		q = q.next
	}
	return q
}

// has needs a table that is not empty.
func (t *queueTable) has(key []byte) bool { return t.find(maphash.Bytes(seed, key)) != nil }

// get adds an empty queue if the key has none.
func (t *queueTable) get(key []byte) *queue {
	if 2*t.count >= len(t.buckets) {
		t.resize(max(leastBuckets, 2*len(t.buckets)))
	}
	hash := maphash.Bytes(seed, key)
	if q := t.find(hash); q != nil {
		return q
	}
	bucket, q := t.bucket(hash), t.spare
	if q == nil {
		q = new(queue)
		t.made++
	}
	t.spare = q.next
	*q = queue{hash: hash, next: *bucket}
	*bucket = q
	t.count++
	return q
}

func (t *queueTable) remove(q *queue) {
	link := t.bucket(q.hash)
	for *link != q {
		link = &(*link).next
	}
	*link, q.next, t.spare = q.next, t.spare, q
	t.count--
}

func (t *queueTable) shrink() {
	for t.spare != nil {
		q := t.spare
		t.spare, *q = q.next, queue{}
		t.made--
	}
	if size := leastBuckets << bits.Len(uint(t.count)); size < len(t.buckets) {
		t.resize(size)
	}
}

func (t *queueTable) resize(buckets int) {
	old := t.buckets
	t.buckets = make([]*queue, buckets)
	for _, q := range old {
		for q != nil {
			bucket, next := t.bucket(q.hash), q.next
			q.next, *bucket = *bucket, q
			q = next
		}
	}
}

func (t *queueTable) bytes() int { return t.made*int(unsafe.Sizeof(queue{})) + len(t.buckets)*8 }
