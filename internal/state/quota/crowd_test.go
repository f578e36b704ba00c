package quota

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// A client has somehow learned which names share a chunk.
func TestNoChunkBecomesMoreThanASmallPartOfTheState(t *testing.T) {
	config := capacity.Config{Chunks: 1024, MaxMemoryBytes: 64 << 20, MaxSnapshotBytes: 2 << 20}
	set := func(name []byte) command.Command {
		return command.Op{Kind: command.KindSet, Key: name, N: 1 << 40}.Append(nil)
	}
	for _, c := range []struct {
		entry   func(name []byte) entry.Entry
		command func(name []byte) command.Command
	}{
		{func(name []byte) entry.Entry { return entry.Entry{Kind: record.KindCounter, Key: name} }, set},
		{func(name []byte) entry.Entry { return entry.Entry{Kind: record.KindHold, Key: []byte("k"), Hold: name} }, func(name []byte) command.Command {
			return command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: name, N: 1, TTLMs: 60_000}.Append(nil)
		}},
		{func(name []byte) entry.Entry { return entry.Entry{Kind: record.KindOnce, Key: name} }, func(name []byte) command.Command {
			return append(command.AppendOnce(nil, name, 60_000), set([]byte("k"))...)
		}},
	} {
		l, tried := newLanes(config), 0
		l.do(set([]byte("k")))
		next := func(inChunk bool) []byte {
			for {
				tried++
				name := fmt.Appendf(make([]byte, 240, 256), "%d", tried)
				if e := c.entry(name); (l.m.ChunkOf(&e)%config.Chunks == 7) == inChunk {
					return name
				}
			}
		}
		for l.do(c.command(next(true))).Code() != command.CodeOOM {
			if bytes := l.m.Footprint().SnapshotBytes; bytes > config.MaxSnapshotBytes/12 {
				t.Fatalf("one chunk has %d bytes of %v entries", bytes, c.entry(nil).Kind)
			}
		}
		if l.do(c.command(next(false))).Code() == command.CodeOOM || l.do(set([]byte("k"))).Code() == command.CodeOOM {
			t.Errorf("a chunk that is crowded with %v entries refuses what does not add to it", c.entry(nil).Kind)
		}
	}
}

// crowder makes up names that fall in one chunk.
type crowder struct {
	*lanes
	tried int
}

// At 64 MiB the commands in flight are as small a part of the bound as they get.
func newCrowder(t *testing.T, tenants ...string) *crowder {
	c := &crowder{lanes: newLanes(capacity.Config{Chunks: 1024, MaxMemoryBytes: 128 << 20, MaxSnapshotBytes: 64 << 20, OffHeap: true})}
	t.Cleanup(c.m.Close)
	if tenants != nil {
		c.m.SetTenants(sharing(8<<20, tenants...))
	}
	return c
}

func (c *crowder) name(kind record.Kind, prefix string) string {
	for {
		c.tried++
		if name := fmt.Append(nil, prefix, c.tried); c.m.ChunkOf(&entry.Entry{Kind: kind, Key: name}) == 7 {
			return string(name)
		}
	}
}

// crowd has every proposer admit all the long values that it will, until none does.
func (c *crowder) crowd(prefix string) (names []string) {
	next := func() command.Command {
		names = append(names, c.name(record.KindCounter, prefix))
		return putting(c.m, epoch, names[len(names)-1], make([]byte, 16<<10), 0)
	}
	for c.flood(next) > 0 {
		c.land()
	}
	return names
}

func (c *crowder) isRefused(prefix string) bool {
	return c.do(parse("add "+c.name(record.KindCounter, prefix)+" 1")).Code() == command.CodeOOM
}

func TestATenantThatCrowdsAChunkHurtsOnlyItself(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"a:", "common:"} {
		c := newCrowder(t, "a:", "b:")
		names := c.crowd(prefix)
		if !c.isRefused(prefix) || c.isRefused("b:") {
			t.Errorf("after %q has crowded a chunk, it is not the only one to be refused", prefix)
		}
		large := c.name(record.KindCounter, "b:")
		if c.do(putting(c.m, epoch, large, make([]byte, 40<<10), 0)).Code() == command.CodeOOM {
			t.Errorf("after %q has crowded a chunk, another's large value is refused", prefix)
		}
		names = append(names, large)
		// The counts must follow a change of the tenants, and of who has the chunk.
		c.m.SetTenants(sharing(8<<20, "b:", "a:"))
		c.m.SweepAll()
		for c.m.store.Census.Recount != nil {
			c.m.store.Census.RecountSome()
		}
		if !c.isRefused(prefix) || c.isRefused("b:") {
			t.Errorf("after the tenants have changed, %q is not the only one to be refused", prefix)
		}
		for _, name := range names {
			c.do(parse("del " + name))
		}
		c.m.SweepAll()
		if c.crowd("b:"); c.isRefused(prefix) || !c.isRefused("b:") {
			t.Errorf("after %q has left the chunk to another, that is not the only one to be refused", prefix)
		}
	}
}

// crowdedByFive returns a store in which five tenants have filled a chunk, and a sixth has nothing.
func crowdedByFive(t *testing.T) *crowder {
	tenants := []string{"a:", "b:", "c:", "d:", "e:", "victim:"}
	c := newCrowder(t, tenants...)
	for _, prefix := range tenants[:5] {
		c.crowd(prefix)
	}
	return c
}

func TestTenantsThatCrowdAChunkTogetherHurtOnlyThemselves(t *testing.T) {
	t.Parallel()
	c := crowdedByFive(t)
	// A full share of such counters would put about 100 in each chunk.
	for i := range 200 {
		if c.isRefused("victim:") {
			t.Fatalf("a tenant with %d keys gets OOM", i)
		}
		if i%10 == 0 {
			c.m.Barrier(epoch)
		}
	}
	if c.do(parse("once "+c.name(record.KindOnce, "victim:")+" 999 add victim:k 1")).Code() == command.CodeOOM {
		t.Error("its id gets OOM")
	}
}

// Every tenant takes all that it can, with large values and then with small ones, and keeps on through many eras.
func TestWhatIsKeptForTenantsLeavesAChunkSmall(t *testing.T) {
	t.Parallel()
	var tenants []string
	for i := range 40 {
		tenants = append(tenants, fmt.Sprint("t", i, ":"))
	}
	c := newCrowder(t)
	c.m.SetTenants(sharing(1<<20, tenants...))
	for _, prefix := range tenants {
		c.crowd(prefix)
	}
	for range 6 {
		for _, prefix := range tenants {
			c.flood(func() command.Command {
				return putting(c.m, epoch, c.name(record.KindCounter, prefix), make([]byte, 500), 0)
			})
		}
		c.land()
		c.m.Barrier(epoch)
		c.m.Barrier(epoch)
	}
	if bytes, most := c.m.store.Table.ChunkBytes(7), (store.FullAt+2+2)*c.m.store.Census.Crowds.EighthBytes; bytes > most {
		t.Errorf("the chunk has %d bytes, and should have at most %d", bytes, most)
	}
}

func TestTenantsThatCrowdAChunkTogetherLeaveRoomForALargeValue(t *testing.T) {
	t.Parallel()
	c := crowdedByFive(t)
	knownbug.Expect(t, "K45", "a tenant with an empty share gets OOM", func() error {
		if c.do(putting(c.m, epoch, c.name(record.KindCounter, "victim:"), make([]byte, 40<<10), 0)).Code() == command.CodeOOM {
			return errors.New("a tenant with an empty share gets OOM")
		}
		return nil
	})
}

func TestAFullChunkStillRepeatsItsIDs(t *testing.T) {
	t.Parallel()
	c := newCrowder(t)
	once := parse("once " + c.name(record.KindOnce, "") + " 999999 incrby k 1")
	first := c.do(once).String()
	for c.do(putting(c.m, epoch, c.name(record.KindCounter, ""), make([]byte, 16<<10), 0)).Code() != command.CodeOOM {
	}
	if again := c.do(once).String(); again != first {
		t.Errorf("an id that gave %s now gives %s", first, again)
	}
}

func TestChunksAreLimitedByTheSmallestReplica(t *testing.T) {
	t.Parallel()
	c, least := newCrowder(t), price.Footprint{MemoryBytes: 8 << 20, SnapshotBytes: 8 << 20}
	c.m.Confine(least)
	for _, a := range c.admissions {
		a.Confine(least)
	}
	if c.crowd(""); c.m.store.Table.ChunkBytes(7) > least.SnapshotBytes/7 {
		t.Errorf("one chunk has %d bytes", c.m.store.Table.ChunkBytes(7))
	}
}
