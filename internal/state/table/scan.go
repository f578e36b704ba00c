package table

import "slices"

const (
	// scanGroups is how many groups of chunks a client can tell apart. So it is also
	// how many times its even share a client can put in one chunk.
	scanGroups = 8
	// scanRecords is about how many one Scan looks at.
	scanRecords = 1024
)

// Scan is Walk for clients. It shows visit the records from a cursor on, until visit
// has had enough or the call has done enough work, and returns where to go on. Zero starts
// and ends. A record that stays in the table from zero to zero is shown exactly once.
// visit must not change the table, nor read more of a value than CheckedValueBytes.
//
// A client that could see which of its keys are neighbours in a chunk could fill just
// one, and a chunk is merged and sent whole. So a cursor is a group and a tag, and a call
// takes a range of tags from all of the group's chunks at once, in the order of the tags.
func (w *Walker) Scan(cursor uint64, visit func(space Space, name, value []byte) (enough bool)) (next uint64) {
	return scan([]*Table{w.table}, cursor, visit)
}

func scan(tables []*Table, cursor uint64, visit func(space Space, name, value []byte) (enough bool)) (next uint64) {
	groups, shown, enough := min(scanGroups, len(tables[0].index.chunks)), 0, false
	for group := cursor >> tagBits; group < uint64(groups); group = cursor >> tagBits {
		until := sortPages(tables, int(group), groups, Position(cursor).tag())
		var lastTag uint32
		for t := nextInPages(tables); t != nil && t.Walker.unshown[0].tag() < until; t = nextInPages(tables) {
			slots := t.Walker.unshown
			if enough && slots[0].tag() != lastTag {
				return group<<tagBits + uint64(slots[0].tag())
			}
			if lookahead < len(slots) {
				t.prefetch(slots[lookahead].offset(), cacheLineBytes)
			}
			r := t.record(slots[0].offset())
			enough = visit(r.space(), r.name(), r.value()) || enough
			t.Walker.unshown, lastTag = slots[1:], slots[0].tag()
			shown++
		}
		// Only a small table is worth going on in, to the next group.
		cursor = group<<tagBits + uint64(until)
		if enough || shown >= scanRecords || cursor>>tagBits == group {
			return cursor % (uint64(groups) << tagBits)
		}
	}
	return 0
}

// sortPages gives each table its part of a page, and returns the tag at which the first of those ends.
func sortPages(tables []*Table, group, groups int, from uint32) (until uint32) {
	var records int64
	for _, t := range tables {
		records += t.Records()
	}
	until = endOfPage(from, scanRecords, records, groups)
	for _, t := range tables {
		t.Walker.unshown, until = t.Walker.slotsFrom(group, groups, from, until, scanRecords, true)
		slices.Sort(t.Walker.unshown)
	}
	return until
}

// nextInPages returns the table that has the lowest tag left, or nil.
func nextInPages(tables []*Table) (next *Table) {
	for _, t := range tables {
		if slots := t.Walker.unshown; len(slots) > 0 && (next == nil || slots[0] < next.Walker.unshown[0]) {
			next = t
		}
	}
	return next
}

// endOfPage is the tag up to which a group has about so many of all the records.
func endOfPage(from uint32, about int, records int64, groups int) (until uint32) {
	const tags = 1 << tagBits
	return uint32(min(int64(from)+1+tags*int64(about)/max(records/int64(groups), 1), tags))
}

// Sweep shows visit about so many records in Scan's order, though not sorted, and returns where to go on.
// It is for a walker whose progress clients can see, as they can in the count of
// keys. One that used Walk would show them, by the moment at which a key of theirs went, which chunk that was in.
func (w *Walker) Sweep(cursor uint64, about int, visit func(space Space, name, value []byte)) (next uint64) {
	groups, group := min(scanGroups, len(w.table.index.chunks)), cursor>>tagBits
	// To miss a record does a sweep no harm, so it spares itself the checks of the index.
	from := Position(cursor).tag()
	slots, until := w.slotsFrom(int(group), groups, from, endOfPage(from, about, w.table.Records(), groups), about, false)
	for i, s := range slots {
		if i+lookahead < len(slots) {
			w.table.prefetch(slots[i+lookahead].offset(), typicalRecordBytes)
		}
		r := w.table.record(s.offset())
		visit(r.space(), r.name(), r.value())
	}
	return (group<<tagBits + uint64(until)) % w.Cursors()
}

// Cursors is how many there are in a round. It is a power of two.
func (w *Walker) Cursors() uint64 {
	return uint64(min(scanGroups, len(w.table.index.chunks))) << tagBits
}

// CursorOf is the cursor at which Scan and Sweep meet a position.
func (w *Walker) CursorOf(p Position) uint64 {
	return uint64(p.chunk()/max(len(w.table.index.chunks)/scanGroups, 1))<<tagBits + uint64(p.tag())
}

// slotsFrom returns a group's slots whose tags are from from up to until, which it
// sets before end if they are too many. until becomes a cursor, so it depends only on the group's
// tags and the table's size. If it depended on where segments end, a client could see a segment
// split, and so learn that the key which it had just added belongs to that chunk.
func (w *Walker) slotsFrom(group, groups int, from, end uint32, about int, checked bool) (slots []slot, until uint32) {
	mostSlots, chunks := 2*about, len(w.table.index.chunks)/groups
	until = end
	// A client may have crowded this range. Where that ends the page is the same however often this is called on the way.
	keepFirst := func() {
		if len(slots) > mostSlots {
			slices.Sort(slots)
			until = max(slots[mostSlots].tag(), from+1)
			slots = before(slots, until)
		}
	}
	var space segmentSpace
	slots = w.page[:0]
	for chunk := group * chunks; chunk < (group+1)*chunks; chunk++ {
		for tag := from; tag < until; {
			s := w.table.index.segmentAt(ChunkStart(chunk) + Position(tag))
			if s == nil {
				break
			}
			if checked {
				s.checkRows()
			}
			slots = append(append(slots, s.slotsIn(slotsOfTags(from, until), &space)...), w.table.index.spilledBetween(chunk, tag, min(s.end(), until))...)
			if tag = s.end(); len(slots) > 2*mostSlots {
				keepFirst()
			}
		}
	}
	keepFirst()
	w.page = slots
	return slots, until
}

func before(slots []slot, tag uint32) []slot {
	return slices.DeleteFunc(slots, func(s slot) bool { return s.tag() >= tag })
}
