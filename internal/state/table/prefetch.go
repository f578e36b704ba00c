package table

import (
	"cmp"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// Expect notes a key that is about to be looked up. It must stay as it is until FetchExpected.
func (t *Table) Expect(k *Key) { t.expected = append(t.expected, expectation{key: k}) }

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
// entry, a slot and the record. Taking each step for all keys in one Burst makes those waits overlap.
func (t *Table) FetchExpected() {
	const typicalProbeBytes = 4 * 8
	all, b := t.expected, &t.burst
	t.expected = all[:0]
	for _, x := range all {
		d := &t.chunks[x.key.Chunk()]
		b.AddRun(uintptr(unsafe.Pointer(d)), int(unsafe.Offsetof(d.records)))
	}
	b.Fetch()
	for _, x := range all {
		p := x.key.position
		if d := &t.chunks[p.chunk()]; int(p.tag()>>(d.shift&31)) < len(d.entries) {
			b.Add(uintptr(unsafe.Pointer(&d.entries[p.tag()>>(d.shift&31)])))
		}
	}
	b.Fetch()
	for i, x := range all {
		all[i].segment = t.segmentOffset(x.key.position)
		first := t.address(slotOffset(all[i].segment, home(x.key.position.tag())))
		b.Add(first)
		b.Add(first + typicalProbeBytes)
	}
	b.Fetch()
	for _, x := range all {
		t.expectRecord(x.key, x.segment)
	}
	b.Fetch()
}

func (t *Table) expectRecord(k *Key, segment offset) {
	const typicalNameBytes, typicalValueBytes = 48, 33
	if k.likely, k.likelyAt = t.likelySlot(segment, k.position.tag()), 0; k.likely != 0 {
		k.likelyAt = t.version
		t.burst.AddRun(t.address(k.likely.offset()), headerBytes+cmp.Or(len(k.Name), typicalNameBytes)+typicalValueBytes)
	}
	if segment != 0 && (k.likely == 0 || k.Name == nil) {
		t.expectChange(segment, k.position)
	}
}

// ExpectResize asks for what it takes to give a key's record another size. That comes with the next FetchExpected.
func (t *Table) ExpectResize(k *Key) {
	if segment := t.segmentOffset(k.position); segment != 0 {
		t.expectChange(segment, k.position)
	}
}

// expectChange is for a record that may come or go.
func (t *Table) expectChange(segment offset, at Position) {
	t.expectChecks(segment, home(at.tag()))
	if sums := t.crowding.bytes; sums != nil {
		t.burst.Add(uintptr(unsafe.Pointer(&sums[at.chunk()])))
	}
}

// expectMove asks for the slot of a slab's last record, which the next Delete will change, and for the record before it.
// They come with the next FetchExpected.
func (t *Table) expectMove(s *slab, itemBytes int) {
	const mostAddresses = 256
	if s.last == 0 {
		return
	}
	position := t.lastPosition(s)
	if segment := t.segmentOffset(position); segment != 0 {
		t.expectChecks(segment, home(position.tag()))
	}
	if t.burst.AddRun(t.address(s.last-min(s.last, offset(itemBytes))), itemBytes); t.burst.Len() > mostAddresses {
		t.burst.Fetch()
	}
}

// expectChecks asks for what it takes to change a slot, or to be sure that a key is absent.
func (t *Table) expectChecks(segment offset, slot int) {
	t.burst.AddRun(t.address(segment), int(unsafe.Offsetof(t.segment(0).rowChecks))+(slot/rowSlots+1)*4)
	t.burst.AddRun(t.address(slotOffset(segment, slot-slot%rowSlots)), rowSlots*8)
}

// address is for a Burst, so the place need not have been checked.
func (a *arena) address(at offset) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(a.memory))) + uintptr(at)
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
	end := min(int(at)+bytes, len(a.memory))
	prefetch.Slice(a.memory[min(int(at), end):end])
}
