package node_test

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/local"
	"github.com/tallyhouse/tallyhouse/internal/local/localtest"
)

// A cursor is the top of a hash, and these are the bits that it leaves out.
const hiddenBits = 26

// positionOf finds the last cursor from which SCAN still shows the key.
func positionOf(t *testing.T, client *redis.Client, key string) uint64 {
	return uint64(sort.Search(1<<(64-hiddenBits), func(cursor int) bool {
		keys, _, err := client.Scan(t.Context(), uint64(cursor), "", 1000).Result()
		must(t, err)
		return !slices.Contains(keys, key)
	}) - 1)
}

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
// index can hold, on every replica and again at every replay.
func TestCursorsDoNotGiveTheHashSeedAway(t *testing.T) {
	t.Parallel()
	const first, second = "acme:one", "acme:two"
	if seed := uint64(0x0123456789abcdef); seedFor(first, xxh3.HashStringSeed(first, seed)) != seed {
		t.Fatal("the attack does not invert the hash")
	}
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	client := connect(t, c.Replicas[0])
	must(t, client.MSet(t.Context(), first, 1, second, 1).Err())
	known, check := positionOf(t, client, first), positionOf(t, client, second)

	var seed uint64
	for low := range uint64(1 << hiddenBits) {
		if seed = seedFor(first, known<<hiddenBits|low); xxh3.HashStringSeed(second, seed)>>hiddenBits == check {
			t.Errorf("two keys' cursors show that the seed is %#x", seed)
			break
		}
	}
	// The hash multiplies a key's first word by its second, which this makes zero.
	for i := range 1000 {
		key := binary.LittleEndian.AppendUint64(append([]byte("acme:"), 0, byte(i>>8), byte(i)), xxh3Secret1-seed)
		must(t, client.Decr(t.Context(), string(key)+"the same sixteen").Err())
	}
}
