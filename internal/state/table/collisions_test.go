package table

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
)

// A position is the top of a hash, and with 1,024 chunks these are the bits that it leaves out.
const hiddenBits = 26

// The second and third words of XXH3's published secret.
const xxh3Secret1, xxh3Secret2 = 0x1cad21f72c81017c, 0xdb979083e96dd4de

// seedFor runs XXH3 backwards, for a key of eight bytes.
func seedFor(key string, h uint64) uint64 {
	const inverse = 0x2ab9c720d1024ad // of its multiplier
	h ^= h>>28 ^ h>>56
	h *= inverse
	h ^= h>>35 + 8
	h *= inverse
	for i := range 6 {
		h ^= bits.RotateLeft64(h, 49<<i) ^ bits.RotateLeft64(h, 24<<i)
	}
	seed := (xxh3Secret1 ^ xxh3Secret2) - (h ^ bits.RotateLeft64(binary.LittleEndian.Uint64([]byte(key)), 32))
	return seed ^ uint64(bits.ReverseBytes32(uint32(seed)))<<32
}

// Whoever knows the seed can make any number of keys with one hash, which no
// index can hold, on every replica and again at every replay. Cursors show only
// part of a position, and this attack is given all of it.
func TestPositionsDoNotGiveTheHashSeedAway(t *testing.T) {
	t.Parallel()
	const first, second = "acme:one", "acme:two"
	if seed := uint64(0x0123456789abcdef); seedFor(first, xxh3.HashStringSeed(first, seed)) != seed {
		t.Fatal("the attack does not invert the hash")
	}
	table := New(Config{Chunks: 1 << (64 - hiddenBits - tagBits)})
	table.SetHashKeys(someKeys())
	known, check := uint64(table.position(0, []byte(first))), uint64(table.position(0, []byte(second)))

	var seed uint64
	for low := range uint64(1 << hiddenBits) {
		if seed = seedFor(first, known<<hiddenBits|low); xxh3.HashStringSeed(second, seed)>>hiddenBits == check {
			t.Errorf("two keys' positions show that the seed is %#x", seed)
			break
		}
	}
	// The hash multiplies a key's first word by its second, which this makes zero.
	for i := range 1000 {
		key := binary.LittleEndian.AppendUint64(append([]byte("acme:"), 0, byte(i>>8), byte(i)), xxh3Secret1-seed)
		var k Key
		table.Hash(&k, 0, append(key, "the same sixteen"...))
		table.Put(&k, nil)
	}
}

func someKeys() (keys [Spaces]keyed.Key) {
	for space := range keys {
		keys[space] = keyed.Key{}.Derive(string(rune('0' + space)))
	}
	return keys
}

func TestAPositionDependsOnTheKeyAndOnAllOfTheName(t *testing.T) {
	table, name := New(Config{Chunks: 1024}), make([]byte, MaxNameBytes)
	seen := map[Position]bool{table.position(0, name): true}
	requireNew := func(space Space, what string) {
		if p := table.position(space, name); seen[p] {
			t.Fatalf("%s leaves a name where another was", what)
		} else {
			seen[p] = true
		}
	}
	table.SetHashKeys(someKeys())
	for space := range Space(Spaces) {
		requireNew(space, "another key")
	}
	for i := range name {
		name[i] = 0x80
		requireNew(0, fmt.Sprint("a change of byte ", i))
	}
}

// colliding returns a table whose hash has so few bits, all at the end of a tag.
func colliding(t *testing.T, config Config, hashBits uint) *pair {
	p := newPair(t, config)
	p.shift = 64 - hashBits
	return p
}

func TestTheIndexHoldsAnyNumberOfEqualPositions(t *testing.T) {
	t.Parallel()
	const keys = 3000
	for _, hashBits := range []uint{1, 10, tagBits - 4} {
		grown, filled := colliding(t, Config{Chunks: 2}, hashBits), colliding(t, Config{Chunks: 2, OffHeap: true}, hashBits)
		grown.churn(keys, 0.9, 0.1, 0.9)
		var batch Batch
		for name, value := range grown.plain {
			var k Key
			filled.Hash(&k, Space(name[0]-'0'), []byte(name[1:]))
			copy(batch.Add(&k, len(value)), value)
		}
		filled.Filler.Fill(0, &batch)
		if filled.plain = grown.plain; filled.index.spilled == 0 || grown.index.spilled == 0 {
			t.Fatalf("with %d bits, nothing has spilled", hashBits)
		}
		filled.churn(keys, 0.9, 0.1)
	}
}

// churn changes the table at random, and after each round holds it to the oracle and to a small index.
func (p *pair) churn(keys int, putChances ...float64) {
	for _, putChance := range putChances {
		for range 2 * keys {
			p.change(keys, putChance)
		}
		if scanned, _ := p.scanAll(100, func() {}); !maps.Equal(scanned, p.plain) || !maps.Equal(p.walkAll(func() {}), p.plain) {
			p.t.Fatal("a scan or a walk does not show the table's records")
		}
		entries, spilled := p.index.chunks[0].entries(), p.index.spills[0].slots
		if bytes := p.IndexBytes() + int64(8*len(entries)); bytes > int64(2*keys*IndexBytesPerRecord) || p.index.spilled != int64(len(spilled)) {
			p.t.Fatalf("the index takes %d bytes, and %d slots that have spilled count as %d", bytes, len(spilled), p.index.spilled)
		}
	}
}
