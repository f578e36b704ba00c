package quota

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// laneTwins are a machine without lanes and one with, which get the same commands and have no time to spare.
type laneTwins struct {
	alone, laned *Machine
	now          command.Time
	made         int
	// The most that their records have taken.
	mostAlone, mostLaned price.Footprint
}

func newLaneTwins(t *testing.T, config capacity.Config, lanes, customers int) *laneTwins {
	tw := &laneTwins{alone: NewMachine(config), laned: NewMachine(withLanes(config, lanes)), now: epoch}
	t.Cleanup(func() { tw.both((*Machine).Close) })
	tw.pass(0)
	tw.send(customers, customers, func(i int) command.Command { return onAccount("th.account set c%d lease 3700000", i) })
	return tw
}

func (tw *laneTwins) both(do func(*Machine)) {
	do(tw.alone)
	do(tw.laned)
}

// send gives them so many commands, some at a time. No two get the same number.
func (tw *laneTwins) send(count, atOnce int, next func(i int) command.Command) {
	for ; count > 0; count -= atOnce {
		commands := make([]command.Command, atOnce)
		for i := range commands {
			commands[i] = next(tw.made)
			tw.made++
		}
		tw.both(func(m *Machine) { m.Apply(commands, tw.now, nil) })
		tw.mostAlone = tw.mostAlone.AtLeast(tw.alone.store.RecordsFootprint())
		tw.mostLaned = tw.mostLaned.AtLeast(tw.laned.store.RecordsFootprint())
	}
}

// pass has a barrier in each second, so that the time counts as one of service.
func (tw *laneTwins) pass(seconds int) {
	for range seconds + 1 {
		tw.now += command.Second
		tw.both(func(m *Machine) { m.Barrier(tw.now) })
	}
}

// shortLivedOf gives commands of one customer, or on keys, whose records end within two minutes.
// Calls last for over an hour, so that no list leads to them.
func shortLivedOf(kind string, customer int) func(i int) command.Command {
	return func(i int) command.Command {
		switch kind {
		case "receipts":
			return onAccount("th.end c%d %06d", customer, i)
		case "calls":
			return onAccount("th.begin c%d %06d", customer, i)
		}
		return parse(fmt.Sprintf("window w%06d 1 5 1", i))
	}
}

// What has ended in one lane must make room for what comes in another, or among the keys, and stay out of unused shares.
func TestLanesKeepNoMoreGarbageThanOneTable(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kinds      []string
		atOnce     int
		shareBytes int64
	}{
		{[]string{"receipts"}, 2, 0},
		{[]string{"receipts"}, 50, 0},
		{[]string{"calls"}, 2, 0},
		{[]string{"calls"}, 50, 0},
		{[]string{"receipts", "calls", "keys"}, 50, 0},
		{[]string{"receipts", "calls", "keys"}, 50, 520 << 10},
	} {
		config := capacity.Config{Chunks: 16, MaxMemoryBytes: 1 << 20}
		tw := newLaneTwins(t, config, 8, 8)
		if c.shareBytes > 0 {
			tw.both(func(m *Machine) { m.SetTenants(sharing(c.shareBytes, "unused")) })
		}
		for turn := range 24 {
			tw.send(600, c.atOnce, shortLivedOf(c.kinds[turn/2%len(c.kinds)], turn%8))
			tw.pass(4000)
		}
		if !tw.mostLaned.Within(tw.mostAlone.Plus(tw.mostAlone.Over(8))) {
			t.Errorf("with %+v the records take %v, and in one table %v", c, tw.mostLaned, tw.mostAlone)
		}
		tw.both(sweepAll)
		expectAlike(t, tw.laned, tw.alone, tw.now)
	}
}

func TestLanesAndKeysUseEachOthersMemory(t *testing.T) {
	t.Parallel()
	config := capacity.Config{Chunks: 16, MaxMemoryBytes: 4 << 30, OffHeap: true}
	tw := newLaneTwins(t, config, 8, 8)
	for turn, kind := range []string{"receipts", "receipts", "keys", "receipts", "receipts", "keys", "receipts"} {
		tw.send(30_000, 100, shortLivedOf(kind, turn))
		tw.pass(200)
		tw.both((*Machine).SweepAll)
	}
	const fixedBytes = 2 << 20 // the lanes' first segments, and their started pages
	if got, want := tw.laned.store.Table.ResidentBytes(), tw.alone.store.Table.ResidentBytes(); got > want+fixedBytes {
		t.Errorf("they have touched %d bytes, and one table %d", got, want)
	}
}

func TestLanesTakeNoRoomFromRecordsOfManySizes(t *testing.T) {
	t.Parallel()
	config := capacity.Config{Chunks: 1024, MaxMemoryBytes: 256 << 20, OffHeap: true}
	const lanes, customers = 4, 100
	tw := newLaneTwins(t, config, lanes, customers)
	tw.send(10_000, 100, func(i int) command.Command {
		level := strings.Repeat("l", 1+i/7%64)
		return onAccount("th.end c%d%s %0*d", i%customers, strings.Repeat("/"+level, i/3%4), 1+i%127, i)
	})
	if got, want := tw.laned.Footprint(), tw.alone.Footprint(); got != want {
		t.Errorf("with lanes the records count for %v, and without for %v", got, want)
	}
	more := tw.laned.store.Table.ResidentBytes() - tw.alone.store.Table.ResidentBytes()
	if most := config.LanesBytes(lanes); more > most || more < most/3 {
		t.Errorf("lanes have touched %d bytes more, and may touch %d", more, most)
	}
}

func TestNewTenantsAreCountedWhileLanesRun(t *testing.T) {
	t.Parallel()
	tw := newLaneTwins(t, capacity.Config{Chunks: 256}, 4, 30)
	next := func(i int) command.Command { return onAccount("th.end c%d %d", i%30, i) }
	tw.laned.SetTenants(sharing(1<<20, "c1"))
	tw.send(3000, 100, next)
	tw.pass(200)
	tw.laned.SetTenants(sharing(1<<20, "c2", "c1/"))
	steps := 0
	for ; tw.laned.store.Census.Recount != nil; steps++ {
		tw.send(100, 100, next)
		tw.laned.store.Census.RecountSome()
	}
	if expectLedgerOfTable(t, tw.laned); steps < 8 {
		t.Errorf("the count took only %d steps", steps)
	}
}

func TestAccountsInLanesCrowdTheirChunk(t *testing.T) {
	t.Parallel()
	l := newLanes(withLanes(capacity.Config{Chunks: 1024, MaxMemoryBytes: 128 << 20, MaxSnapshotBytes: 2 << 20}, 4))
	l.m.SetTenants(sharing(600<<10, "a", "b"))
	tried := 0
	inChunk := func(prefix string) command.Command {
		for {
			tried++
			name := fmt.Sprintf("%s%058d", prefix, tried)
			if l.m.ChunkOf(&entry.Entry{Kind: record.KindAccount, Key: []byte(name + "/")}) == 7 {
				return onAccount("th.account set %s", name)
			}
		}
	}
	// They have been admitted elsewhere.
	crowd := func(prefix string, eighths int64) {
		for until := l.m.store.Table.ChunkBytes(7) + eighths*l.m.store.Census.Crowds.EighthBytes; l.m.store.Table.ChunkBytes(7) < until; {
			l.m.Apply([]command.Command{inChunk(prefix), inChunk(prefix), inChunk(prefix), inChunk(prefix)}, epoch, nil)
		}
	}
	crowd("other", 5)
	if l.do(inChunk("a")).Code() != 0 {
		t.Fatal("a tenant that has nothing in the chunk is refused")
	}
	crowd("a", 2)
	if a, b := l.do(inChunk("a")), l.do(inChunk("b")); a.Code() != command.CodeOOM || b.Code() != 0 {
		t.Errorf("the tenant that has crowded it gets %v, and another %v", a, b)
	}
}

func TestLanesShedTheCustomersOfAnotherGroup(t *testing.T) {
	t.Parallel()
	tw := newLaneTwins(t, capacity.Config{Chunks: 16}, 5, 4000)
	ownership, _ := slot.NewOwnership(slot.Store{Name: "s"}, slot.Part(0, 2))
	ownership.Version, ownership.Children = 2, []slot.Child{{Born: 1, State: slot.Released, Ranges: slot.Set{slot.Part(1, 2)}}}
	tw.both(func(m *Machine) {
		m.SetOwnership(ownership)
		for m.Summary().Shedding {
			m.Sweep()
		}
	})
	expectAlike(t, tw.laned, tw.alone, tw.now)
	var replies [2][]string
	for i, m := range []*Machine{tw.alone, tw.laned} {
		commands := []command.Command{}
		for customer := range 40 {
			commands = append(commands, onAccount("th.end c%d x", customer))
		}
		m.Apply(commands, tw.now, func(_ int, r command.Reply) { replies[i] = append(replies[i], r.String()) })
	}
	if !slices.Equal(replies[0], replies[1]) {
		t.Errorf("lanes answer %v, and one table %v", replies[1], replies[0])
	}
}

func TestAnUpdateReachesTheLanes(t *testing.T) {
	t.Parallel()
	tw := newLaneTwins(t, worldConfig, 3, 10)
	tw.both(func(m *Machine) { m.SetTenants(sharing(1<<20, "c1")) })
	tw.send(100, 20, shortLivedOf("receipts", 1))
	tw.alone.TakeChanges()
	tellAccounts(t, tw.alone, "2000 th.tier set pro calls 1 => OK\n2000 th.account set c2 tier pro => OK\n2000 th.account set c3 suspended yes => OK\n2000 th.account del c3 => 1\n90000\n90000 th.end c1 x => ")
	if err := updateFrom(tw.alone, tw.laned); err != nil {
		t.Fatal(err)
	}
	tw.now = at(90_000)
	tw.send(20, 20, func(i int) command.Command { return onAccount("th.begin c2 %d", i) })
	tw.both((*Machine).SweepAll)
	expectAlike(t, tw.laned, tw.alone, tw.now)
}

func TestDamageInALaneFailsTheMachine(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(m *Machine){
		"its clock": func(m *Machine) { m.store.Lanes.All[1].Clock ^= 1 << 40 },
		"a record": func(m *Machine) {
			var key table.Key
			home := m.store.Lanes.HomeOf([]byte("c1/"))
			home.Hash(&key, record.SpaceAccounts, []byte("c1/"))
			home.Get(&key)[9] ^= 1
		},
	} {
		tw := newLaneTwins(t, worldConfig, 3, 10)
		damage(tw.laned)
		err := tw.laned.Guard(func() { tw.send(8, 8, shortLivedOf("receipts", 1)) })
		if _, isDamage := errors.AsType[table.Damage](err); !isDamage {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// hazard is a crew under which a record is damaged only while the lanes run.
type hazard struct {
	capacity.SerialCrew
	record []byte
}

func (h hazard) Run(loads []int, work func(lane int)) {
	h.record[9] ^= 1
	h.SerialCrew.Run(loads, work)
	h.record[9] ^= 1
}

// The lane may have stopped halfway through a command, so the loop must not run that again.
func TestDamageThatOnlyALaneMeetsFailsTheMachine(t *testing.T) {
	t.Parallel()
	tw := newLaneTwins(t, worldConfig, 3, 10)
	var key table.Key
	home := tw.laned.store.Lanes.HomeOf([]byte("c1/"))
	home.Hash(&key, record.SpaceAccounts, []byte("c1/"))
	tw.laned.Applier.ahead.crew = hazard{record: home.Get(&key)}
	err := tw.laned.Guard(func() { tw.send(8, 8, shortLivedOf("receipts", 1)) })
	if _, isDamage := errors.AsType[table.Damage](err); !isDamage {
		t.Errorf("the machine says %v", err)
	}
}

func TestRunningAheadDoesNotAllocate(t *testing.T) {
	config := capacity.Config{Chunks: 16, OffHeap: true, Lanes: 4, Crew: capacity.SerialCrew{}}
	m := NewMachine(config)
	defer m.Close()
	var commands []command.Command
	for i := range 100 {
		apply(m, onAccount("th.account set c%d", i), epoch)
		commands = append(commands, onAccount("th.charge c%d/key", i))
	}
	before := m.Summary().RanAhead
	allocations := testing.AllocsPerRun(100, func() { m.Apply(commands, epoch, nil) })
	if allocations > 0 || m.Summary().RanAhead == before {
		t.Errorf("%v allocations a batch, and %d commands have run ahead", allocations, m.Summary().RanAhead-before)
	}
}
