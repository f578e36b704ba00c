package table

import (
	"math/bits"
	"slices"
)

// Splitting cannot part records of one position, and parts those of close ones only with a
// directory that dwarfs them. So a segment splits only as far as its chunk's size warrants.
// If it is full even then, further slots spill into a sorted list, one for each chunk.
// That is slower, and never needed unless somebody can choose positions.

// spareDepth is how much deeper than an even spread needs a directory may grow.
const spareDepth = 3

// deepest is the greatest depth for the segments of a chunk with so many records.
func deepest(records int) uint32 {
	return uint32(min(bits.Len(uint(records/splitAt))+spareDepth, tagBits))
}

// spillBytes is a slot in a list that may be half empty.
const spillBytes = 2 * 8

func (x *index) spill(d *directory, s slot) {
	d.checkSpilled() // or it might go in the wrong place
	i, _ := slices.BinarySearch(d.spilled, s)
	d.spilled = slices.Insert(d.spilled, i, s)
	d.spilledCheck += mix(uint64(s), 0)
	x.spilled++
}

// unspill removes a slot from the list, and reports whether it was there.
func (x *index) unspill(d *directory, s slot) bool {
	if len(d.spilled) == 0 {
		return false
	}
	i, found := slices.BinarySearch(d.spilled, s)
	if !found {
		return false
	}
	if d.spilled = slices.Delete(d.spilled, i, i+1); 2*len(d.spilled) < cap(d.spilled)-8 || len(d.spilled) == 0 {
		d.spilled = append([]slot(nil), d.spilled...)
	}
	d.spilledCheck -= mix(uint64(s), 0)
	x.spilled--
	return true
}

func (d *directory) checkSpilled() {
	var check uint32
	for _, s := range d.spilled {
		check += mix(uint64(s), 0)
	}
	if check != d.spilledCheck {
		panic(Damage("the slots that have spilled"))
	}
}

// spilledBetween returns the spilled slots whose tags are from from up to until.
func (d *directory) spilledBetween(from, until uint32) []slot {
	if d.checkSpilled(); len(d.spilled) == 0 {
		return nil
	}
	byTag := func(s slot, tag uint32) int { return int(s.tag()) - int(tag) }
	first, _ := slices.BinarySearchFunc(d.spilled, from, byTag)
	count, _ := slices.BinarySearchFunc(d.spilled[first:], until, byTag)
	return d.spilled[first:][:count]
}
