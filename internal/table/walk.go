package table

// Walk shows visit the records from a position to the end of its segment: at
// most a few hundred. It returns where to go on, which is zero after the last
// segment. A record that stays in the table from zero to zero is shown exactly
// once, whatever else changes between calls. visit must not change the table.
func (t *Table) Walk(from Position, visit func(space Space, name, value []byte)) (next Position) {
	if from.chunk() >= len(t.chunks) {
		return 0
	}
	var space [splitAt]offset
	records, next := t.gather(from, space[:0])
	for i, at := range records {
		t.prefetchAhead(records, i)
		r := t.record(at)
		visit(r.space(), r.name(), r.value())
	}
	if next.chunk() == len(t.chunks) {
		return 0
	}
	return next
}

// gather lists the records from a position to the end of its segment.
func (t *Table) gather(from Position, records []offset) (_ []offset, next Position) {
	s := t.segmentAt(from)
	if s == nil {
		return records, Position(from.chunk()+1) << tagBits
	}
	for _, each := range &s.slots {
		if each != 0 && each.tag() >= from.tag() {
			records = append(records, each.offset())
		}
	}
	for _, at := range records[:min(len(records), lookahead)] {
		t.prefetch(at, cacheLineBytes)
	}
	return records, s.first + s.span()
}

const (
	lookahead      = 12
	cacheLineBytes = 64
)

func (t *Table) prefetchAhead(records []offset, i int) {
	if i+lookahead < len(records) {
		t.prefetch(records[i+lookahead], cacheLineBytes)
	}
}
