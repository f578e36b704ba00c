package store

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Ending says when a record ends, and where it is.
type Ending struct {
	time  command.Time
	place uint64
}

func (a Ending) before(b Ending) bool {
	return a.time < b.time || a.time == b.time && a.place < b.place
}

// Endings is a sorted list, in short blocks that are never empty. Most are added near its end, and so in the cache.
type Endings struct {
	Blocks [][]Ending
	// bounds has, for each block, an ending that none of its own comes after, and none of the next block's before.
	bounds []Ending
	Count  int64
	// capacity is that of all the blocks together.
	capacity int64
	// While the list is gathering, add only appends to gathered. Nothing else may be done with it until sortGathered.
	gathering bool
	gathered  []Ending
}

const (
	BlockEndings = 64
	// EndingBytes is what one takes in a block that is half full.
	EndingBytes = 2 * 16
)

func (l *Endings) Bytes() int64 { return l.Count * EndingBytes }

// sparseBytes is what its blocks take beyond that. It is positive only if removals have thinned them.
func (l *Endings) sparseBytes() int64 {
	const blockBytes = 24 + 16
	return l.capacity*16 + int64(len(l.Blocks))*blockBytes - l.Bytes()
}

// beyondReserve leaves the first few sparse bytes to the runtime's reserve.
func beyondReserve(sparseBytes int64) int64 { return max(sparseBytes-64<<10, 0) }

// setBlock is for a list that may be in other memory.
func (l *Endings) setBlock(block int, list []Ending) {
	l.Blocks[block], l.capacity = list, l.capacity+int64(cap(list)-cap(l.Blocks[block]))
}

func (l *Endings) insertBlock(block int, list []Ending, bound Ending) {
	l.Blocks, l.bounds = slices.Insert(l.Blocks, block, nil), slices.Insert(l.bounds, block, bound)
	l.setBlock(block, list)
}

// find returns where the first ending that is not before x is, or would be added to its block.
func (l *Endings) find(x Ending) (block, at int) {
	const near = 4 // most come near the end, and many leave near the start
	switch bounds := l.bounds; {
	case len(bounds) <= 2*near:
		block = countBefore(bounds, x)
	case bounds[len(bounds)-near].before(x):
		block = len(bounds) - near + 1 + countBefore(bounds[len(bounds)-near+1:], x)
	case !bounds[near-1].before(x):
		block = countBefore(bounds[:near-1], x)
	default:
		block = countBefore(bounds, x)
	}
	if block < len(l.Blocks) {
		at = countBefore(l.Blocks[block], x)
	}
	return block, at
}

// countBefore is a binary search with no branch on its comparisons, which no processor could foresee.
func countBefore(sorted []Ending, x Ending) (count int) {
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
func (l *Endings) sortGathered() {
	slices.SortFunc(l.gathered, func(a, b Ending) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.place, b.place)) })
	rest := l.gathered
	l.gathering, l.gathered = false, nil
	for ; len(rest) > 0 && len(l.bounds) > 0 && rest[0].before(l.bounds[len(l.bounds)-1]); rest = rest[1:] {
		l.Count--
		l.add(rest[0])
	}
	for block := range slices.Chunk(rest, BlockEndings/2) {
		l.insertBlock(len(l.Blocks), slices.Clone(block), block[len(block)-1])
	}
}

func (l *Endings) add(x Ending) {
	if l.gathering {
		l.gathered, l.Count = append(l.gathered, x), l.Count+1
		return
	}
	block, at := len(l.Blocks)-1, 0
	switch {
	case block < 0:
		block = 0
		l.insertBlock(0, nil, x)
	case l.bounds[block].before(x):
		at, l.bounds[block] = len(l.Blocks[block]), x
	default:
		block, at = l.find(x)
	}
	l.Count++
	list := slices.Insert(l.Blocks[block], at, x)
	if l.setBlock(block, list); len(list) == BlockEndings {
		early := slices.Clone(list[:BlockEndings/2])
		l.Blocks[block] = list[:copy(list, list[len(early):])]
		l.insertBlock(block, early, early[len(early)-1])
	}
}

func (l *Endings) remove(x Ending) (found bool) {
	block, at := l.find(x)
	if block < len(l.Blocks) && at == len(l.Blocks[block]) { // its twin was there
		block, at = block+1, 0
	}
	if found = block < len(l.Blocks) && l.Blocks[block][at] == x; found {
		l.Blocks[block] = slices.Delete(l.Blocks[block], at, at+1)
		l.Count--
		l.tidy(block)
	}
	return found
}

// tidy frees what a block no longer needs.
func (l *Endings) tidy(block int) {
	if list := l.Blocks[block]; len(list) == 0 {
		l.setBlock(block, nil)
		l.Blocks, l.bounds = without(l.Blocks, block), without(l.bounds, block)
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

// firstFrom is the first that is not before x. If there is none, its time is Never.
func (l *Endings) firstFrom(x Ending) Ending {
	if c := l.cursorAt(x, command.Never); !c.done() {
		return c.ending()
	}
	return Ending{time: command.Never}
}

// endingsCursor goes through a list up to a time. The list must not change meanwhile.
type endingsCursor struct {
	// The next ending is the first of block, which the others follow.
	block  []Ending
	blocks [][]Ending
	last   command.Time
}

func (l *Endings) cursor(first, last command.Time) endingsCursor {
	return l.cursorAt(Ending{time: first}, last)
}

func (l *Endings) cursorAt(first Ending, last command.Time) endingsCursor {
	block, at := l.find(first)
	c := endingsCursor{blocks: l.Blocks[block:], last: last}
	if c.nextBlock(); at == len(c.block) {
		c.nextBlock()
	} else {
		c.block = c.block[at:]
	}
	return c
}

func (c *endingsCursor) nextBlock() {
	if c.block = nil; len(c.blocks) > 0 {
		c.block, c.blocks = c.blocks[0], c.blocks[1:]
	}
}

func (c *endingsCursor) done() bool     { return len(c.block) == 0 || c.block[0].time > c.last }
func (c *endingsCursor) ending() Ending { return c.block[0] }

func (c *endingsCursor) advance() {
	if c.block = c.block[1:]; len(c.block) == 0 {
		c.nextBlock()
	}
}

// DropThrough removes all that end by a time.
func (l *Endings) DropThrough(time command.Time) {
	block, at := l.find(Ending{time: time + 1})
	l.Count -= int64(at)
	for _, list := range l.Blocks[:block] {
		l.Count, l.capacity = l.Count-int64(len(list)), l.capacity-int64(cap(list))
	}
	clear(l.Blocks[:block])
	if l.Blocks, l.bounds = l.Blocks[block:], l.bounds[block:]; at > 0 {
		l.Blocks[0] = slices.Delete(l.Blocks[0], 0, at)
		l.tidy(0)
	}
}
