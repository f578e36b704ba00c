package table

import "unsafe"

// PrefetchKeys is the most keys that Prefetch takes.
const PrefetchKeys = 32

// Prefetch brings in what finding the keys will read. A lookup waits for three
// things in turn: the directory, a slot and the record. Taking each step for all
// keys together makes those waits overlap.
func (t *Table) Prefetch(keys []Key) {
	const (
		typicalProbeBytes = 3 * 8
		typicalValueBytes = 20
	)
	var segments [PrefetchKeys]offset
	for i := range keys {
		segments[i] = t.segmentOffset(keys[i].position)
	}
	for i := range keys {
		if segments[i] != 0 {
			t.prefetch(slotOffset(segments[i], home(keys[i].position.tag())), typicalProbeBytes)
		}
	}
	for i := range keys {
		k := &keys[i]
		if k.likely = t.likelySlot(segments[i], k.position.tag()); k.likely != 0 {
			k.likelyAt = t.version
			t.prefetch(k.likely.offset(), headerBytes+len(k.Name)+typicalValueBytes)
		} else if k.likelyAt = 0; segments[i] != 0 {
			t.prefetchChecks(segments[i], home(k.position.tag()))
		}
	}
}

// prefetchChecks asks for what it takes to be sure that a key is absent.
func (t *Table) prefetchChecks(segment offset, slot int) {
	t.prefetch(segment, int(slotsBegin))
	t.prefetch(slotOffset(segment, slot-slot%rowSlots), rowSlots*8)
}

// PrefetchBytes asks for b, which must not be empty. Of a long one it asks only for
// the start: whoever reads on from there is followed by the processor itself.
func PrefetchBytes(b []byte) {
	const mostBytes = 8 * cacheLineBytes
	prefetch(unsafe.Pointer(&b[0]), unsafe.Pointer(&b[min(len(b), mostBytes)-1]))
}

// likelySlot is the first slot with the tag, or zero.
func (t *Table) likelySlot(segment offset, tag uint32) slot {
	if segment == 0 {
		return 0
	}
	for i, left := home(tag), segmentSlots; left > 0; i, left = following(i), left-1 {
		if s := t.slotIn(segment, i); s == 0 || s.tag() == tag {
			return s
		}
	}
	return 0
}

// prefetch asks for a run of bytes, whose place need not have been checked.
func (a *arena) prefetch(at offset, bytes int) {
	last := min(int(at)+bytes, len(a.memory)) - 1
	prefetch(unsafe.Pointer(&a.memory[min(int(at), last)]), unsafe.Pointer(&a.memory[last]))
}
