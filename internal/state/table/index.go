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

// slot is a tag and a record's place; zero if empty. The tag is all that a
// split or a merge needs, so neither touches a record.
type slot uint64

func newSlot(tag uint32, at offset) slot { return slot(tag)<<offsetBits | slot(at/fineStep) }
func (s slot) tag() uint32               { return uint32(s >> offsetBits) }
func (s slot) offset() offset            { return offset(s&(1<<offsetBits-1)) * fineStep }

const (
	segmentSlots = 493 // sixteen segments and a link fill a page
	rowSlots     = 16  // share a check, so that a search need not read a whole segment
	segmentRows  = (segmentSlots + rowSlots - 1) / rowSlots
	segmentBytes = int(unsafe.Sizeof(segment{}))
	slotsBegin   = unsafe.Offsetof(segment{}.slots)

	// A growing index thus costs 10 to 20 bytes a record, and a shrinking one up to 24.
	splitAt = 410
	mergeAt = 340 // in two segments together
)

// segment is a small hash table with linear probing. It holds the tags that
// begin with the same depth bits as its first.
type segment struct {
	segmentHead
	headCheck uint32
	rowChecks [segmentRows]uint32
	slots     [segmentSlots]slot
}

type segmentHead struct {
	first       Position
	depth, used uint32
}

func home(tag uint32) int { return int(tag % segmentSlots) }

func following(i int) int {
	if i == segmentSlots-1 {
		return 0
	}
	return i + 1
}

// span is how many positions the segment covers.
func (h segmentHead) span() Position { return 1 << (tagBits - h.depth) }

// end is the tag after the last that it covers.
func (h segmentHead) end() uint32 { return h.first.tag() + uint32(h.span()) }

func (h segmentHead) check() uint32 {
	return CheckOfWords(uint64(h.first), uint64(h.depth)<<32|uint64(h.used), 0)
}

// setHead is for a segment whose head is new, or has just been checked.
func (s *segment) setHead(first Position, depth, used uint32) {
	s.segmentHead = segmentHead{first, depth, used}
	s.headCheck = s.check()
}

func (s *segment) checkHead() {
	if s.headCheck != s.check() {
		panic(Damage("the head of a segment"))
	}
}

// set changes a slot. Damage that its row has already will still show.
func (s *segment) set(i int, to slot) {
	s.rowChecks[i/rowSlots] += mix(uint64(to), i%rowSlots) - mix(uint64(s.slots[i]), i%rowSlots)
	s.slots[i] = to
}

func (s *segment) checkRow(row int) {
	var check uint32
	for i, each := range s.slots[row*rowSlots : min((row+1)*rowSlots, segmentSlots)] {
		check += mix(uint64(each), i)
	}
	if check != s.rowChecks[row] {
		panic(Damage("the index"))
	}
}

// checkRun checks the slots from one up to the next that is empty, and returns that.
func (s *segment) checkRun(i int) (empty int) {
	for s.checkRow(i / rowSlots); s.slots[i] != 0; {
		if i = following(i); i%rowSlots == 0 {
			s.checkRow(i / rowSlots)
		}
	}
	return i
}

func (s *segment) checkRows() {
	for row := range segmentRows {
		s.checkRow(row)
	}
}

// all returns every slot, checked.
func (s *segment) all() *[segmentSlots]slot {
	s.checkRows()
	return &s.slots
}

func (s *segment) add(added slot) {
	i := home(added.tag())
	for left := segmentSlots; s.slots[i] != 0; i, left = following(i), left-1 {
		if left == 0 {
			panic(Damage("a segment with no empty slot"))
		}
	}
	s.set(i, added)
	s.setHead(s.first, s.depth, s.used+1)
}

func (s *segment) indexOf(tag uint32, at offset) int {
	wanted := newSlot(tag, at)
	for i, left := home(tag), segmentSlots; s.slots[i] != 0 && left > 0; i, left = following(i), left-1 {
		if s.slots[i] == wanted {
			return i
		}
	}
	panic(Damage("the slot of a record"))
}

// drop empties a slot, and closes the gap so that no search stops short.
func (s *segment) drop(gap int) {
	behind := func(from, to int) int { return (to - from + segmentSlots) % segmentSlots }
	for i, empty := following(gap), s.checkRun(gap); i != empty; i = following(i) {
		if behind(home(s.slots[i].tag()), i) >= behind(gap, i) {
			s.set(gap, s.slots[i])
			gap = i
		}
	}
	s.set(gap, 0)
	s.setHead(s.first, s.depth, s.used-1)
}

// directory finds a chunk's segments by the top bits of a tag, as in
// extendible hashing. It has one entry for every 200 records or so.
type directory struct {
	entries []offset // empty until the chunk's first record
	shift   uint32   // from a tag to an entry
	records int
	// These slots are in order: see spill.go.
	spilled      []slot
	spilledCheck uint32
}

func (t *Table) segment(at offset) *segment { return (*segment)(unsafe.Pointer(&t.memory[at])) }

// segmentOffset returns zero if the chunk has no segment. Anything else is safe to read, but may be the wrong place.
func (t *Table) segmentOffset(p Position) offset {
	d := &t.chunks[p.chunk()]
	if i := int(p.tag() >> (d.shift & 31)); i < len(d.entries) {
		if at := d.entries[i]; at != 0 && at%8 == 0 && at <= offset(len(t.memory)-segmentBytes) {
			return at
		}
	} else if d.records == 0 {
		return 0
	}
	panic(Damage("a directory"))
}

func slotOffset(segment offset, i int) offset {
	return segment + offset(slotsBegin) + offset(i)*offset(unsafe.Sizeof(slot(0)))
}

// slotIn reads one slot. Going through a *segment would cost another cache
// miss, because Go checks a pointer for nil by reading what it points to.
func (t *Table) slotIn(segment offset, i int) slot {
	return *(*slot)(unsafe.Pointer(&t.memory[slotOffset(segment, i)]))
}

// segmentAt returns the segment that covers p, or nil if the chunk has none.
func (t *Table) segmentAt(p Position) *segment {
	at := t.segmentOffset(p)
	if at == 0 {
		return nil
	}
	s := t.segment(at)
	if s.checkHead(); p-s.first >= s.span() {
		panic(Damage("a directory"))
	}
	return s
}

// register points the directory at a segment.
func (t *Table) register(at offset) {
	t.segment(at).checkHead()
	head := t.segment(at).segmentHead
	d := &t.chunks[head.first.chunk()]
	if d.entries == nil {
		d.entries, d.shift = make([]offset, 1), tagBits
	}
	for tagBits-head.depth < d.shift {
		doubled := make([]offset, 2*len(d.entries))
		for i := range doubled {
			doubled[i] = d.entries[i/2]
		}
		d.entries, d.shift = doubled, d.shift-1
	}
	entries := d.entries[head.first.tag()>>d.shift:][:head.span()>>d.shift]
	for i := range entries {
		entries[i] = at
	}
}

// segmentsShift moves segments to the end of their page. Each then begins just after a page of the system
// does, and not just before, so that its head and its slots take one walk of the page tables.
func (t *Table) segmentsShift() offset { return (t.pageBytes - linkBytes) % offset(segmentBytes) }

func (t *Table) newSegment(first Position, depth uint32) *segment {
	at := t.push(&t.segments, segmentBytes) + t.segmentsShift()
	*t.segment(at) = segment{}
	t.segment(at).setHead(first, depth, 0)
	t.register(at)
	return t.segment(at)
}

func (t *Table) insert(p Position, at offset) {
	s := t.segmentAt(p)
	if s == nil {
		s = t.newSegment(p-Position(p.tag()), 0)
	}
	d := &t.chunks[p.chunk()]
	d.records++
	for s.used >= splitAt {
		if s.depth >= deepest(d.records) {
			t.spill(d, newSlot(p.tag(), at))
			return
		}
		t.split(t.segmentOffset(p))
		s = t.segmentAt(p)
	}
	s.add(newSlot(p.tag(), at))
}

func (t *Table) split(at offset) {
	old := *t.segment(at)
	middle := old.first + old.span()/2
	upper := t.newSegment(middle, old.depth+1)
	lower := t.segment(at)
	*lower = segment{}
	lower.setHead(old.first, old.depth+1, 0)
	halves, bit := [2]*segment{lower, upper}, tagBits-lower.depth
	for _, s := range old.all() {
		if s != 0 {
			halves[s.tag()>>bit&1].add(s)
		}
	}
}

func (t *Table) remove(p Position, at offset) {
	d := &t.chunks[p.chunk()]
	d.records--
	if t.unspill(d, newSlot(p.tag(), at)) {
		return
	}
	s := t.segmentAt(p)
	s.drop(s.indexOf(p.tag(), at))
	if s.used <= mergeAt/2 {
		t.merge(s)
	}
}

// merge takes in the other half of the segment that s was split from, if both are sparse.
func (t *Table) merge(s *segment) {
	if s.depth == 0 {
		return
	}
	hole := t.segmentOffset(s.first ^ s.span())
	other := t.segmentAt(s.first ^ s.span())
	if other.depth != s.depth || s.used+other.used > mergeAt {
		return
	}
	for _, moved := range other.all() {
		if moved != 0 {
			s.add(moved)
		}
	}
	at := t.segmentOffset(s.first)
	s.setHead(min(s.first, other.first), s.depth-1, s.used)
	t.register(at)
	last := t.segments.last + t.segmentsShift()
	if last != hole {
		*other = *t.segment(last)
		t.register(hole)
	}
	t.segment(last).headCheck++ // so that a damaged directory cannot lead to this copy
	t.pop(&t.segments, segmentBytes)
}
