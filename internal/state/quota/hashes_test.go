package quota

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func keyedMachine(config capacity.Config) *Machine {
	m := NewMachine(config)
	m.SetSecrets(keyed.Secrets{}.Complete(keyed.Key{}))
	return m
}

// twins looks for two inputs of 512 bytes with one hash, and knows nothing of its key.
//
// XXH3 adds up products of the halves of each word, after mixing the word with its secret and seed. Flip the top bits
// of two words that go into one sum, and the changes cancel if their mixed low halves are equal. Few guesses make them so.
func twins(hash func([]byte) uint64) (a, b []byte, found bool) {
	const first, second, secretAtFirst, secretAtSecond = 1*64 + 8, 3*64 + 8, 0xe96dd4de, 0x4ee679cb
	random := rand.New(rand.NewPCG(1, 2))
	a, b = make([]byte, 512), make([]byte, 512)
	for range 100_000 {
		seed, sign := random.Uint32(), random.Uint64()&(1<<63)
		guess := uint64((secretAtFirst + seed) ^ (secretAtSecond + seed))
		record.Le.PutUint64(a[second:], guess|sign)
		record.Le.PutUint64(b[second:], guess|sign^1<<63)
		if record.Le.PutUint64(b[first:], 1<<63); hash(a) == hash(b) {
			return a, b, true
		}
	}
	return nil, nil, false
}

// Two such commands under one number would each pass for the other's copy, and replicas meet them in any order.
func TestNoTwoCommandsAreFoundWithOneFingerprint(t *testing.T) {
	t.Parallel()
	if _, _, found := twins(func(b []byte) uint64 { return xxh3.HashSeed(b, 0x9b05688c2b3e6c1f) }); !found {
		t.Fatal("the attack fails even on a fast hash")
	}
	m := keyedMachine(capacity.Config{Chunks: 1024})
	for name, hash := range map[string]func([]byte) uint64{
		"fingerprint": m.store.HashKeys.Fingerprint,
		"digest":      func(b []byte) uint64 { return uint64(m.committer.DigestOf(b)) },
		// The input becomes an entry of the same length: a name of 509 bytes, and no value.
		"entry's hash": func(b []byte) uint64 {
			return m.Digester().Entries(slices.Concat([]byte{0xfd, 0x03}, b[2:511], []byte{0}))
		},
		"position": func(b []byte) uint64 {
			m.store.Hash(&m.store.PartKey, record.SpaceKeys, b)
			return uint64(m.store.PartKey.Position())
		},
	} {
		if _, _, found := twins(hash); found {
			t.Errorf("a client has found two inputs with one %s", name)
		}
	}
}

func TestEachPurposeHasAKeyOfItsOwn(t *testing.T) {
	h, seen := keyedMachine(capacity.Config{Chunks: 1}).store.HashKeys, map[keyed.Key]bool{{}: true}
	for i, key := range append(h.Positions[:], h.Outcomes, h.Fingerprints, h.Facts, h.State) {
		if seen[key] {
			t.Errorf("key %d is zero, or serves twice", i)
		}
		seen[key] = true
	}
}

// Multiplying spreads a change only upwards, so a hash made of that would put all of these in one chunk.
func TestNoChoiceOfNumbersCrowdsAChunk(t *testing.T) {
	m, counts := keyedMachine(capacity.Config{Chunks: 1024}), make([]int, 2048)
	for i := range uint64(4096) {
		counts[m.store.OutcomeChunk(&command.SessionID{11: byte(i % 64 << 2)}, 1|i/64<<58, 42)]++
	}
	if most := slices.Max(counts); most > 20 {
		t.Errorf("%d outcomes of 4096 share a chunk", most)
	}
}

// A set of holds that was dropped must leave the canonical state, or only some replicas would have it.
func TestADroppedSetOfHoldsCannotPassForAnOpenOne(t *testing.T) {
	t.Parallel()
	const generation = uint64(epoch)&^(1<<32-1) | 0x2b3e6c1f // one for which few guesses are needed
	open, dropped, found := twins(func(b []byte) uint64 { return xxh3.HashSeed(b, generation) })
	if !found {
		t.Fatal("the attack fails even on a fast hash")
	}
	hold := func(key []byte) []byte {
		return (&entry.Entry{Kind: record.KindHold, Key: key, Hold: []byte("h"), Deadline: at(1000), Amount: 1, Generation: generation}).Append(nil)
	}
	counter := (&entry.Entry{Kind: record.KindCounter, Key: open, Deadline: at(1000), Generation: generation}).Append(nil)
	if s := sift(entry.Moment{Clock: epoch}, [][]byte{counter, slices.Concat(hold(open), hold(dropped))}); !bytes.Equal(s.chunks[1], hold(open)) {
		t.Errorf("%d bytes of holds are left, and the open one has %d", len(s.chunks[1]), len(hold(open)))
	}
}
