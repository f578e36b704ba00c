package table

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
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
	d := &p.chunks[0]
	switch segment := d.entries[p.random.IntN(len(d.entries))]; p.random.IntN(7) {
	case 0:
		return bytesOf(d.entries)
	case 1:
		return p.memory[segment:][:slotsBegin]
	case 2, 3:
		return p.memory[segment:][:segmentBytes]
	case 4:
		if len(d.spilled) > 0 {
			return bytesOf(d.spilled)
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
		itsSlot := slotOffset(table.segmentOffset(k.position), home(k.position.tag()))
		for what, b := range map[string][]byte{"record": table.memory[k.slot.offset():][:recordBytes(4, valueBytes)], "slot": table.memory[itsSlot:][:8]} {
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
	var keys [mostHoles + 3]Key
	for i := range keys {
		table.Hash(&keys[i], 0, fmt.Append(nil, 10+i))
		table.Put(&keys[i], []byte("old"))
	}
	k := &keys[len(keys)-1]
	table.Get(k)
	before := k.slot
	for i := range mostHoles + 1 { // which moves the last record
		table.Delete(&keys[i])
	}
	table.Put(k, []byte("new"))
	s := table.segmentAt(k.position)
	s.slots[s.indexOf(k.position.tag(), k.slot.offset())] = before

	table.Hash(k, 0, k.Name)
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
