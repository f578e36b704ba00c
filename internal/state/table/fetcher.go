package table

import (
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// fetcher brings in what finding some keys will read. A lookup waits for three things in turn: the directory's
// entry, a row and the record. Taking each step for all keys in one Burst makes those waits overlap.
type fetcher struct {
	table     *Table
	addresses []uintptr
	strays    []stray
}

// stray is a key that may have passed its first row.
type stray struct {
	key *Key
	way way
}

func (f *fetcher) all(keys []*Key) {
	f.entries(keys)
	f.rows(keys)
	f.records(keys)
	for f.followStrays() {
	}
}

func (f *fetcher) entries(keys []*Key) {
	f.addresses = slices.Grow(f.addresses[:0], recordLines*len(keys))
	addresses := f.addresses[:len(keys)]
	for i, k := range keys {
		addresses[i] = f.table.index.chunks[k.position.chunk()].addressOf(k.position)
	}
	prefetch.Each(addresses)
}

func (f *fetcher) rows(keys []*Key) {
	addresses := f.addresses[:len(keys)]
	for i, k := range keys {
		var firstRow offset
		if e := f.table.index.entryOf(k.position); e != nil {
			firstRow = e.offset() + rowsBegin + offset(firstRowOf(k.position.tag()))*rowBytes
		}
		k.likelyAt, k.firstRow, addresses[i] = 0, firstRow, f.table.address(firstRow)
	}
	prefetch.Each(addresses)
}

// recordLines of each record are asked for. The processor follows whoever reads on from there.
const recordLines = 3

func (f *fetcher) records(keys []*Key) {
	addresses := f.addresses[:0]
	for _, k := range keys {
		if k.firstRow == 0 {
			continue
		}
		switch k.likely = (*row)(unsafe.Pointer(&f.table.memory[k.firstRow])).anyOf(k.position.tag()); {
		case k.likely == 0:
			w, _ := f.table.index.wayTo(k.position)
			f.expectNextRow(k, w)
		case k.longBytes != 0:
			addresses = append(addresses, f.expectRecord(k))
		default:
			first, last := f.expectRecord(k), k.likelyBytes()-1
			addresses = append(addresses, first, first+last/2, first+last) // to name a line twice is cheaper than a branch
		}
	}
	prefetch.Each(addresses)
	f.table.burst.Fetch()
}

// expectRecord follows the finding of a likely slot, and returns the address of its record.
func (f *fetcher) expectRecord(k *Key) uintptr {
	k.likelyAt = f.table.version
	return f.table.address(k.likely.offset())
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
func (f *fetcher) expectNextRow(k *Key, w way) {
	r := rowOn(f.table.memory, &w)
	searchesOn := w.stepBeyond(r)
	if searchesOn || r.indexOf(0) < 0 && w.step() {
		f.table.burst.Add(f.table.address(w.place()))
	}
	if searchesOn {
		f.strays = append(f.strays, stray{k, w})
	}
}

// followStrays takes each of them one row further.
func (f *fetcher) followStrays() (more bool) {
	strays := f.strays
	if len(strays) == 0 {
		return false
	}
	f.strays = strays[:0]
	for _, s := range strays {
		if s.key.likely = rowOn(f.table.memory, &s.way).anyOf(s.key.position.tag()); s.key.likely != 0 {
			f.table.burst.AddRun(f.expectRecord(s.key), int(s.key.likelyBytes()))
		} else {
			f.expectNextRow(s.key, s.way)
		}
	}
	f.table.burst.Fetch()
	return len(f.strays) > 0
}
