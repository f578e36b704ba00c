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

// holes finds a place for each new record, and takes those of the old ones back.
type holes struct {
	table *Table
	bytes int64
	// They may take fixedBytes, and for each record what its space has to spare. sparedBytes is the sum of that.
	fixedBytes, sparedBytes int64
	spareBytes              [Spaces]int64
	// slabs includes all that have any. Holes are next closed in the one at next.
	slabs []*slab
	next  int
}

func newHoles(t *Table, c Config) holes {
	h := holes{table: t, fixedBytes: heapPageBytes / 8, spareBytes: c.SpareBytes}
	if c.OffHeap {
		h.fixedBytes = int64(c.zones()) * offHeapPageBytes // see FixedBytes
	}
	return h
}

func (h *holes) areTooMany() bool {
	most := h.fixedBytes + h.sparedBytes
	return h.bytes > most
}

// place returns room for a record.
func (h *holes) place(s *slab, itemBytes int, position Position) offset {
	if at := s.firstHole; at != 0 {
		if h.unlink(s, at); at == s.last {
			s.lastPosition = position
		}
		s.usesHoles = true
		h.table.prefetch(s.firstHole, min(itemBytes, fineBytes)) // for the next
		return at
	}
	at := h.table.push(s, itemBytes)
	s.lastPosition = position
	h.table.prefetch(at+offset(itemBytes), min(itemBytes, fineBytes))
	return at
}

// vacate frees a record that has been checked, and has no slot any more.
func (h *holes) vacate(chunk int, at offset) {
	class := classOf(record(h.table.memory[at:]).bytes())
	s, itemBytes := h.table.slabs.of(class, chunk), classBytes(class)
	if itemBytes < leastHoleBytes || itemBytes > fineBytes {
		h.fill(s, itemBytes, at)
	} else {
		h.add(s, itemBytes, at)
	}
	for h.areTooMany() {
		h.close(h.idleSlab())
	}
}

func (h *holes) add(s *slab, itemBytes int, at offset) {
	le.PutUint64(h.table.memory[at:], 0)
	le.PutUint64(h.table.memory[at+nextHoleAt:], sealedLink(s.firstHole))
	if s.firstHole != 0 {
		le.PutUint64(h.table.memory[s.firstHole+priorHoleAt:], sealedLink(at))
	}
	if s.holeBytes == 0 {
		s.holeBytes, h.slabs = itemBytes, append(h.slabs, s)
	}
	s.firstHole, h.bytes = at, h.bytes+int64(itemBytes)
}

func (h *holes) isHole(at offset) bool { return le.Uint64(h.table.memory[at:]) == 0 }

func (h *holes) unlink(s *slab, at offset) {
	if !h.isHole(at) {
		panic(Damage("a hole"))
	}
	next := unsealLink(le.Uint64(h.table.memory[at+nextHoleAt:]))
	if h.bytes -= int64(s.holeBytes); at == s.firstHole {
		s.firstHole = next
		return
	}
	prior := unsealLink(le.Uint64(h.table.memory[at+priorHoleAt:]))
	if le.PutUint64(h.table.memory[prior+nextHoleAt:], sealedLink(next)); next != 0 {
		le.PutUint64(h.table.memory[next+priorHoleAt:], sealedLink(prior))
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

// close makes a slab shorter by one.
func (h *holes) close(s *slab) {
	hole := s.firstHole
	if h.isHole(s.last) {
		hole = s.last
	}
	h.unlink(s, hole)
	h.fill(s, s.holeBytes, hole)
}

// fill moves a slab's last record into a place that is free, unless that is the last.
func (h *holes) fill(s *slab, itemBytes int, at offset) {
	moves := s.last != at
	if moves {
		r, position := h.table.record(s.last), h.table.lastPosition(s)
		h.table.index.repoint(position, s.last, at)
		h.table.noteMove(position)
		copy(h.table.memory[at:], r[:r.bytes()])
	}
	record(h.table.memory[s.last:]).void()
	if h.table.pop(s, itemBytes); moves && s.last != 0 && !h.isHole(s.last) {
		h.table.expectMove(s, itemBytes)
	}
}
