package keyed

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLanesGiveEachInputItsOwnHash(t *testing.T) {
	defer func(wide, narrow bool) { hasWideLanes, hasNarrowLanes = wide, narrow }(hasWideLanes, hasNarrowLanes)
	t.Run("as this processor does it", testLanes)
	hasWideLanes = false
	t.Run("without wide lanes", testLanes)
	hasNarrowLanes = false
	t.Run("without any", testLanes)
}

// The inputs end where the memory does, so a read beyond one would fault.
func testLanes(t *testing.T) {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	if err := unix.Mprotect(memory[page:], unix.PROT_NONE); err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range page {
		memory[i] = byte(random.Uint32())
	}
	var lanes Lanes
	for round := range 20_000 {
		var want []uint64
		for lane := range round % (LaneCount + 1) {
			key, end := Key{random.Uint64(), random.Uint64()}, page-random.IntN(2)*random.IntN(100)
			input := memory[end-random.IntN(1+round%1100) : end]
			if len(input) == 0 {
				input = nil
			}
			lanes.Set(lane, key, input)
			want = append(want, key.Sum(input))
		}
		lanes.Hash(len(want))
		for i := range want {
			if got := lanes.Sum(i); got != want[i] {
				t.Fatalf("round %d, input %d: got %x, want %x", round, i, got, want[i])
			}
		}
	}
}

func BenchmarkLanes(b *testing.B) {
	for _, size := range []int{24, 44, 64, 280} {
		key, input := Random(), make([]byte, size)
		b.Run(fmt.Sprint("together/", size), func(b *testing.B) {
			var lanes Lanes
			for i := 0; i < b.N; i += LaneCount {
				for lane := range LaneCount {
					lanes.Set(lane, key, input)
				}
				lanes.Hash(LaneCount)
			}
		})
		b.Run(fmt.Sprint("alone/", size), func(b *testing.B) {
			for b.Loop() {
				key.Sum(input)
			}
		})
	}
}
