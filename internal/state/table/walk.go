package table

// Walk shows visit the records from a position to the end of its segment: at most a few hundred,
// and any that have spilled from it. It returns where to go on, which is zero after the last
// segment. A record that stays in the table from zero to zero is shown exactly
// once, whatever else changes between calls. visit must not change the table.
func (t *Table) Walk(from Position, visit func(space Space, name, value []byte)) (next Position) {
	if from.chunk() >= len(t.chunks) {
		return 0
	}
	var space gathered
	records, next := t.gather(from, &space)
	for i, at := range records {
		t.prefetchAhead(records, i)
		r := t.record(at).whole()
		visit(r.space(), r.name(), r.value())
	}
	if next.chunk() == len(t.chunks) {
		return 0
	}
	return next
}

// gathered has room for a segment's records, and one more.
type gathered [splitAt + 1]offset

// gather lists the records from a position to the end of its segment.
func (t *Table) gather(from Position, space *gathered) (records []offset, next Position) {
	s := t.segmentAt(from)
	if s == nil {
		return nil, ChunkStart(from.chunk() + 1)
	}
	// Whether a slot is in use is a coin toss, so this is written to need no
	// branch: every slot is copied, and only those in use are counted.
	first, n := max(newSlot(from.tag(), 0), 1), 0
	for _, each := range s.all() {
		space[n] = each.offset()
		if each >= first {
			n++
		}
	}
	records = space[:n]
	for _, each := range t.chunks[from.chunk()].spilledBetween(from.tag(), s.end()) {
		records = append(records, each.offset())
	}
	for _, at := range records[:min(len(records), lookahead)] {
		t.prefetch(at, cacheLineBytes)
	}
	return records, s.first + s.span()
}

const (
	lookahead          = 12
	cacheLineBytes     = 64
	typicalRecordBytes = 96
)

func (t *Table) prefetchAhead(records []offset, i int) {
	if i+lookahead < len(records) {
		t.prefetch(records[i+lookahead], cacheLineBytes)
	}
}

// VisitAt shows visit the records of a space at one position. There is seldom more than one. visit must not change the table.
func (t *Table) VisitAt(at Position, space Space, visit func(name, value []byte)) {
	segment, tag := t.segmentOffset(at), at.tag()
	if segment == 0 {
		return
	}
	show := func(s slot) {
		if r := t.record(s.offset()); r.space() == space {
			visit(r.name(), r.value())
		}
	}
	t.segmentAt(at).checkRun(home(tag))
	for i, left := home(tag), segmentSlots; left > 0 && t.slotIn(segment, i) != 0; i, left = following(i), left-1 {
		if s := t.slotIn(segment, i); s.tag() == tag {
			show(s)
		}
	}
	for _, s := range t.chunks[at.chunk()].spilledBetween(tag, tag+1) {
		show(s)
	}
}
