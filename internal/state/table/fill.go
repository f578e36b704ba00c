package table

import (
	"slices"
	"sync"
	"unsafe"
)

// Batch gathers the records of one chunk for Fill. It can be used again afterwards.
type Batch struct {
	records []batchRecord
	bytes   []byte // the records, end to end
	slots   []slot
}

type batchRecord struct {
	end, class int32
	tag        uint32
	at         offset
}

// Add makes room for a value of the given size, which the caller must fill at
// once. No key may be added twice.
func (b *Batch) Add(k *Key, size int) []byte {
	class, start := recordClass(k.Name, size), len(b.bytes)
	b.bytes = append(b.bytes, make([]byte, recordBytes(len(k.Name), size))...)
	b.records = append(b.records, batchRecord{end: int32(len(b.bytes)), class: int32(class), tag: k.position.tag()})
	r := record(b.bytes[start:])
	r.init(k.space, k.Name, size)
	return r.value()
}

// Filler gives out a table's memory in bulk: for whole chunks, and as loans.
type Filler struct {
	table *Table
	turns *turns
	// spareLoans save allocations on the heap.
	spareLoans []Loan
}

// turns is shared by the fillers of a trunk and its branches.
type turns struct {
	sync.Mutex
	// touched is how much of the arena some caller has had the kernel back.
	touched int64
}

// Fill moves a batch into a chunk that is empty. Calls for different chunks may
// overlap with each other, also in a trunk and its branches, and with Hash, and with nothing else.
//
// The callers take turns only to be given memory. Page faults, copying and
// indexing, which take most of the time, go on in parallel.
func (f *Filler) Fill(chunk int, b *Batch) {
	if len(b.records) == 0 {
		return
	}
	b.slots = b.slots[:0]
	for i, r := range b.records {
		b.slots = append(b.slots, newSlot(r.tag, offset(i)*fineStep)) // the place is not known yet
	}
	groups := groupSlots(nil, slotGroup{segmentHead{first: ChunkStart(chunk)}, b.slots, 0}, deepest(len(b.slots)))

	f.turns.Lock()
	f.allocate(chunk, b, groups)
	memory := f.table.memory
	if f.table.warmer != nil {
		from, to := f.turns.claimAhead(len(memory))
		f.turns.Unlock()
		for at := from; at < to; at += hugePageBytes {
			f.table.warmer.touchAt(at)
		}
	} else {
		defer f.turns.Unlock() // on the heap, the next caller may move all memory
	}

	start := int32(0)
	for _, r := range b.records {
		record(b.bytes[start:]).seal()
		copy(memory[r.at:], b.bytes[start:r.end])
		start = r.end
	}
	d, list := &f.table.index.chunks[chunk], &f.table.index.spills[chunk]
	for _, g := range groups {
		for i, s := range g.slots {
			if g.slots[i] = newSlot(s.tag(), b.records[s.offset()/fineStep].at); i >= splitAt {
				list.slots, list.check = append(list.slots, g.slots[i]), list.check+mix(uint64(g.slots[i]), 0)
				d.spills = someSpills
			}
		}
		(*segment)(unsafe.Pointer(&memory[g.at])).build(g.head, g.slots[:min(len(g.slots), splitAt)])
	}
	slices.Sort(list.slots)
	d.records = uint32(len(b.records))
	b.records, b.bytes = b.records[:0], b.bytes[:0]
}

// claimAhead returns the pages that the caller is to touch after its turn. One that was first touched in a turn would keep all others waiting.
func (t *turns) claimAhead(usedBytes int) (from, to int64) {
	usedEnd := int64(usedBytes) &^ (hugePageBytes - 1)
	from = max(t.touched, usedEnd)
	t.touched = max(from, usedEnd+2*warmAheadBytes)
	return from, t.touched
}

// slotGroup is the slots that will share a segment.
type slotGroup struct {
	head  segmentHead
	slots []slot
	at    offset
}

// groupSlots halves a group by the next bit of its tags until each part fits a segment, or is at the greatest depth.
func groupSlots(groups []slotGroup, g slotGroup, maxDepth uint32) []slotGroup {
	if len(g.slots) <= splitAt || g.head.depth == maxDepth {
		return append(groups, g)
	}
	half := segmentHead{first: g.head.first, depth: g.head.depth + 1}
	lower := partition(g.slots, g.head.depth)
	groups = groupSlots(groups, slotGroup{head: half, slots: g.slots[:lower]}, maxDepth)
	half.first += half.span()
	return groupSlots(groups, slotGroup{head: half, slots: g.slots[lower:]}, maxDepth)
}

// allocate finds a place for each record, and one for each group's segment.
func (f *Filler) allocate(chunk int, b *Batch, groups []slotGroup) {
	f.table.forgetPlaces()
	start := int32(0)
	for i := range b.records {
		r := &b.records[i]
		r.at = f.table.push(f.table.slabs.of(int(r.class), chunk), classBytes(int(r.class)))
		f.table.Branches.trunk.crowding.add(chunk, f.table.count(record(b.bytes[start:]), 1))
		start = r.end
	}
	for i, g := range groups {
		groups[i].at = f.table.index.newSegment()
		f.table.index.register(groups[i].at, g.head, min(len(g.slots), splitAt))
		f.table.index.spilled += int64(max(len(g.slots)-splitAt, 0))
	}
}
