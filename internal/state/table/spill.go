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

// spill is one chunk's list, in order.
type spill struct {
	slots []slot
	check uint32
}

// someSpills marks a directory. It has many bits, since with none the list is not looked at.
const someSpills = 1<<16 - 1

func (x *index) spill(chunk int, s slot) {
	list := &x.spills[chunk]
	list.verify() // or it might go in the wrong place
	i, _ := slices.BinarySearch(list.slots, s)
	list.slots = slices.Insert(list.slots, i, s)
	list.check += mix(uint64(s), 0)
	x.chunks[chunk].spills = someSpills
	x.spilled++
}

// unspill removes a slot from the list, and reports whether it was there.
func (x *index) unspill(chunk int, s slot) bool {
	if x.chunks[chunk].spills == 0 {
		return false
	}
	list := &x.spills[chunk]
	i, found := slices.BinarySearch(list.slots, s)
	if !found {
		return false
	}
	if list.slots = slices.Delete(list.slots, i, i+1); 2*len(list.slots) < cap(list.slots)-8 || len(list.slots) == 0 {
		list.slots = append([]slot(nil), list.slots...)
	}
	list.check -= mix(uint64(s), 0)
	if len(list.slots) == 0 {
		x.chunks[chunk].spills = 0
	}
	x.spilled--
	return true
}

func (list *spill) verify() {
	var check uint32
	for _, s := range list.slots {
		check += mix(uint64(s), 0)
	}
	if check != list.check {
		panic(Damage("the slots that have spilled"))
	}
}

// spilledBetween returns a chunk's spilled slots whose tags are from from up to until.
func (x *index) spilledBetween(chunk int, from, until uint32) []slot {
	if x.chunks[chunk].spills == 0 {
		return nil
	}
	return x.spills[chunk].between(from, until)
}

func (list *spill) between(from, until uint32) []slot {
	list.verify()
	byTag := func(s slot, tag uint32) int { return int(s.tag()) - int(tag) }
	first, _ := slices.BinarySearchFunc(list.slots, from, byTag)
	count, _ := slices.BinarySearchFunc(list.slots[first:], until, byTag)
	return list.slots[first:][:count]
}
