package session

import (
	"hash/maphash"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// keyUses finds the last command of a line that has used a key. It has an entry for each key of each command, from the
// oldest that is unanswered on. Entries of one bucket are linked by position, newest first, so none is ever unlinked:
// a position that has left the ring ends the list.
//
// Keys are told apart by their hashes alone, since a collision only orders too much.
type keyUses struct {
	ring[keyUse]
	buckets []useBucket
}

// useBucket has the position of its newest entry, plus one. Below that, each of its entries sets
// one of signBits by its hash, so that most keys are found to be absent without a look at any.
type useBucket uint64

const signBits = 16

func signOf(hash uint64) useBucket { return 1 << (hash >> 60) }

// from returns the position plus one from which to look for a hash, or zero.
func (b useBucket) from(hash uint64) uint64 {
	if b&signOf(hash) == 0 {
		return 0
	}
	return uint64(b >> signBits)
}

type keyUse struct {
	hash uint64
	// earlier is what the bucket had before.
	earlier uint64
	// by is its command's place, and after is one more than that of its predecessor on this key, or zero.
	by, after uint64
}

// hashSeed keeps a client from choosing keys that share a bucket.
var hashSeed = maphash.MakeSeed()

// hashOf leaves out a key's database. An id belongs to none, but a script declares its ids among
// its keys, where they get its database's prefix.
func hashOf(t *command.Touch) uint64 {
	name := t.Key
	if !t.Once {
		_, name = command.SplitKey(name)
	}
	return maphash.Bytes(hashSeed, name)
}

func (t *keyUses) bucket(hash uint64) *useBucket { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

// last returns the place of the last command that has used a key.
func (t *keyUses) last(hash uint64) (place uint64, ok bool) {
	if t.len() == 0 {
		return 0, false
	}
	for next := t.bucket(hash).from(hash); next > t.first; {
		use := t.at(next - 1)
		if use.hash == hash {
			return use.by, true
		}
		next = use.earlier
	}
	return 0, false
}

func (t *keyUses) add(added keyUse) {
	from := t.push(added)
	if len(t.buckets) != len(t.items) {
		t.buckets, from = make([]useBucket, len(t.items)), t.first
	}
	for position := from; position < t.end; position++ {
		use := t.at(position)
		bucket := t.bucket(use.hash)
		before := *bucket
		if uint64(before>>signBits) <= t.first {
			before = 0
		}
		use.earlier, *bucket = uint64(before>>signBits), useBucket(position+1)<<signBits|before%(1<<signBits)|signOf(use.hash)
		if before.from(use.hash) > 0 && t.at(use.earlier-1).hash == use.hash {
			use.earlier = t.at(use.earlier - 1).earlier // or a hot key would make a long list
		}
	}
}
