package quota

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// ending says when a record ends, and where it is.
type ending struct {
	time  command.Time
	place uint64
}

func (a ending) before(b ending) bool {
	return a.time < b.time || a.time == b.time && a.place < b.place
}

// endings is a sorted list, in short blocks that are never empty. Most are added near its end, and so in the cache.
type endings struct {
	blocks [][]ending
	// bounds has, for each block, an ending that none of its own comes after, and none of the next block's before.
	bounds []ending
	count  int64
	// capacity is that of all the blocks together.
	capacity int64
	// While the list is gathering, add only appends to gathered. Nothing else may be done with it until sortGathered.
	gathering bool
	gathered  []ending
}

const (
	blockEndings = 64
	// endingBytes is what one takes in a block that is half full.
	endingBytes = 2 * 16
)

func (l *endings) bytes() int64 { return l.count * endingBytes }

// sparseBytes is what blocks that removals have thinned take beyond that. The first few are left to the runtime's reserve.
func (l *endings) sparseBytes() int64 {
	const blockBytes, uncounted = 24 + 16, 64 << 10
	return max(l.capacity*16+int64(len(l.blocks))*blockBytes-l.bytes()-uncounted, 0)
}

// setBlock is for a list that may be in other memory.
func (l *endings) setBlock(block int, list []ending) {
	l.blocks[block], l.capacity = list, l.capacity+int64(cap(list)-cap(l.blocks[block]))
}

func (l *endings) insertBlock(block int, list []ending, bound ending) {
	l.blocks, l.bounds = slices.Insert(l.blocks, block, nil), slices.Insert(l.bounds, block, bound)
	l.setBlock(block, list)
}

// find returns where the first ending that is not before x is, or would be added to its block.
func (l *endings) find(x ending) (block, at int) {
	if last := len(l.bounds) - 1; last > 4 && l.bounds[last-4].before(x) {
		block = last - 3
	}
	if block += countBefore(l.bounds[block:], x); block < len(l.blocks) {
		at = countBefore(l.blocks[block], x)
	}
	return block, at
}

// countBefore is a binary search with no branch on its comparisons, which no processor could foresee.
func countBefore(sorted []ending, x ending) (count int) {
	const signBit = 1 << 63
	for left := len(sorted); left > 0; left /= 2 {
		middle := &sorted[count+left/2]
		_, before := bits.Sub64(middle.place, x.place, 0)
		_, before = bits.Sub64(uint64(middle.time)^signBit, uint64(x.time)^signBit, before)
		count += (left - left/2) & -int(before)
	}
	return count
}

// sortGathered makes blocks that are half full, as after a split.
func (l *endings) sortGathered() {
	slices.SortFunc(l.gathered, func(a, b ending) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.place, b.place)) })
	rest := l.gathered
	l.gathering, l.gathered = false, nil
	for ; len(rest) > 0 && len(l.bounds) > 0 && rest[0].before(l.bounds[len(l.bounds)-1]); rest = rest[1:] {
		l.count--
		l.add(rest[0])
	}
	for block := range slices.Chunk(rest, blockEndings/2) {
		l.insertBlock(len(l.blocks), slices.Clone(block), block[len(block)-1])
	}
}

func (l *endings) add(x ending) {
	if l.gathering {
		l.gathered, l.count = append(l.gathered, x), l.count+1
		return
	}
	block, at := l.find(x)
	if len(l.blocks) == 0 {
		l.insertBlock(0, nil, x)
	} else if block == len(l.blocks) {
		block--
		at, l.bounds[block] = len(l.blocks[block]), x
	}
	l.count++
	list := slices.Insert(l.blocks[block], at, x)
	if l.setBlock(block, list); len(list) == blockEndings {
		early := slices.Clone(list[:blockEndings/2])
		l.blocks[block] = list[:copy(list, list[len(early):])]
		l.insertBlock(block, early, early[len(early)-1])
	}
}

func (l *endings) remove(x ending) {
	block, at := l.find(x)
	if block < len(l.blocks) && at == len(l.blocks[block]) { // its twin was there
		block, at = block+1, 0
	}
	if block < len(l.blocks) && l.blocks[block][at] == x {
		l.blocks[block] = slices.Delete(l.blocks[block], at, at+1)
		l.count--
		l.tidy(block)
	}
}

// tidy frees what a block no longer needs.
func (l *endings) tidy(block int) {
	if list := l.blocks[block]; len(list) == 0 {
		l.setBlock(block, nil)
		l.blocks, l.bounds = without(l.blocks, block), without(l.bounds, block)
	} else if 8*len(list) <= cap(list) {
		l.setBlock(block, slices.Clone(list))
	}
}

// without moves the shorter side.
func without[T any](list []T, at int) []T {
	if at > len(list)/2 {
		return slices.Delete(list, at, at+1)
	}
	copy(list[1:], list[:at])
	clear(list[:1])
	return list[1:]
}

// from yields those that are not before x, in order. None may be added or removed meanwhile.
func (l *endings) from(x ending) iter.Seq[ending] {
	return func(yield func(ending) bool) {
		for block, at := l.find(x); block < len(l.blocks); block, at = block+1, 0 {
			for _, each := range l.blocks[block][at:] {
				if !yield(each) {
					return
				}
			}
		}
	}
}

// blocksThrough yields all that end by a time, a few at once.
func (l *endings) blocksThrough(time command.Time) iter.Seq[[]ending] {
	return func(yield func([]ending) bool) {
		block, at := l.find(ending{time: time + 1})
		for _, list := range l.blocks[:block] {
			if !yield(list) {
				return
			}
		}
		if at > 0 {
			yield(l.blocks[block][:at])
		}
	}
}

// dropThrough removes all that end by a time.
func (l *endings) dropThrough(time command.Time) {
	block, at := l.find(ending{time: time + 1})
	l.count -= int64(at)
	for _, list := range l.blocks[:block] {
		l.count, l.capacity = l.count-int64(len(list)), l.capacity-int64(cap(list))
	}
	clear(l.blocks[:block])
	if l.blocks, l.bounds = l.blocks[block:], l.bounds[block:]; at > 0 {
		l.blocks[0] = slices.Delete(l.blocks[0], 0, at)
		l.tidy(0)
	}
}

func (l *endings) anyBetween(first, last command.Time) bool {
	for at := range l.from(ending{time: first}) {
		return at.time <= last
	}
	return false
}
