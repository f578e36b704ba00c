package keyed

import "unsafe"

// LaneCount is how many inputs Lanes takes.
const LaneCount = 8

// Lanes gives several inputs the hashes that Key.Sum would. A processor with wide registers works on all at
// once, in the time of two or three. That goes by the longest, so they should be about equally long.
type Lanes struct {
	// The assembly knows this layout.
	low, high, sizes, sums [LaneCount]uint64
	starts                 [LaneCount]*byte
}

// Set takes an input, which must stay as it is until Hash.
func (l *Lanes) Set(lane int, k Key, input []byte) {
	lane &= LaneCount - 1
	l.low[lane], l.high[lane], l.sizes[lane], l.starts[lane] = k.low, k.high, uint64(len(input)), unsafe.SliceData(input)
}

// worthTheLanes inputs are quicker together.
const worthTheLanes = 3

// Hash hashes the inputs of the first so many lanes.
func (l *Lanes) Hash(used int) {
	if !hasWideLanes || used < worthTheLanes {
		l.hashHalf(0, min(used, LaneCount/2))
		l.hashHalf(LaneCount/2, used)
		return
	}
	for lane := used; lane < LaneCount; lane++ {
		l.sizes[lane], l.starts[lane] = 0, l.starts[0] // nothing is read there, but an address that is not mapped would be slow
	}
	s := &l.sizes
	hashLanes(l, max(s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7])/8+1)
}

// hashHalf takes at most four lanes.
func (l *Lanes) hashHalf(first, end int) {
	if hasNarrowLanes && end-first >= worthTheLanes {
		s := (*[4]uint64)(l.sizes[first:])
		if end-first < len(s) {
			l.sizes[end], l.starts[end] = l.sizes[first], l.starts[first]
		}
		if whole := min(s[0], s[1], s[2], s[3]) / 8; whole > 0 {
			hashFour(l, first, whole, max(s[0], s[1], s[2], s[3])/8+1)
			return
		}
	}
	for lane := first; lane < end; lane++ {
		l.sums[lane] = Key{l.low[lane], l.high[lane]}.Sum(unsafe.Slice(l.starts[lane], l.sizes[lane]))
	}
}

// Sum is the hash of an input, after Hash.
func (l *Lanes) Sum(lane int) uint64 { return l.sums[lane&(LaneCount-1)] & keptBits }
