package table

import "slices"

// holes are the few places in a slab whose records have gone, and which wait for new ones. None is the slab's last.
//
// To move a record into a hole takes four misses of the cache. Ids and holds end as fast as they come, so that is seldom needed.
type holes struct {
	count int
	// links are sealed, like those of pages.
	links [mostHoles]uint64
}

// Only records of up to fineBytes leave holes, so those add little to the page that a slab has started anyway.
const mostHoles = 15

// place returns room for a record.
func (t *Table) place(s *slab, itemBytes int, position Position) offset {
	if h := s.holes; h != nil && h.count > 0 {
		h.count--
		return unsealLink(h.links[h.count])
	}
	at := t.push(s, itemBytes)
	s.lastPosition = position
	t.prefetch(at+offset(itemBytes), min(itemBytes, 2*cacheLineBytes)) // for the next
	return at
}

// vacate frees a record that has been checked, and has no slot any more. If it may not leave a hole, the last of its slab takes its place.
func (t *Table) vacate(chunk int, at offset) {
	class := classOf(record(t.memory[at:]).bytes())
	s, itemBytes := t.slabs.of(class, chunk), classBytes(class)
	if s.last != at && itemBytes <= fineBytes && s.addHole(at) {
		record(t.memory[at:]).void()
		return
	}
	moves := s.last != at
	if moves {
		r, position := t.record(s.last), t.lastPosition(s)
		t.repoint(position, s.last, at)
		t.noteMove(position)
		copy(t.memory[at:], r[:r.bytes()])
	}
	record(t.memory[s.last:]).void()
	for t.pop(s, itemBytes); s.removeHole(s.last); {
		t.pop(s, itemBytes)
	}
	if moves {
		t.expectMove(s, itemBytes)
	}
}

func (s *slab) addHole(at offset) (added bool) {
	if s.holes == nil {
		s.holes = new(holes)
	}
	h := s.holes
	if h.count == mostHoles {
		return false
	}
	h.links[h.count], h.count = sealedLink(at), h.count+1
	return true
}

func (s *slab) removeHole(at offset) (removed bool) {
	h := s.holes
	if h == nil {
		return false
	}
	i := slices.Index(h.links[:h.count], sealedLink(at))
	if i >= 0 {
		h.links[i], h.count = h.links[h.count-1], h.count-1
	}
	return i >= 0
}
