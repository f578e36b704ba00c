package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// floodHolds opens holds that each end at a time of their own, until the machine is full.
func floodHolds(m *Machine) {
	for i := 0; ; i++ {
		c := parse(fmt.Sprintf("reserve flood h%d 0 %d", i, 1000+i))
		if !admits(m, c) {
			return
		}
		apply(m, c, epoch)
	}
}

func TestTheRoomOfAFloodOfHoldsComesBack(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 4, MaxMemoryBytes: 16 << 20})
	apply(m, parse("multi set polite 5; reserve polite h 1 999999; set flood 5"), epoch)
	floodHolds(m)
	apply(m, parse("del flood"), epoch)
	m.Barrier(at(1))
	for range 2000 {
		m.Sweep()
	}
	if m.Fullness() > 0.01 {
		t.Errorf("with one hold left the fullness is %.2f", m.Fullness())
	}
	if reply := apply(m, parse("settle polite h 0"), at(1)).String(); reply != "[1 5]" {
		t.Errorf("settling that hold gives %s", reply)
	}
}

// The table never gives memory back, so holds must use what keys have left.
func TestHoldsReuseTheMemoryOfKeys(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 4, MaxMemoryBytes: 64 << 20, OffHeap: true})
	defer m.Close()
	apply(m, parse("set flood 5"), epoch)
	floodHolds(m)
	records := m.store.Usage(record.SpaceHolds)
	if least := records.NameBytes + records.ValueBytes + m.store.Deadlines.Usage().UsedBytes; m.store.Table.ResidentBytes() < least {
		t.Errorf("the holds take %d bytes, and only %d are in the table's pages", least, m.store.Table.ResidentBytes())
	}
}

// A replica that has restarted has the nodes of the holds that are left side by side, and
// admits keys into all other room. One that has not must find that room too, with no time to spare.
func TestAFewLastingHoldsDoNotPinTheRoomOfAFlood(t *testing.T) {
	for _, oneIn := range []int{2, 200} {
		p := newPair(t, capacity.Config{Chunks: 16, MaxMemoryBytes: 8 << 20})
		var lasting []string
		for i := 0; p.follower.Fullness() < 0.9; i++ {
			hold := fmt.Sprintf("b%d h%d", i/oneIn%1000, i)
			c := parse(fmt.Sprintf("reserve %s 0 %d", hold, 1_000_000+i))
			if i%oneIn == 0 && p.run(c) {
				lasting = append(lasting, hold)
			} else {
				apply(p.follower, parse(fmt.Sprintf("reserve flood h%d 0 %d", i, 1_000_000+i)), p.now)
			}
		}
		apply(p.follower, parse("del flood"), p.now)
		p.passBarrier()
		for i := 0; p.run(parse(fmt.Sprintf("set %0500d 1", i))); i++ {
		}
		for _, hold := range lasting {
			if reply := apply(p.follower, parse("settle "+hold+" 0"), p.now).String(); reply != "[1 0]" {
				t.Fatalf("settling %s gives %s", hold, reply)
			}
		}
	}
}
