package table

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Damage says which part of memory no longer matches its check. Whatever finds one panics
// with it, since nothing that is under way can be finished, and [Catch] makes that an error.
type Damage string

func (d Damage) Error() string { return "memory has changed by itself, in " + string(d) }

// Catch runs work, and returns the Damage that ended it, or nil.
func Catch(work func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case Damage:
			err = cause
		default:
			panic(cause)
		}
	}()
	work()
	return nil
}

// CheckOfBytes is the check of some bytes. It need only show accidents, so it has no key, and is the quickest on short input.
func CheckOfBytes(b []byte) uint32 { return uint32(xxh3.Hash(b)) }

// CheckOfWords is the check of two numbers and of a third, which may be the check of others.
// That of zeros is not zero, so wiped memory fails it.
func CheckOfWords(a, b uint64, more uint32) uint32 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xc2b2ae3d27d4eb4f)
	both := high ^ low
	return uint32(both^both>>32) + more*0x5bd1e995
}

// mix is one slot's part of a check, and zero for zero. Parts are added, so one word can be replaced
// without reading the others, and damage to those still shows afterwards. Each place has an odd
// multiplier of its own, or the same bit could fail in two words and cancel.
func mix(word uint64, place int) uint32 {
	high, low := bits.Mul64(word, 0x9e3779b97f4a7c15+uint64(place)*0x3c6ef372fe94f82a)
	both := high ^ low
	return uint32(both ^ both>>32)
}
