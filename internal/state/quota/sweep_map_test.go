package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Laps come often, so the sweep map is seldom out of date by chance.
func TestALapLeavesNoGarbageWhateverItSkips(t *testing.T) {
	t.Parallel()
	for seed := range worldSeeds(300) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 300 {
			e := w.event()
			e.applyTo(m)
			goRound(m)
			visit := func(space table.Space, name, b []byte) {
				dropped := false
				if space == record.SpaceHolds && !record.DecodeHold(b).IsTombstone() {
					owner := m.store.Holds.Owner(name)
					dropped = !owner.Owns(record.DecodeHold(b), m.store.Clock)
				}
				if dropped || m.sweeper.Records.IsGarbage(space, b) {
					t.Fatalf("seed %d: after %v, %q of space %d is left", seed, e.command, name, space)
				}
			}
			for at := m.store.Table.Walker.Walk(0, visit); at != 0; {
				at = m.store.Table.Walker.Walk(at, visit)
			}
		}
	}
}

func TestALapSkipsRecordsThatLast(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 16})
	m.Barrier(epoch)
	goRound(m)
	for i := range 5000 {
		apply(m, parse(fmt.Sprintf("multi set k%d 5; reserve k%[1]d h 1 9000; once i%[1]d 1 window w%[1]d 1 5 86400000", i)), epoch)
	}
	m.Barrier(at(8000))
	if goRound(m); m.sweeper.Records.Visited != 0 || m.store.Usage(record.SpaceOnce).Records != 0 {
		t.Errorf("the last page had %d records, and %d ids are left", m.sweeper.Records.Visited, m.store.Usage(record.SpaceOnce).Records)
	}
}

func goRound(m *Machine) {
	for m.sweeper.Records.DeleteExpired() > 0 { // no lap is owed before these have gone
	}
	m.sweeper.Records.Pace.OwedLaps = 1
	m.sweeper.SweepWhatIsOwed()
}

func TestTheHoldsOfADeletedKeyAreSweptInShortSteps(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 4, MaxMemoryBytes: 16 << 20})
	apply(m, parse("set flood 5"), epoch)
	floodHolds(m)
	apply(m, parse("del flood"), epoch)
	m.Barrier(at(1))
	long := 0
	for range 2000 {
		before := m.store.Records()
		m.Sweep()
		long += int(record.OneIf(before-m.store.Records() > store.MostReclaimed))
	}
	if long > 0 || m.store.Records() > 0 {
		t.Errorf("%d steps were long, and %d records are left", long, m.store.Records())
	}
}

func TestGarbageWaitsForCommandsUnlessItsRoomIsWanted(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 4, MaxMemoryBytes: 16 << 20})
	apply(m, parse("set flood 5"), epoch)
	floodHolds(m)
	apply(m, parse("del flood"), epoch)
	m.Barrier(at(1))
	hurried := 0
	for range 2000 {
		apply(m, parse("add other 1"), at(1))
		if more := m.Sweep(); more && !m.sweeper.IsNearlyFull() {
			t.Fatalf("among commands, a store that is %.2f full asks for another step at once", m.Fullness())
		} else if more {
			hurried++
		}
	}
	if hurried == 0 || m.store.Records() != 1 {
		t.Errorf("%d steps were hurried while the store was full, and %d records are left", hurried, m.store.Records())
	}
}

func TestAShareThatIDsHaveFilledCostsTheSweeperLittle(t *testing.T) {
	const steps = 64
	m := NewMachine(capacity.Config{Chunks: 1024})
	m.SetTenants(sharing(1<<20, "a:"))
	m.Barrier(epoch)
	for i := range 20_000 {
		apply(m, parse(fmt.Sprintf("once a:%d 600000 add a:b 1", i)), epoch)
	}
	goRound(m)
	goRound(m)
	visited := 0
	for range steps {
		m.sweeper.Records.Visited = 0
		m.Sweep()
		visited += m.sweeper.Records.Visited
	}
	if !m.store.Census.Ledger.IsPressed() || visited > steps*store.ShortPageRecords/2 {
		t.Errorf("%d steps visited %d records, of which none had ended", steps, visited)
	}
}
