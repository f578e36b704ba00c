package session

import "hash/maphash"

// mostUses limits a chain's table to about a megabyte.
const mostUses = 1 << 14

// keyUses finds the last command of a chain that has used a key. It has an entry for each key of each command, from the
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
	by      ref
}

// hashSeed keeps a client from choosing keys that share a bucket.
var hashSeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

func (t *keyUses) bucket(hash uint64) *uint64 { return &t.newest[hash&uint64(len(t.newest)-1)] }

// last returns the last command that has used a key, or nil if there is none or it has been answered.
func (t *keyUses) last(hash uint64) *pending {
	if t.len() == 0 {
		return nil
	}
	for next := *t.bucket(hash); next > t.first; {
		use := t.at(next - 1)
		if use.hash != hash {
			next = use.earlier
		} else if use.by.live() {
			return use.by.command
		} else {
			break
		}
	}
	return nil
}

func (t *keyUses) add(hash uint64, by ref) {
	from := t.push(keyUse{hash: hash, by: by})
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

// trim forgets the oldest commands, as far as they are answered.
func (t *keyUses) trim() {
	for t.len() > 0 && !t.at(t.first).by.live() {
		t.pop()
	}
}

// unanswered yields a command once for each of its keys.
func (t *keyUses) unanswered(yield func(*pending) bool) {
	for position := t.first; position < t.end; position++ {
		if by := t.at(position).by; by.live() && !yield(by.command) {
			return
		}
	}
}
