package keyed

import (
	"fmt"
	"testing"
)

func TestEveryBitAndTheLengthChangeAUniversalHash(t *testing.T) {
	u, other, ofZeros := Key{1, 2}.Universal(), Key{1, 3}.Universal(), map[uint32]bool{}
	for size := range 2 * universalBytes {
		input := make([]byte, size)
		plain := u.Sum(input)
		if ofZeros[plain] || other.Sum(input) == plain {
			t.Fatalf("%d zeros have the hash of fewer, or the same under another key", size)
		}
		ofZeros[plain] = true
		for bit := range 8 * size {
			if input[bit/8] = 1 << (bit % 8); u.Sum(input) == plain {
				t.Fatalf("bit %d of %d bytes does not count", bit, size)
			}
			input[bit/8] = 0
		}
	}
}

func TestNamesThatCountUpwardsSpreadUnderEveryKey(t *testing.T) {
	const names, places = 4096, 1 << 14
	for key := range uint64(200) {
		u, taken := Key{key, 0}.Universal(), map[uint32]bool{}
		for i := range names {
			taken[u.Sum(fmt.Appendf(nil, "account:%032d", i))%places] = true
		}
		if len(taken) < 3500 { // by chance it would be 3624, give or take 18
			t.Fatalf("under key %d they took only %d places", key, len(taken))
		}
	}
}

func BenchmarkHashOf48Bytes(b *testing.B) {
	key, input := Random(), make([]byte, 48)
	b.Run("siphash", func(b *testing.B) {
		for b.Loop() {
			key.Sum(input)
		}
	})
	b.Run("universal", func(b *testing.B) {
		for u := key.Universal(); b.Loop(); {
			u.Sum(input)
		}
	})
}
