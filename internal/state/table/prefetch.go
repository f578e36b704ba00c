package table

import (
	"cmp"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// Expect notes a key that is about to be looked up. It must stay as it is until FetchExpected.
func (t *Table) Expect(k *Key) { t.expected = append(t.expected, expectation{key: k}) }

type expectation struct {
	key *Key
	way way
}

// ExpectAt is Hash and Expect for a record that is likely to be deleted, and of which only the position is known.
func (t *Table) ExpectAt(k *Key, at Position) {
	*k = Key{position: t.kept(at)}
	t.Expect(k)
}

// FetchExpected brings in what finding those keys will read. A lookup waits for three things in turn: the directory's
// entry, a row and the record. Taking each step for all keys in one Burst makes those waits overlap.
func (t *Table) FetchExpected() {
	all, b := t.expected, &t.burst
	t.expected = all[:0]
	for i := range all {
		p := all[i].key.position
		if d := &t.chunks[p.chunk()]; int(p.tag()>>(d.shift&31)) < len(d.entries) {
			b.Add(uintptr(unsafe.Pointer(&d.entries[p.tag()>>(d.shift&31)])))
		}
	}
	b.Fetch()
	left := all[:0]
	for i := range all {
		k := all[i].key
		if w, exists := t.wayTo(k.position); exists {
			left = append(left, expectation{k, w})
			b.Add(t.address(w.place()))
		}
	}
	for b.Fetch(); len(left) > 0; b.Fetch() {
		all, left = left, left[:0]
		for i := range all {
			if x := &all[i]; !t.expectRecord(x.key, &x.way) {
				left = append(left, *x)
			}
		}
	}
}

// expectRecord asks for a key's record, or else for the next row. It reports false if the record may be in that.
func (t *Table) expectRecord(k *Key, w *way) (done bool) {
	const typicalNameBytes, typicalValueBytes = 48, 33
	r, tag := rowOn(t.memory, w), k.position.tag()
	if k.likely = r.anyIn(slotsOfTags(tag, tag+1)); k.likely != 0 {
		k.likelyAt = t.version
		t.burst.AddRun(t.address(k.likely.offset()), headerBytes+cmp.Or(len(k.Name), typicalNameBytes)+typicalValueBytes)
		return true
	}
	k.likelyAt = 0
	searchesOn := w.stepBeyond(r)
	if searchesOn || r.indexOf(0) < 0 && w.step() {
		t.burst.Add(t.address(w.place()))
	}
	return !searchesOn
}

// expectMove asks for the row of a slab's last record, which the next move will change, and for the record before it.
func (t *Table) expectMove(s *slab, itemBytes int) {
	const mostAddresses = 16
	if w, exists := t.wayTo(t.lastPosition(s)); exists {
		t.burst.Add(t.address(w.place()))
	}
	if t.burst.AddRun(t.address(s.last-min(s.last, offset(itemBytes))), itemBytes); t.burst.Len() > mostAddresses {
		t.burst.Fetch()
	}
}

// address is for a Burst, so the place need not have been checked.
func (a *arena) address(at offset) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(a.memory))) + uintptr(at)
}

// prefetch asks for a run of bytes, whose place need not have been checked.
func (a *arena) prefetch(at offset, bytes int) {
	end := min(int(at)+bytes, len(a.memory))
	prefetch.Slice(a.memory[min(int(at), end):end])
}
