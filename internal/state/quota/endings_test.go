package quota

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Most holds are settled, and the rest linger.
func TestTheMemoryOfSparseEndingsIsCounted(t *testing.T) {
	m := NewMachine(feedConfig)
	const holds, keys = 64_000, 500
	for i := range keys {
		apply(m, parse(fmt.Sprint("set k", i, " 1000000")), epoch)
	}
	for i := range holds {
		apply(m, parse(fmt.Sprint("reserve k", i%keys, " ", i, " 1 ", 1_000_000-i)), epoch)
	}
	for i := range holds {
		if i%32 >= 9 {
			apply(m, parse(fmt.Sprint("settle k", i%keys, " ", i, " 1")), epoch)
		}
	}
	var taken int64
	for _, block := range m.store.Lapses.OpenHolds.Shared.Blocks {
		taken += int64(cap(block))*int64(unsafe.Sizeof(store.Ending{})) + int64(unsafe.Sizeof(block)+unsafe.Sizeof(store.Ending{}))
	}
	with := m.Footprint().MemoryBytes
	m.store.Lapses.OpenHolds = store.OpenHolds{}
	if counted := with - m.Footprint().MemoryBytes; counted+64<<10 < taken {
		t.Errorf("the endings take %d bytes, and count for %d", taken, counted)
	}
}

// They are too few for the sweep map to be doubted, however large they are.
func TestAFewLargeHoldsOfADeletedKeyAreSweptInTheEnd(t *testing.T) {
	m, key := NewMachine(capacity.Config{Chunks: 16}), fmt.Sprintf("%0512d", 0)
	for i := range 50 * store.LittleOfALap {
		apply(m, parse(fmt.Sprint("set ", i, " 1")), epoch)
	}
	before := m.Footprint()
	apply(m, parse("set "+key+" 99"), epoch)
	for i := range 40 {
		apply(m, parse(fmt.Sprintf("reserve %s %0512d 1 999999", key, i)), epoch)
	}
	goRound(m)
	apply(m, parse("del "+key), epoch)
	m.Barrier(at(1))
	steps := 0
	for ; m.store.Usage(record.SpaceHolds).Records > 0 && steps < 1000; steps++ {
		m.Sweep()
	}
	if m.Footprint().SnapshotBytes != before.SnapshotBytes {
		t.Errorf("after %d steps the store takes %v, and not %v", steps, m.Footprint(), before)
	}
}
