package table

import (
	"cmp"
	"unsafe"
)

// A lookup waits for four things in turn: the directory, its entry, a slot and the record. So keys that are expected go
// through a pipeline. Each stage asks for what the next will read, a few keys later. The waits
// then overlap with each other, and with whatever the caller does between two keys.
type pipeline struct {
	keys  [16]*Key
	added uint
}

// A key's entry, its slot and its record are asked for when so many others have been added behind it.
const entryLag, slotLag, recordLag = 2, 5, 11

// Expect starts to bring in what finding the key will read. The key must stay as it is until FetchExpected.
func (t *Table) Expect(k *Key) {
	d := &t.chunks[k.position.chunk()]
	prefetch(unsafe.Pointer(&d.entries), unsafe.Pointer(&d.shift))
	p := &t.expected
	*p.at(p.added) = k
	if p.added >= entryLag {
		t.prefetchEntry(*p.at(p.added - entryLag))
	}
	if p.added >= slotLag {
		t.prefetchSlot(*p.at(p.added - slotLag))
	}
	if p.added >= recordLag {
		t.prefetchRecord(*p.at(p.added - recordLag))
	}
	p.added++
}

// ExpectAt is Hash and Expect for a record that is likely to be deleted, and of which only the position is known.
func (t *Table) ExpectAt(k *Key, at Position) {
	*k = Key{position: at}
	t.Expect(k)
}

// FetchExpected takes the last keys through the pipeline.
func (t *Table) FetchExpected() {
	p := &t.expected
	for i := p.added - min(p.added, entryLag); i < p.added; i++ {
		t.prefetchEntry(*p.at(i))
	}
	for i := p.added - min(p.added, slotLag); i < p.added; i++ {
		t.prefetchSlot(*p.at(i))
	}
	for i := p.added - min(p.added, recordLag); i < p.added; i++ {
		t.prefetchRecord(*p.at(i))
	}
	p.added = 0
}

func (p *pipeline) at(i uint) **Key { return &p.keys[i%uint(len(p.keys))] }

func (t *Table) prefetchEntry(k *Key) {
	if d := &t.chunks[k.position.chunk()]; int(k.position.tag()>>(d.shift&31)) < len(d.entries) {
		entry := unsafe.Pointer(&d.entries[k.position.tag()>>(d.shift&31)])
		prefetch(entry, entry)
	}
}

func (t *Table) prefetchSlot(k *Key) {
	const typicalProbeBytes = 3 * 8
	if segment := t.segmentOffset(k.position); segment != 0 {
		t.prefetch(slotOffset(segment, home(k.position.tag())), typicalProbeBytes)
	}
}

func (t *Table) prefetchRecord(k *Key) {
	const typicalNameBytes, typicalValueBytes = 48, 33
	segment := t.segmentOffset(k.position)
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
