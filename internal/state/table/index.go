package table

import "unsafe"

// Position is the top of a key's hash: its chunk, then its tag. Walks go in
// this order, which no split or merge disturbs.
type Position uint64

const (
	tagBits    = 28
	offsetBits = 64 - tagBits
)

// ChunkStart is the first position in a chunk.
func ChunkStart(chunk int) Position { return Position(chunk) << tagBits }

// Chunk is the chunk that it lies in.
func (p Position) Chunk() int { return p.chunk() }

func (p Position) chunk() int  { return int(p >> tagBits) }
func (p Position) tag() uint32 { return uint32(p & (1<<tagBits - 1)) }

// index leads from a position to the slots of its records. It keeps its segments in the table's arena, and reads no record.
type index struct {
	arena    *arena
	chunks   []directory
	segments slab
	spills   []spill // by chunk
	spilled  int64   // slots, in all chunks
}

// directory finds a chunk's segments by the top bits of a tag, as in extendible hashing. It has one entry for
// every 200 records or so. Four of them fit in a cache line, since those of a table and all its branches should stay near.
type directory struct {
	first   *entry // nil until the chunk's first record
	records uint32
	// It has 2^depth entries, and shift leads from a tag to one. Each follows from the other, so neither can lead astray alone.
	depth, shift uint8
	spills       uint16 // zero unless the chunk has slots that have spilled
}

func (d *directory) entries() []entry {
	if d.first == nil {
		return nil
	}
	if d.depth+d.shift != tagBits {
		panic(Damage("a directory"))
	}
	return unsafe.Slice(d.first, 1<<d.depth)
}

// addressOf has not been checked.
func (d *directory) addressOf(p Position) uintptr {
	return uintptr(unsafe.Pointer(d.first)) + uintptr(p.tag()>>(d.shift&31))*unsafe.Sizeof(entry{})
}

// entry leads to a segment. It has no check, since the rows have theirs.
type entry struct {
	number uint32
	depth  uint16
	// used counts the segment's slots, in the first of its entries. It decides only when segments split and merge.
	used uint16
}

func (e entry) offset() offset { return offset(e.number)*segmentStride + linkBytes }

// entryOf returns nil if the chunk has no segment. Any other leads to memory that is safe to read, but may be the wrong place.
func (x *index) entryOf(p Position) *entry {
	d := &x.chunks[p.chunk()]
	if d.depth+d.shift == tagBits && d.first != nil {
		e := (*entry)(unsafe.Add(unsafe.Pointer(d.first), uintptr(p.tag()>>(d.shift&31))*unsafe.Sizeof(entry{})))
		if int(e.offset())+segmentBytes <= len(x.arena.memory) {
			return e
		}
	} else if *d == (directory{}) {
		return nil
	}
	panic(Damage("a directory"))
}

// firstEntryOf is the one that counts the slots of a position's segment, which must exist.
func (x *index) firstEntryOf(p Position) *entry {
	d := &x.chunks[p.chunk()]
	others := tagBits - uint32(x.entryOf(p).depth)
	return &d.entries()[p.tag()>>others<<others>>(d.shift&31)]
}

// wayTo reports false if the chunk has no segment.
func (x *index) wayTo(p Position) (w way, exists bool) {
	e := x.entryOf(p)
	if e == nil {
		return w, false
	}
	return wayIn(e.offset(), seedOf(p, uint32(e.depth)), p.tag()), true
}

func (x *index) segment(at offset) *segment { return (*segment)(unsafe.Pointer(&x.arena.memory[at])) }

// segmentAt returns the segment that covers p, or nil if the chunk has none.
func (x *index) segmentAt(p Position) *segment {
	e := x.entryOf(p)
	if e == nil {
		return nil
	}
	s := x.segment(e.offset())
	if s.checkHead(); p-s.first >= s.span() {
		panic(Damage("a directory"))
	}
	return s
}

// register points the directory at a segment.
func (x *index) register(at offset, head segmentHead, used int) {
	d := &x.chunks[head.first.chunk()]
	if d.first == nil {
		d.first, d.shift = new(entry), tagBits
	}
	for head.depth > uint32(d.depth) {
		old := d.entries()
		doubled := make([]entry, 2*len(old))
		for i := range doubled {
			doubled[i] = old[i/2]
		}
		d.first, d.depth, d.shift = &doubled[0], d.depth+1, d.shift-1
	}
	entries := d.entries()[head.first.tag()>>d.shift:][:head.span()>>d.shift]
	for i := range entries {
		entries[i] = entry{uint32(at / segmentStride), uint16(head.depth), uint16(used)}
	}
}

// spaced takes the place of a segment in its slab, where they would lie end to end, and gives each its stride.
func (x *index) spaced(at offset) offset {
	return at + at&(x.arena.pageBytes-1)/offset(segmentBytes)*linkBytes
}

func (x *index) newSegment() offset { return x.spaced(x.arena.push(&x.segments, segmentBytes)) }

// rebuild gives a segment other slots.
func (x *index) rebuild(at offset, head segmentHead, slots []slot) {
	x.segment(at).build(head, slots)
	x.register(at, head, len(slots))
}

func (x *index) insert(p Position, at offset) {
	if x.entryOf(p) == nil {
		x.rebuild(x.newSegment(), segmentHead{first: ChunkStart(p.chunk())}, nil)
	}
	d, e := &x.chunks[p.chunk()], x.firstEntryOf(p)
	for d.records++; e.used >= splitAt; e = x.firstEntryOf(p) {
		if uint32(e.depth) >= deepest(int(d.records)) {
			x.spill(p.chunk(), newSlot(p.tag(), at))
			return
		}
		x.split(p)
	}
	w, _ := x.wayTo(p)
	x.change(w, 0, newSlot(p.tag(), at), 1)
	e.used++
}

// repoint makes a record's slot lead to another place.
func (x *index) repoint(p Position, from, to offset) {
	if x.unspill(p.chunk(), newSlot(p.tag(), from)) {
		x.spill(p.chunk(), newSlot(p.tag(), to))
	} else {
		x.changeSlot(p, from, newSlot(p.tag(), to), 0)
	}
}

func (x *index) changeSlot(p Position, from offset, to slot, passing int8) {
	w, exists := x.wayTo(p)
	if !exists {
		panic(Damage("a position that was kept"))
	}
	x.change(w, newSlot(p.tag(), from), to, passing)
}

func (x *index) remove(p Position, at offset) {
	x.chunks[p.chunk()].records--
	if x.unspill(p.chunk(), newSlot(p.tag(), at)) {
		return
	}
	x.changeSlot(p, at, 0, -1)
	e := x.firstEntryOf(p)
	if e.used--; e.used <= mergeAt/2 && e.depth > 0 {
		span := segmentHead{depth: uint32(e.depth)}.span()
		if other := x.firstEntryOf(p ^ span); other.depth == e.depth && e.used+other.used <= mergeAt {
			x.merge(p)
		}
	}
}

// split halves the segment of a position.
func (x *index) split(p Position) {
	var space segmentSpace
	old, at := x.segmentAt(p), x.entryOf(p).offset()
	slots, half := old.all(&space), segmentHead{old.first, old.depth + 1}
	lower := partition(slots, old.depth)
	x.rebuild(at, half, slots[:lower])
	half.first += half.span()
	x.rebuild(x.newSegment(), half, slots[lower:])
}

// merge joins the segment of a position with the other half of the one that it was split from.
func (x *index) merge(p Position) {
	var space, otherSpace segmentSpace
	s := x.segmentAt(p)
	other, hole := x.segmentAt(p^s.span()), x.entryOf(p^s.span()).offset()
	if other.depth != s.depth || s.depth == 0 {
		panic(Damage("a directory"))
	}
	x.rebuild(x.entryOf(p).offset(), segmentHead{min(s.first, other.first), s.depth - 1}, append(s.all(&space), other.all(&otherSpace)...))
	last := x.segment(x.spaced(x.segments.last))
	if last != other {
		last.checkHead()
		*other = *last
		x.register(hole, other.segmentHead, int(x.firstEntryOf(other.first).used))
	}
	*last = segment{} // so that a damaged directory cannot lead to this copy
	x.arena.pop(&x.segments, segmentBytes)
}
