package order

import (
	"hash/maphash"

	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// lock is the state of one key. Between calls it has at least one holder.
type lock struct {
	hash        uint64
	next        *lock // in its bucket, or in the list of the spare
	first, last *claim
	holders     int32
	mode        quota.Mode // of the holders
	// claimed is set during Admit, to spot a key that a command names twice.
	claimed bool
}

func (l *lock) admits(mode quota.Mode) bool { return l.holders == 0 || !l.mode.Conflicts(mode) }

// lockTable finds the lock of a key. Nearly every command adds a lock and
// removes it, and a Go map needs three lookups for that where this needs one.
//
// Keys are told apart by their hashes alone: a collision only orders too much.
type lockTable struct {
	buckets     []*lock // a power of two of them
	spare       *lock
	count, made int
}

// seed keeps a client from choosing keys that share a bucket.
var seed = maphash.MakeSeed()

func (t *lockTable) bucket(hash uint64) **lock { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

// get adds a lock without holders if the key has none.
func (t *lockTable) get(key []byte) *lock {
	if 2*t.count >= len(t.buckets) {
		t.grow()
	}
	hash := maphash.Bytes(seed, key)
	bucket := t.bucket(hash)
	for l := *bucket; l != nil; l = l.next {
		if l.hash == hash {
			return l
		}
	}
	l := t.spare
	if l == nil {
		l = new(lock)
		t.made++
	}
	t.spare = l.next
	l.hash, l.next, *bucket = hash, *bucket, l
	t.count++
	return l
}

func (t *lockTable) remove(l *lock) {
	link := t.bucket(l.hash)
	for *link != l {
		link = &(*link).next
	}
	*link, l.next, t.spare = l.next, t.spare, l
	t.count--
}

func (t *lockTable) grow() {
	old := t.buckets
	t.buckets = make([]*lock, max(4, 2*len(old)))
	for _, l := range old {
		for l != nil {
			bucket, next := t.bucket(l.hash), l.next
			l.next, *bucket = *bucket, l
			l = next
		}
	}
}
