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
	// newest has a position plus one for each bucket.
	newest []uint64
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

func (t *keyUses) bucket(hash uint64) *uint64 { return &t.newest[hash&uint64(len(t.newest)-1)] }

// last returns the place of the last command that has used a key.
func (t *keyUses) last(hash uint64) (place uint64, ok bool) {
	if t.len() == 0 {
		return 0, false
	}
	for next := *t.bucket(hash); next > t.first; {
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
	if len(t.newest) != 2*len(t.items) {
		t.newest, from = make([]uint64, 2*len(t.items)), t.first
	}
	for position := from; position < t.end; position++ {
		use := t.at(position)
		bucket := t.bucket(use.hash)
		use.earlier, *bucket = *bucket, position+1
		if use.earlier > t.first && t.at(use.earlier-1).hash == use.hash {
			use.earlier = t.at(use.earlier - 1).earlier // or a hot key would make a long list
		}
	}
}
