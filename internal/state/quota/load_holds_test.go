package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// withOpenHolds spreads so many over some counters. Each has an end of its own.
func withOpenHolds(holds, counters int) *Machine {
	m := NewMachine(capacity.Config{Chunks: 1024, OffHeap: true, FeedBytes: 1 << 10, MaxMemoryBytes: 8 << 30})
	for i := range counters {
		apply(m, command.Op{Kind: command.KindSet, Key: benchKey(i), N: 1e12}.Append(nil), epoch)
	}
	for i := range holds {
		apply(m, command.Op{Kind: command.KindReserve, Key: benchKey(i % counters), Hold: fmt.Append(nil, i), N: 1, TTLMs: 1e8}.Append(nil), epoch+command.Time(i)*1000)
		if m.ChangedBytes() > 32<<20 {
			m.Recycle(m.TakeChanges())
		}
	}
	return m
}

// Holds that were entered one by one would lie in the order of their hashes.
func TestALoadEntersManyHoldsInTheOrderOfTheirEnds(t *testing.T) {
	const holds = 25 * store.FewHolds
	checkOrderOfLoadedHolds(t, holds, 2, 0) // which have lists of their own
	checkOrderOfLoadedHolds(t, holds, 25, holds/(store.BlockEndings/2))
}

func checkOrderOfLoadedHolds(t *testing.T, holds, counters, sharedBlocks int) {
	live := withOpenHolds(holds, counters)
	defer live.Close()
	loaded := restore(t, live.store.Config, snapshot(live))
	defer loaded.Close()
	if got, want := loaded.store.Lapses.OpenHolds.Count(), live.store.Lapses.OpenHolds.Count(); got != want {
		t.Errorf("%d endings are listed, and not %d", got, want)
	}
	if blocks := len(loaded.store.Lapses.OpenHolds.Shared.Blocks); blocks != sharedBlocks {
		t.Errorf("the shared endings were split into %d blocks", blocks)
	}
	if got, want := loaded.store.Deadlines.Usage(), live.store.Deadlines.Usage(); sharedBlocks == 0 && got.UsedBytes != want.UsedBytes {
		t.Errorf("the trees take %+v, and %+v when their holds come in order", got, want)
	}
	for i := range counters {
		var c record.Cell
		loaded.store.Hash(&loaded.store.PartKey, record.SpaceKeys, benchKey(i))
		loaded.txn.Fetch(&c, &loaded.store.PartKey)
		if int(c.Holds.Count) != holds/counters {
			t.Errorf("a tree has %d holds", c.Holds.Count)
		}
		get, halfLapsed := command.Op{Kind: command.KindGet, Key: benchKey(i)}.Append(nil), epoch+1e5*command.Second+command.Time(holds)/2*1000
		if want, got := apply(live, get, halfLapsed), apply(loaded, get, halfLapsed); !slices.Equal(want, got) {
			t.Errorf("a counter has %v, and after a load %v", want, got)
		}
	}
}

func BenchmarkLoadHolds(b *testing.B) {
	for _, holds := range []int{1e6, 4e6, 9e6} {
		b.Run(fmt.Sprint(holds), func(b *testing.B) {
			m := withOpenHolds(holds, 6400)
			saved := snapshot(m)
			m.Close()
			for b.Loop() {
				restore(b, m.store.Config, saved).Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*holds), "ns/hold")
		})
	}
}
