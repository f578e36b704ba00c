package table

import (
	"encoding/binary"
	"fmt"
	"sync"
)

// offset is a place in the arena. No item lies at zero.
type offset uint64

const (
	// A page begins with a link: to the last item of the slab's previous page,
	// or to the next free page.
	linkBytes = 8
	// linkBits of those are the place, and the rest is its check.
	linkBits = offsetBits + 2

	offHeapPageBytes = 64 << 10
	heapPageBytes    = 8 << 10 // a simulator makes thousands of tiny tables

	// maxArenaBytes is what a slot can address.
	maxArenaBytes = 1 << offsetBits * fineStep
)

// arena hands out pages of one size from one run of memory.
type arena struct {
	memory    []byte // off the heap, its capacity is the reserved address space
	pageBytes offset
	warmer    *warmer // nil on the heap
	free      offset  // just past the link of the first free page, or zero

	// trunk, if set, has all the free pages and the most memory. Its branches take turns by lending.
	trunk   *arena
	lending *sync.Mutex
}

func newArena(config Config) arena {
	if !config.OffHeap {
		return arena{pageBytes: heapPageBytes}
	}
	// Address space costs nothing until it is touched. Take plenty, since other
	// replicas with higher limits may admit more than this one expects.
	bytes := min(max(4*config.ExpectedBytes, 32<<30), maxArenaBytes)
	memory, err := reserve(bytes)
	for err != nil && bytes/2 >= max(config.ExpectedBytes, 64<<20) {
		bytes /= 2
		memory, err = reserve(bytes)
	}
	if err != nil {
		panic(fmt.Sprintf("table: cannot reserve %d bytes of address space: %v", bytes, err))
	}
	return arena{memory: memory[:0], pageBytes: offHeapPageBytes, warmer: startWarmer(memory), lending: new(sync.Mutex)}
}

// branchOf returns an arena that shares another's pages, unless they lie on the heap and may move.
func branchOf(a *arena) arena {
	if a.warmer == nil {
		return arena{pageBytes: a.pageBytes}
	}
	return arena{memory: a.memory, pageBytes: a.pageBytes, warmer: a.warmer, trunk: a, lending: a.lending}
}

// Close gives the memory back. The table must not be used afterwards.
func (a *arena) Close() {
	if a.warmer != nil {
		a.warmer.stop()
		release(a.memory[:cap(a.memory)])
	}
	a.memory, a.warmer = nil, nil
}

// ResidentBytes is the memory that has ever been in use, free pages included.
func (a *arena) ResidentBytes() int64 { return int64(len(a.memory)) }

// link is that of the page whose first item lies at first.
func (a *arena) link(first offset) offset {
	return unsealLink(binary.LittleEndian.Uint64(a.memory[first-linkBytes:]))
}

func unsealLink(stored uint64) offset {
	to := offset(stored & (1<<linkBits - 1))
	if stored != sealedLink(to) {
		panic(Damage("the link to a page or a hole"))
	}
	return to
}

func sealedLink(to offset) uint64 {
	return uint64(CheckOfWords(uint64(to), 0, 0))<<linkBits | uint64(to)
}

func (a *arena) setLink(first, to offset) {
	binary.LittleEndian.PutUint64(a.memory[first-linkBytes:], sealedLink(to))
}

// newPage returns the place of a page's first item. On the heap it may move all memory.
func (a *arena) newPage() (first offset) {
	if a.trunk != nil {
		a.lending.Lock()
		defer a.lending.Unlock()
		first = a.trunk.newPage()
		a.memory = a.trunk.memory
		return first
	}
	if a.free != 0 {
		first, a.free = a.free, a.link(a.free)
		return first
	}
	used, needed := len(a.memory), len(a.memory)+int(a.pageBytes)
	if needed > cap(a.memory) {
		if a.warmer != nil {
			panic(fmt.Sprintf("table: all %d bytes of reserved address space are in use", used))
		}
		a.memory = append(make([]byte, 0, 2*needed), a.memory...)
	}
	if a.memory = a.memory[:needed]; a.warmer != nil {
		a.warmer.keepAheadOf(needed)
	}
	return offset(used + linkBytes)
}

// slab is a stack of items of one size.
type slab struct {
	last  offset // zero when empty
	items int64
	// lastPosition is that of the last item, if it is a record. Zero means that it has to be worked out.
	lastPosition Position
	firstHole    offset
	// holeBytes is the size of its items while it is among the slabs that may have holes, and otherwise zero.
	holeBytes int
	usesHoles bool // see idleSlab
}

// push adds an item to the slab and returns its place.
func (a *arena) push(s *slab, itemBytes int) offset {
	size := offset(itemBytes)
	if s.last != 0 && s.last&(a.pageBytes-1)+2*size <= a.pageBytes {
		s.last += size
	} else {
		first := a.newPage()
		a.setLink(first, s.last)
		s.last = first
	}
	s.items, s.lastPosition = s.items+1, 0
	return s.last
}

// pop drops the slab's last item.
func (a *arena) pop(s *slab, itemBytes int) {
	s.items, s.lastPosition = s.items-1, 0
	if s.last&(a.pageBytes-1) != linkBytes {
		s.last -= offset(itemBytes)
		return
	}
	first := s.last
	s.last = a.link(first)
	a.freePage(first)
}

func (a *arena) freePage(first offset) {
	if a.trunk != nil {
		a.lending.Lock()
		defer a.lending.Unlock()
		a.trunk.freePage(first)
		return
	}
	a.setLink(first, a.free)
	a.free = first
}
