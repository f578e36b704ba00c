package keyed

import (
	"encoding/binary"
	"math/bits"
	"strconv"
)

// Universal is a quicker hash, for results that nobody is ever shown and whose collisions cost only time.
//
// It is NH, from UMAC, followed by a multiply-add-shift. Whichever two inputs a client chooses, they get the same
// n bits under only about one key in 2ⁿ. But unlike Sum's, its results would give the key away.
type Universal struct {
	pads    [universalBytes / 8]uint64
	factors [5]uint64
	offset  uint64
	long    Key
}

// universalBytes is the longest input that NH is used for.
const universalBytes = 128

// Universal derives such a hash. That takes microseconds.
func (k Key) Universal() *Universal {
	source, drawn := k.Derive("universal"), 0
	draw := func() uint64 {
		drawn++
		return source.Derive(strconv.Itoa(drawn)).low
	}
	u := &Universal{offset: draw(), long: k}
	for i := range u.pads {
		u.pads[i] = draw()
	}
	for i := range u.factors {
		u.factors[i] = draw()
	}
	return u
}

// Sum hashes b.
func (u *Universal) Sum(b []byte) uint32 {
	size := len(b)
	if size > universalBytes || Weakened() {
		return uint32(u.long.Sum(b))
	}
	// The last block may overlap the one before. Inputs of one length that differ still differ in some block.
	var x, y uint64
	switch {
	case size >= 8:
		x, y = binary.LittleEndian.Uint64(b[max(0, size-16):]), binary.LittleEndian.Uint64(b[size-8:])
	default:
		for _, each := range b {
			x = x<<8 | uint64(each)
		}
	}
	high, low := bits.Mul64(x+u.pads[0], y+u.pads[1])
	for pads := u.pads[2:]; len(b) > 16; b, pads = b[16:], pads[2:] {
		h, l := bits.Mul64(binary.LittleEndian.Uint64(b)+pads[0], binary.LittleEndian.Uint64(b[8:])+pads[1])
		var carry uint64
		low, carry = bits.Add64(low, l, 0)
		high += h + carry
	}
	const half = 1<<32 - 1
	f := &u.factors
	return scatter(uint32((u.offset + f[0]*(low&half) + f[1]*(low>>32) + f[2]*(high&half) + f[3]*(high>>32) + f[4]*uint64(size)) >> 32))
}

// scatter is a permutation. Without it, inputs that count upwards would get evenly spaced results, which crowd a table under some keys.
func scatter(h uint32) uint32 {
	h = (h ^ h>>16) * 0x9e3779b1
	return h ^ h>>15
}
