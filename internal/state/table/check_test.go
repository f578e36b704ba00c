package table

import (
	"bytes"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

// harms are the ways in which memory fails.
var harms = []func(b []byte, random *rand.Rand){
	func(b []byte, random *rand.Rand) { b[random.IntN(len(b))] ^= 1 << random.IntN(8) },
	func(b []byte, random *rand.Rand) { b[random.IntN(len(b))] ^= byte(1 + random.IntN(255)) },
	func(b []byte, random *rand.Rand) {
		at := random.IntN(len(b)) &^ 7
		clear(b[at:min(at+8<<random.IntN(4), len(b))])
	},
}

func bytesOf[T any](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), len(s)*int(unsafe.Sizeof(s[0])))
}

// someMemory is a part of the table, with the small ones as likely as the large.
func (p *pair) someMemory() []byte {
	entries, spilled := p.index.chunks[0].entries(), p.index.spills[0].slots
	switch segment := entries[p.random.IntN(len(entries))].offset(); p.random.IntN(7) {
	case 0:
		return bytesOf(entries)
	case 1:
		return p.memory[segment:][:rowsBegin]
	case 2, 3:
		return p.memory[segment:][:segmentBytes]
	case 4:
		if len(spilled) > 0 {
			return bytesOf(spilled)
		}
		return p.memory[p.random.IntN(len(p.memory))&^(heapPageBytes-1):][:linkBytes]
	}
	return p.memory
}

// listsAll walks, scans, or does neither, so that lookups too are the first to meet the damage.
func (p *pair) listsAll(way uint64) bool {
	listed := p.plain
	switch way {
	case 0:
		listed = p.walkAll(func() {})
	case 1:
		listed, _ = p.scanAll(100, func() {})
	}
	return maps.Equal(listed, p.plain)
}

// The oracle objects to any wrong value, and to any key that is wrongly absent.
func TestDamageAnywhereIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	const keys, trials = 900, 600
	found := 0
	for trial := range uint64(trials) {
		p := newPair(t, Config{Chunks: 1})
		if p.random = rand.New(rand.NewPCG(trial, 0)); trial%8 == 0 {
			p.shift = 64 - 10 // so that slots spill
		}
		for range 2 * keys {
			p.change(keys, 0.9)
		}
		harms[trial%3](p.someMemory(), p.random)
		damage := Catch(func() {
			for _, putChance := range []float64{0.5, 0, 1} {
				if !p.listsAll(trial / 8 % 3) {
					t.Fatalf("trial %d: the wrong records are listed", trial)
				}
				for range keys {
					p.change(keys, putChance)
				}
			}
		})
		if damage != nil {
			found++
		}
	}
	if found < trials/3 {
		t.Errorf("only %d of %d harms were found, so most did none", found, trials)
	}
}

// slotOf returns the one slot of a key that has just been found.
func slotOf(t *Table, k *Key) []slot {
	for w, _ := t.index.wayTo(k.position); ; w.step() {
		if r := rowOn(t.memory, &w); r.indexOf(k.slot) >= 0 {
			return r.slots[r.indexOf(k.slot):][:1]
		}
	}
}

func TestEveryBitOfARecordAndOfItsSlotIsChecked(t *testing.T) {
	for _, valueBytes := range []int{0, 17, 200, CheckedValueBytes + 9} {
		table, value := New(Config{Chunks: 1, OffHeap: true}), bytes.Repeat([]byte{7}, valueBytes)
		defer table.Close()
		var k Key
		read := func() {
			table.Hash(&k, 1, []byte("name"))
			table.CheckWhole(&k)
		}
		table.Hash(&k, 1, []byte("name"))
		table.Put(&k, value)
		read()
		itsSlot := bytesOf(slotOf(table, &k))
		for what, b := range map[string][]byte{"record": table.memory[k.slot.offset():][:recordBytes(4, valueBytes)], "slot": itsSlot} {
			for bit := range 8 * len(b) {
				if b[bit/8] ^= 1 << (bit % 8); Catch(read) == nil {
					t.Fatalf("with a value of %d bytes, bit %d of the %s goes unnoticed", valueBytes, bit, what)
				}
				b[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestADamagedSlotDoesNotLeadToAnOldValue(t *testing.T) {
	table := New(Config{Chunks: 1})
	var keys [heapPageBytes / 8]Key
	for i := range keys {
		table.Hash(&keys[i], 0, fmt.Appendf(nil, "%020d", i))
		table.Put(&keys[i], []byte("old"))
	}
	k := &keys[len(keys)-1]
	table.Get(k)
	before := k.slot
	for i := 0; table.Get(k) != nil && k.slot == before; i++ { // until the last record has moved
		table.Delete(&keys[i])
	}
	table.Put(k, []byte("new"))
	slotOf(table, k)[0] = before

	table.Hash(k, 0, k.Name)
	table.Expect(k) // so that the row is not checked
	table.FetchExpected()
	if Catch(func() { table.Get(k) }) == nil {
		t.Errorf("it reads %s", table.Get(k))
	}
}

func TestADamagedPositionFindsNothingOrIsReported(t *testing.T) {
	table := New(Config{Chunks: 4})
	var k, kept Key
	table.Hash(&k, 0, []byte("name"))
	table.Put(&k, []byte("value"))
	for bit := range 64 {
		Catch(func() {
			table.ExpectAt(&kept, k.position^1<<bit)
			table.FetchExpected()
			if _, value := table.GetAt(&kept); value != nil {
				t.Errorf("with bit %d flipped it finds %q", bit, value)
			}
		})
	}
}

func TestADamagedDirectoryHidesNoKey(t *testing.T) {
	table := New(Config{Chunks: 1})
	var k Key
	for i := range 4 * splitAt {
		table.Hash(&k, 0, fmt.Append(nil, i))
		table.Put(&k, nil)
	}
	own := table.index.entryOf(k.position)
	for _, other := range slices.Clone(table.index.chunks[0].entries()) {
		own.number = other.number
		Catch(func() {
			if table.Hash(&k, 0, k.Name); table.Get(&k) == nil {
				t.Errorf("by segment %d the key is absent", other.number)
			}
		})
	}
}

// A line that fails takes the same bit of several words with it.
func TestTheSameBitOfTwoSlotsIsChecked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		var sound row
		for i := range sound.slots {
			sound.slots[i] = slot(random.Uint64())
		}
		sound.seal(1)
		pair := random.Perm(rowSlots)
		for bit := range 64 {
			harmed := sound
			harmed.slots[pair[0]] ^= 1 << bit
			harmed.slots[pair[1]] ^= 1 << bit
			if Catch(func() { harmed.verify(1) }) == nil {
				t.Fatalf("bit %d of slots %v goes unnoticed", bit, pair[:2])
			}
		}
	}
}

// The promise that one damage in 500 million passes needs 29 bits.
func TestARecordsCheckHas29Bits(t *testing.T) {
	for _, valueBytes := range []int{8, 200} {
		r, varying := record(make([]byte, recordBytes(4, valueBytes))), uint32(0)
		r.init(1, []byte("name"), valueBytes)
		for i := range uint64(100) {
			before := le.Uint32(r)
			le.PutUint64(r.value(), i)
			r.seal()
			varying |= before ^ le.Uint32(r)
		}
		if got := bits.OnesCount32(varying); got != 29 {
			t.Errorf("with a value of %d bytes, the check has %d bits", valueBytes, got)
		}
	}
}

func TestAHeaderHasRoomForEveryLength(t *testing.T) {
	r, name := record(make([]byte, 2*MaxNameBytes)), make([]byte, MaxNameBytes)
	for nameBytes := range MaxNameBytes + 1 {
		for _, valueBytes := range []int{0, 63, 64, 1000} {
			r.init(Spaces-1, name[:nameBytes], valueBytes)
			if len(r.name()) != nameBytes || r.valueBytes() != valueBytes || r.space() != Spaces-1 {
				t.Fatalf("%d and %d bytes are read as %d and %d, in space %d", nameBytes, valueBytes, len(r.name()), r.valueBytes(), r.space())
			}
		}
	}
}
