package entry

import "math/bits"

// packPairs is packPairsPlainly, with no branch that depends on the words.
func packPairs(dst, pairs []byte) (at int) { return packPairsBy(&bytesByZeros, dst, pairs) }

//go:noescape
func packPairsBy(sizes *[256]uint8, dst, pairs []byte) (at int)

// bytesByZeros is how many bytes a word needs, given a bit for each of its bytes that is zero.
var bytesByZeros = func() (sizes [256]uint8) {
	for zeros := range sizes {
		sizes[zeros] = uint8(bits.Len8(^uint8(zeros)))
	}
	return sizes
}()
