// Package keyed is the hash for whatever a client chooses: SipHash-2-4 of all of it,
// under a secret key of 128 bits.
//
// A fast hash with a secret seed will not do. Its results give the seed away, and it has
// inputs that collide under many seeds. docs/internals/hashes.md lists every use of a hash.
package keyed

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Key chooses a hash function. The zero Key is a function like any other, but no secret.
type Key struct{ low, high uint64 }

// Random returns a key from the system's source of secrets.
func Random() Key {
	var b [16]byte
	rand.Read(b[:])
	return keyFrom(b[:])
}

func keyFrom(b []byte) Key {
	return Key{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
}

// Sum hashes b.
func (k Key) Sum(b []byte) uint64 { return siphash.Hash(k.low, k.high, b) & keptBits }

var keptBits = ^uint64(0)

// Weaken leaves every hash in the process four bits, so that collisions are the rule, until restore
// is called. It is for tests, and nothing else may be hashing when either is called.
func Weaken() (restore func()) {
	keptBits = 1<<63 | 1<<40 | 1<<2 | 1<<1 // some users take the top of a hash, and some the bottom
	drawn := local
	local = Key{} // so that the same inputs collide in every run
	return func() { keptBits, local = ^uint64(0), drawn }
}

// Weakened reports whether Weaken is in force.
func Weakened() bool { return keptBits != ^uint64(0) }

// Derive returns the key for one purpose. It tells nothing of k, nor of the keys for other purposes.
func (k Key) Derive(purpose string) Key {
	var w wire.Writer
	k.Write(&w)
	sum := sha256.Sum256(append(w, purpose...))
	return keyFrom(sum[:])
}

// Write encodes the key.
func (k Key) Write(w *wire.Writer) {
	w.Fixed(k.low)
	w.Fixed(k.high)
}

// Read decodes a key.
func Read(r *wire.Reader) Key { return Key{r.Fixed(), r.Fixed()} }

// String keeps a key out of logs and of panics' messages.
func (Key) String() string { return "(secret)" }

var local = Random()

// Local hashes b under a key that this process drew at its start. It is for
// hashes that are never shown, sent or saved.
func Local(b []byte) uint64 { return local.Sum(b) }

// Secrets are what all replicas of a cluster hash with. They are never used as they
// are: each purpose derives a key of its own.
type Secrets struct {
	// Entries says where each entry of the state belongs. A state cannot be loaded without it.
	Entries Key
	// Commands tells commands apart, and the values that they have read.
	Commands Key
	// FormerSeed is that of the hash which builds before format 6 used, and counts as known
	// to all. It only serves to recognise the ids that were restored from a backup of theirs.
	FormerSeed uint64
}

// Complete fills in the keys that are still zero, from one that was drawn for that.
func (s Secrets) Complete(drawn Key) Secrets {
	if s.Entries == (Key{}) {
		s.Entries = drawn.Derive("entries")
	}
	if s.Commands == (Key{}) {
		s.Commands = drawn.Derive("commands")
	}
	return s
}
