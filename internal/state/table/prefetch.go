package table

import (
	"cmp"
	"unsafe"
)

// Expect notes a key that is about to be looked up. It must stay as it is until FetchExpected.
func (t *Table) Expect(k *Key) {
	d := &t.chunks[k.position.chunk()]
	prefetch(unsafe.Pointer(&d.entries), unsafe.Pointer(&d.shift))
	t.expected = append(t.expected, expectation{key: k})
}

type expectation struct {
	key     *Key
	segment offset
}

// ExpectAt is Hash and Expect for a record that is likely to be deleted, and of which only the position is known.
func (t *Table) ExpectAt(k *Key, at Position) {
	*k = Key{position: t.kept(at)}
	t.Expect(k)
}

// FetchExpected brings in what finding those keys will read. A lookup waits for three things in turn: the directory's
// entry, a slot and the record. Taking each step for all keys together makes those waits overlap. No other work
// comes between two keys, since even a prefetch holds the processor up while it walks the page tables.
func (t *Table) FetchExpected() {
	const typicalProbeBytes = 3 * 8
	all := t.expected
	t.expected = all[:0]
	for _, x := range all {
		t.prefetchEntry(x.key)
	}
	for i, x := range all {
		all[i].segment = t.segmentOffset(x.key.position)
	}
	for _, x := range all {
		if x.segment != 0 {
			t.prefetch(slotOffset(x.segment, home(x.key.position.tag())), typicalProbeBytes)
		}
	}
	for _, x := range all {
		t.prefetchRecord(x.key, x.segment)
	}
}

func (t *Table) prefetchEntry(k *Key) {
	if d := &t.chunks[k.position.chunk()]; int(k.position.tag()>>(d.shift&31)) < len(d.entries) {
		entry := unsafe.Pointer(&d.entries[k.position.tag()>>(d.shift&31)])
		prefetch(entry, entry)
	}
}

func (t *Table) prefetchRecord(k *Key, segment offset) {
	const typicalNameBytes, typicalValueBytes = 48, 33
	if k.likely, k.likelyAt = t.likelySlot(segment, k.position.tag()), 0; k.likely != 0 {
		k.likelyAt = t.version
		t.prefetch(k.likely.offset(), headerBytes+cmp.Or(len(k.Name), typicalNameBytes)+typicalValueBytes)
	}
	if segment != 0 && (k.likely == 0 || k.Name == nil) {
		t.prefetchChecks(segment, home(k.position.tag()))
	}
}

// expectMove asks for the slot of a slab's last record, which the next Delete will change, and for the record before it.
func (t *Table) expectMove(s *slab, itemBytes int) {
	if s.last == 0 {
		return
	}
	position := t.lastPosition(s)
	if segment := t.segmentOffset(position); segment != 0 {
		t.prefetchChecks(segment, home(position.tag()))
	}
	t.prefetch(s.last-min(s.last, offset(itemBytes)), itemBytes)
}

// prefetchChecks asks for what it takes to change a slot, or to be sure that a key is absent.
func (t *Table) prefetchChecks(segment offset, slot int) {
	t.prefetch(segment, int(unsafe.Offsetof(t.segment(0).rowChecks))+(slot/rowSlots+1)*4)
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
