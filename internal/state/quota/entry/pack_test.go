package entry

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestPairsArePackedAlikeOnEveryProcessor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		pairs, zeroChance := make([]byte, 16*random.IntN(6)), random.Float64()
		for i := range pairs {
			if random.Float64() > zeroChance {
				pairs[i] = byte(1 << random.IntN(8))
			}
		}
		room := len(pairs) / 16 * 17
		got, want := make([]byte, room+8), make([]byte, room)
		packed := got[:packPairs(got[:room], pairs)]
		if want = want[:packPairsPlainly(want, pairs)]; !bytes.Equal(packed, want) || !bytes.Equal(got[room:], make([]byte, 8)) {
			t.Fatalf("%x is packed as %x in %x, and plainly as %x", pairs, packed, got, want)
		}
	}
}
