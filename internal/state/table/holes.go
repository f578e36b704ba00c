package table

// A hole is a place in a slab whose record has gone, and which waits for a new one. Ids and holds end as fast as
// they come, so nearly every hole is soon used again. Only when all holes together take more than they
// may is one filled with the last record of its slab, which takes four misses of the cache.
//
// The holes of a slab are in a list, the newest first. Each has three words: a zero, with which no record
// begins, and sealed links to the next hole and to the one before. The first needs no link back.
const (
	nextHoleAt, priorHoleAt = 8, 16
	leastHoleBytes          = 24
)

// holes is what a table knows of all of them.
type holes struct {
	bytes int64
	// They may take fixedBytes, and for each record what its space has to spare. sparedBytes is the sum of that.
	fixedBytes, sparedBytes int64
	spareBytes              [Spaces]int64
	// slabs includes all that have any. Holes are next closed in the one at next.
	slabs []*slab
	next  int
}

func newHoles(c Config) holes {
	h := holes{fixedBytes: heapPageBytes / 8, spareBytes: c.SpareBytes}
	if c.OffHeap {
		h.fixedBytes = int64(c.zones()) * offHeapPageBytes // see FixedBytes
	}
	return h
}

func (t *Table) hasTooManyHoles() bool {
	most := t.holes.fixedBytes + t.holes.sparedBytes
	return t.holes.bytes > most
}

// place returns room for a record.
func (t *Table) place(s *slab, itemBytes int, position Position) offset {
	if at := s.firstHole; at != 0 {
		if t.unlinkHole(s, at); at == s.last {
			s.lastPosition = position
		}
		s.usesHoles = true
		t.prefetch(s.firstHole, min(itemBytes, fineBytes)) // for the next
		return at
	}
	at := t.push(s, itemBytes)
	s.lastPosition = position
	t.prefetch(at+offset(itemBytes), min(itemBytes, fineBytes))
	return at
}

// vacate frees a record that has been checked, and has no slot any more.
func (t *Table) vacate(chunk int, at offset) {
	class := classOf(record(t.memory[at:]).bytes())
	s, itemBytes := t.slabs.of(class, chunk), classBytes(class)
	if itemBytes < leastHoleBytes || itemBytes > fineBytes {
		t.fill(s, itemBytes, at)
	} else {
		t.addHole(s, itemBytes, at)
	}
	for t.hasTooManyHoles() {
		t.closeHole(t.holes.idleSlab())
	}
}

func (t *Table) addHole(s *slab, itemBytes int, at offset) {
	le.PutUint64(t.memory[at:], 0)
	le.PutUint64(t.memory[at+nextHoleAt:], sealedLink(s.firstHole))
	if s.firstHole != 0 {
		le.PutUint64(t.memory[s.firstHole+priorHoleAt:], sealedLink(at))
	}
	if s.holeBytes == 0 {
		s.holeBytes, t.holes.slabs = itemBytes, append(t.holes.slabs, s)
	}
	s.firstHole, t.holes.bytes = at, t.holes.bytes+int64(itemBytes)
}

func (t *Table) isHole(at offset) bool { return le.Uint64(t.memory[at:]) == 0 }

func (t *Table) unlinkHole(s *slab, at offset) {
	if !t.isHole(at) {
		panic(Damage("a hole"))
	}
	next := unsealLink(le.Uint64(t.memory[at+nextHoleAt:]))
	if t.holes.bytes -= int64(s.holeBytes); at == s.firstHole {
		s.firstHole = next
		return
	}
	prior := unsealLink(le.Uint64(t.memory[at+priorHoleAt:]))
	if le.PutUint64(t.memory[prior+nextHoleAt:], sealedLink(next)); next != 0 {
		le.PutUint64(t.memory[next+priorHoleAt:], sealedLink(prior))
	}
}

// idleSlab returns one with holes. It goes round them, and passes over any that has had a hole used since it last came by.
func (h *holes) idleSlab() *slab {
	for {
		h.next %= len(h.slabs)
		switch s, last := h.slabs[h.next], len(h.slabs)-1; {
		case s.firstHole == 0:
			s.holeBytes, h.slabs[h.next] = 0, h.slabs[last]
			h.slabs = h.slabs[:last]
		case s.usesHoles:
			s.usesHoles, h.next = false, h.next+1
		default:
			return s
		}
	}
}

// closeHole makes a slab shorter by one.
func (t *Table) closeHole(s *slab) {
	hole := s.firstHole
	if t.isHole(s.last) {
		hole = s.last
	}
	t.unlinkHole(s, hole)
	t.fill(s, s.holeBytes, hole)
}

// fill moves a slab's last record into a place that is free, unless that is the last.
func (t *Table) fill(s *slab, itemBytes int, at offset) {
	moves := s.last != at
	if moves {
		r, position := t.record(s.last), t.lastPosition(s)
		t.repoint(position, s.last, at)
		t.noteMove(position)
		copy(t.memory[at:], r[:r.bytes()])
	}
	record(t.memory[s.last:]).void()
	if t.pop(s, itemBytes); moves && s.last != 0 && !t.isHole(s.last) {
		t.expectMove(s, itemBytes)
	}
}
