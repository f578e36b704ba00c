package table

// Walker goes through a table's records by their positions, without their names.
type Walker struct {
	table *Table
	// page is the memory of what slotsFrom last returned.
	page []slot
	// unshown is what a scan has left of that.
	unshown []slot
}

// Walk shows visit the records from a position to the end of its segment: at most a few hundred,
// and any that have spilled from it. It returns where to go on, which is zero after the last
// segment. A record that stays in the table from zero to zero is shown exactly
// once, whatever else changes between calls. visit must not change the table.
func (w *Walker) Walk(from Position, visit func(space Space, name, value []byte)) (next Position) {
	if from.chunk() >= len(w.table.index.chunks) {
		return 0
	}
	var space segmentSpace
	slots, next := w.gather(from, &space)
	for i, s := range slots {
		if i+lookahead < len(slots) {
			w.table.prefetch(slots[i+lookahead].offset(), cacheLineBytes)
		}
		r := w.table.record(s.offset()).whole()
		visit(r.space(), r.name(), r.value())
	}
	if next.chunk() == len(w.table.index.chunks) {
		return 0
	}
	return next
}

// gather lists the slots from a position to the end of its segment.
func (w *Walker) gather(from Position, space *segmentSpace) (slots []slot, next Position) {
	s := w.table.index.segmentAt(from)
	if s == nil {
		return nil, ChunkStart(from.chunk() + 1)
	}
	s.checkRows()
	slots = append(s.slotsIn(slotsOfTags(from.tag(), s.end()), space), w.table.index.spilledBetween(from.chunk(), from.tag(), s.end())...)
	for _, each := range slots[:min(len(slots), lookahead)] {
		w.table.prefetch(each.offset(), cacheLineBytes)
	}
	return slots, s.first + s.span()
}

const (
	lookahead          = 12
	cacheLineBytes     = 64
	typicalRecordBytes = 96
)

// VisitAt shows visit the records of a space at one position. There is seldom more than one. visit must not change the table.
func (w *Walker) VisitAt(at Position, space Space, visit func(name, value []byte)) {
	w.table.index.slotsAt(w.table.kept(at), func(s slot) bool {
		if r := w.table.record(s.offset()); r.space() == space {
			visit(r.name(), r.value())
		}
		return true
	})
}

// IsShared reports whether several records have a position. It reads none of them.
func (w *Walker) IsShared(at Position) bool {
	records := 0
	w.table.index.slotsAt(at, func(slot) bool { records++; return true })
	return records > 1
}
