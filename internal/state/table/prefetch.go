package table

import (
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// Expect notes a key that is about to be looked up. It must stay as it is until FetchExpected.
func (t *Table) Expect(k *Key) { t.expected = append(t.expected, k) }

// Name is Hash for a key that is given to Fetch before it is used.
func (t *Table) Name(k *Key, space Space, name []byte) {
	k.Name, k.space, k.longBytes, k.version = name, space, 0, 0
}

// NameLong is Name for a value of about so many bytes. Fetch brings in only the start of its record, and Approach the rest.
func (t *Table) NameLong(k *Key, space Space, name []byte, valueBytes int) {
	k.Name, k.space, k.longBytes, k.version = name, space, uint16(wideHeaderBytes+len(name)+valueBytes), 0
}

// Fetch hashes the names of some keys together, and brings in what finding them will read.
func (t *Table) Fetch(keys []Key) {
	first := len(t.expected)
	for i := range keys {
		t.Expect(&keys[i])
	}
	t.hashNames(t.expected[first:])
	t.FetchExpected()
}

// FetchEach is Fetch for keys that lie apart. It is quickest if neighbours have names of about the same length.
func (t *Table) FetchEach(keys []*Key) {
	t.hashNames(keys)
	t.fetch(keys)
}

func (t *Table) hashNames(keys []*Key) {
	var lanes keyed.Lanes
	for len(keys) > 0 {
		some := keys[:min(len(keys), keyed.LaneCount)]
		for i, k := range some {
			lanes.Set(i, t.hashKeys[k.space%Spaces], k.Name)
		}
		lanes.Hash(len(some))
		for i, k := range some {
			k.position = t.PositionOfHash(lanes.Sum(i))
		}
		keys = keys[len(some):]
	}
}

// Approach asks for the whole record of a key from NameLong, which has been fetched and will be used next.
// The long records of a whole Fetch would not fit in the nearest cache, and asking for them all would hold the processor up.
func (t *Table) Approach(k *Key) { prefetch.Run(t.address(k.likely.offset()), uintptr(k.longBytes)) }

// stray is a key that may have passed its first row.
type stray struct {
	key *Key
	way way
}

// ExpectAt is Hash and Expect for a record that is likely to be deleted, and of which only the position is known.
func (t *Table) ExpectAt(k *Key, at Position) {
	*k = Key{position: t.kept(at)}
	t.Expect(k)
}

// FetchExpected brings in what finding those keys will read.
func (t *Table) FetchExpected() {
	keys := t.expected
	t.expected = keys[:0]
	t.fetch(keys)
}

// A lookup waits for three things in turn: the directory's entry, a row and the record.
// Taking each step for all keys in one Burst makes those waits overlap.
func (t *Table) fetch(keys []*Key) {
	t.addresses = slices.Grow(t.addresses[:0], recordLines*len(keys))
	addresses := t.addresses[:len(keys)]
	for i, k := range keys {
		d := &t.index.chunks[k.position.chunk()]
		addresses[i] = uintptr(unsafe.Pointer(unsafe.SliceData(d.entries))) + uintptr(k.position.tag()>>(d.shift&31))*unsafe.Sizeof(entry{})
	}
	prefetch.Each(addresses)
	for i, k := range keys {
		var firstRow offset
		if e := t.index.entryOf(k.position); e != nil {
			firstRow = e.offset() + rowsBegin + offset(firstRowOf(k.position.tag()))*rowBytes
		}
		k.likelyAt, k.firstRow, addresses[i] = 0, firstRow, t.address(firstRow)
	}
	prefetch.Each(addresses)
	t.fetchRecords(keys)
	t.fetchStrays()
}

// recordLines of each record are asked for. The processor follows whoever reads on from there.
const recordLines = 3

func (t *Table) fetchRecords(keys []*Key) {
	addresses := t.addresses[:0]
	for _, k := range keys {
		if k.firstRow == 0 {
			continue
		}
		switch k.likely = (*row)(unsafe.Pointer(&t.memory[k.firstRow])).anyOf(k.position.tag()); {
		case k.likely == 0:
			w, _ := t.index.wayTo(k.position)
			t.expectNextRow(k, w)
		case k.longBytes != 0:
			addresses = append(addresses, t.expectRecord(k))
		default:
			first, last := t.expectRecord(k), k.likelyBytes()-1
			addresses = append(addresses, first, first+last/2, first+last) // to name a line twice is cheaper than a branch
		}
	}
	prefetch.Each(addresses)
}

// expectRecord follows the finding of a likely slot, and returns the address of its record.
func (t *Table) expectRecord(k *Key) uintptr {
	k.likelyAt = t.version
	return t.address(k.likely.offset())
}

// likelyBytes is how much of a short record is worth asking for.
func (k *Key) likelyBytes() uintptr {
	const typicalNameBytes, typicalValueBytes = 48, 33
	nameBytes := len(k.Name)
	if nameBytes == 0 {
		nameBytes = typicalNameBytes
	}
	return uintptr(min(headerBytes+nameBytes+typicalValueBytes, (recordLines-1)*cacheLineBytes+1))
}

// expectNextRow is for a key that is not in its way's row. It may be in the next, or else be added there.
func (t *Table) expectNextRow(k *Key, w way) {
	r := rowOn(t.memory, &w)
	searchesOn := w.stepBeyond(r)
	if searchesOn || r.indexOf(0) < 0 && w.step() {
		t.burst.Add(t.address(w.place()))
	}
	if searchesOn {
		t.strays = append(t.strays, stray{k, w})
	}
}

func (t *Table) fetchStrays() {
	for t.burst.Fetch(); len(t.strays) > 0; t.burst.Fetch() {
		strays := t.strays
		t.strays = strays[:0]
		for _, s := range strays {
			if s.key.likely = rowOn(t.memory, &s.way).anyOf(s.key.position.tag()); s.key.likely != 0 {
				t.burst.AddRun(t.expectRecord(s.key), int(s.key.likelyBytes()))
			} else {
				t.expectNextRow(s.key, s.way)
			}
		}
	}
}

// expectMove asks for the row of a slab's last record, which the next move will change, and for the record before it.
func (t *Table) expectMove(s *slab, itemBytes int) {
	const mostAddresses = 16
	if w, exists := t.index.wayTo(t.lastPosition(s)); exists {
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
