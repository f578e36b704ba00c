package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
)

// plain is the oracle: values by space and name.
type plain map[string]string

func plainName(space Space, name []byte) string { return string(rune('0'+space)) + string(name) }

// pair is a table and its oracle, changed together at random.
type pair struct {
	*Table
	t      *testing.T
	random *rand.Rand
	plain  plain
}

func newPair(t *testing.T, config Config) *pair {
	p := &pair{New(config), t, rand.New(rand.NewPCG(1, 2)), plain{}}
	t.Cleanup(p.Close)
	return p
}

// change reads one of so many keys, then puts it with the given chance, or deletes it.
func (p *pair) change(keys int, putChance float64) {
	var k Key
	n := p.random.IntN(keys)
	space, name := Space(n%Spaces), fmt.Appendf(nil, "%0*d", n/Spaces%40, n/Spaces)
	p.Hash(&k, space, name)
	p.Expect(&k)
	p.FetchExpected()
	want, present := p.plain[plainName(space, name)]
	if got := p.Get(&k); string(got) != want || (got != nil) != present {
		p.t.Fatalf("%s holds %q, want %q", name, got, want)
	}
	if p.random.Float64() >= putChance {
		p.Delete(&k)
		delete(p.plain, plainName(space, name))
		return
	}
	size := p.random.IntN(3) * 8
	if p.random.IntN(100) == 0 {
		size = p.random.IntN(MaxEntryBytes - len(name) + 1)
	}
	value := bytes.Repeat([]byte{byte(p.random.Uint32())}, size)
	p.Put(&k, value)
	p.plain[plainName(space, name)] = string(value)
}

// collect returns a visitor that fills a map, and objects to repeats.
func (p *pair) collect(into plain) func(Space, []byte, []byte) {
	return func(space Space, name, value []byte) {
		if _, twice := into[plainName(space, name)]; twice {
			p.t.Fatalf("%s came twice", name)
		}
		into[plainName(space, name)] = string(value)
	}
}

func (p *pair) walkAll(between func()) plain {
	seen := plain{}
	for next := p.Walker.Walk(0, p.collect(seen)); next != 0; next = p.Walker.Walk(next, p.collect(seen)) {
		between()
	}
	return seen
}

func TestAgainstAPlainMap(t *testing.T) {
	for _, config := range []Config{{Chunks: 1}, {Chunks: 8, OffHeap: true}} {
		p := newPair(t, config)
		for _, putChance := range []float64{0.9, 0.05, 0.7, 0} { // grow and shrink, twice
			before := p.index.segments.items
			for range 50_000 {
				p.change(16_000, putChance)
			}
			if grew := p.index.segments.items > before; grew != (putChance > 0.5) || p.index.segments.items == before {
				t.Errorf("the index went from %d to %d segments", before, p.index.segments.items)
			}
			var records int64
			for space := range Space(Spaces) {
				records += p.Usage(space).Records
			}
			if seen := p.walkAll(func() {}); !maps.Equal(seen, p.plain) || records != int64(len(seen)) {
				t.Fatalf("walked %d records and counted %d, want %d", len(seen), records, len(p.plain))
			}
		}
	}
}

func TestAWalkShowsWhatStaysExactlyOnce(t *testing.T) {
	p := newPair(t, Config{Chunks: 2})
	for range 20_000 {
		p.change(10_000, 1)
	}
	for _, putChance := range []float64{0, 1} { // while segments merge, then while they split
		var k Key
		for i := range 500 {
			p.Hash(&k, 0, fmt.Append(nil, "stays", i))
			p.Put(&k, nil)
		}
		seen := p.walkAll(func() {
			for range 2000 {
				p.change(10_000, putChance)
			}
		})
		for i := range 500 {
			if _, ok := seen[fmt.Sprint("0stays", i)]; !ok {
				t.Fatalf("the walk missed record %d", i)
			}
		}
	}
}

func TestAFilledTableIsLikeOneThatGrew(t *testing.T) {
	for _, config := range []Config{{Chunks: 4}, {Chunks: 8, OffHeap: true}} {
		grown, filled := newPair(t, config), newPair(t, config)
		for range 30_000 {
			grown.change(40_000, 1)
		}
		batches := make([]Batch, config.Chunks)
		for name, value := range grown.plain {
			var k Key
			filled.Hash(&k, Space(name[0]-'0'), []byte(name[1:]))
			copy(batches[k.Chunk()].Add(&k, len(value)), value)
		}
		var fillers sync.WaitGroup
		for chunk := range batches {
			fillers.Go(func() { filled.Filler.Fill(chunk, &batches[chunk]) })
		}
		fillers.Wait()
		if filled.usage != grown.usage || filled.IndexBytes() > grown.IndexBytes() {
			t.Errorf("it holds %v with an index of %d bytes, and the other %v with %d",
				filled.usage, filled.IndexBytes(), grown.usage, grown.IndexBytes())
		}
		filled.plain = grown.plain
		for range 60_000 {
			filled.change(40_000, 0.3)
		}
		if !maps.Equal(filled.walkAll(func() {}), filled.plain) {
			t.Error("its records differ")
		}
	}
}

// Memory is a count of bytes, not a timing, so it can be tested.
func TestMemoryIsDenseAndReusedAcrossSizes(t *testing.T) {
	const counterBytes, budget = 17, 48
	table := New(Config{Chunks: 1, OffHeap: true})
	defer table.Close()
	var k Key
	var peak int64
	for _, nameBytes := range []int{22, 512, 9, 130} {
		keys := 8 << 20 / (nameBytes + budget)
		name := make([]byte, nameBytes)
		for i := range keys {
			binary.BigEndian.PutUint64(name, uint64(i))
			table.Hash(&k, 0, name)
			table.Put(&k, make([]byte, counterBytes))
			peak = max(peak, int64((i+1)*(nameBytes+budget)))
			if resident := table.ResidentBytes(); resident > peak+4*offHeapPageBytes {
				t.Fatalf("%d keys of %d bytes take %d bytes", i+1, nameBytes, resident)
			}
		}
		for i := range keys {
			binary.BigEndian.PutUint64(name, uint64(i))
			table.Hash(&k, 0, name)
			table.Delete(&k)
		}
	}
}

func TestRecordsThatComeAsOthersGoMoveNone(t *testing.T) {
	const records, burst = 20_000, 2000
	table := New(Config{Chunks: 4, SpareBytes: [Spaces]int64{16}})
	key := func(i int) *Key {
		var k Key
		table.Hash(&k, 0, fmt.Appendf(nil, "%040d", i))
		return &k
	}
	places := map[int]slot{}
	for i := range 3 * records {
		if i >= records && i%burst == 0 {
			for old := i - records; old < i-records+burst; old++ {
				if k := key(old); table.Get(k) == nil || k.slot != places[old] {
					t.Fatalf("record %d has moved", old)
				}
				table.Delete(key(old))
			}
		}
		k := key(i)
		table.Put(k, nil)
		table.Get(k)
		places[i] = k.slot
	}
	for i := range 3 * records {
		table.Delete(key(i))
	}
	if table.holes.bytes > table.holes.fixedBytes {
		t.Errorf("an empty table has %d bytes of holes", table.holes.bytes)
	}
}

// Slots never move, so a row must forget those that have passed it.
func TestSearchesStayShortWhileRecordsComeAndGo(t *testing.T) {
	const records = splitAt * 9 / 10
	table := New(Config{Chunks: 1})
	var k Key
	rows := 0
	for i := range 100 * records {
		table.Hash(&k, 0, fmt.Append(nil, i-records))
		table.Delete(&k)
		table.Hash(&k, 0, fmt.Append(nil, i))
		for w, more := table.index.wayTo(k.position); more; more = w.stepBeyond(rowOn(table.memory, &w)) {
			rows++
		}
		table.Put(&k, nil)
	}
	if mean := float64(rows) / (100 * records); mean > 2 {
		t.Errorf("a search for an absent key reads %.2f rows", mean)
	}
}

func TestHolesThatNobodyWantsGiveWayToThoseThatAreUsed(t *testing.T) {
	table := New(Config{Chunks: 1})
	put := func(i, valueBytes int) *Key {
		k := new(Key)
		table.Hash(k, 0, fmt.Appendf(nil, "%020d", i))
		table.Put(k, make([]byte, valueBytes))
		return k
	}
	var ended, busy []*Key
	for i := range 1000 {
		ended, busy = append(ended, put(i, 0)), append(busy, put(-i-1, 100))
	}
	for _, k := range ended[:500] {
		table.Delete(k)
	}
	moves := table.version
	for i := range 1000 {
		table.Delete(busy[i])
		put(-i-1, 100)
	}
	// A deletion counts once, and an addition on the heap twice.
	if moves = table.version - moves - 3*1000; moves > 20 {
		t.Errorf("%d records were moved", moves)
	}
}
