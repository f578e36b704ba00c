package quota

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

func snapshotBytes(m *Machine) int64 { return size(snapshot(m).chunks) }

func TestEstimatesAreUpperBounds(t *testing.T) {
	t.Parallel()
	for seed := range worldSeeds(*seeds / 50) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 300 {
			e, before := w.event(), m.Footprint()
			if e.command == nil {
				e.applyTo(m)
				if bytes := snapshotBytes(m); bytes > before.SnapshotBytes+min(feedEntryBytes(m), worldConfig.FeedBytes) {
					t.Fatalf("seed %d: the snapshot has %d bytes, more than %+v", seed, bytes, before)
				}
				m.Sweep()
				continue
			}
			need, records := m.finder.Find(nil, e.command, e.stamp).Greatest(), m.store.RecordsFootprint()
			reply := e.applyTo(m)
			if after, most := m.Footprint(), maxGrowth(e.command); !after.Within(before.Plus(most)) {
				t.Fatalf("seed %d: %v grew %+v to %+v, by more than %+v", seed, e.command, before, after, most)
			}
			if need <= store.NeedRenewal && m.store.RecordsFootprint().SnapshotBytes > records.SnapshotBytes {
				t.Fatalf("seed %d: %v took room that it was said not to need", seed, e.command)
			}
			if reply.Code() != command.CodeSessionExpired && len(reply) > price.MaxReplyBytes(unnumbered(e.command).Decoded().Parts) {
				t.Fatalf("seed %d: %v has a reply of %d bytes", seed, e.command, len(reply))
			}
		}
	}
}

var smallConfig = capacity.Config{Chunks: 4, MaxMemoryBytes: 1 << 20, MaxSnapshotBytes: 256 << 10}

// fill makes counters until the machine refuses, and returns how many.
func fill(m *Machine) (keys int) {
	for ; ; keys++ {
		c := command.Op{Kind: command.KindAdd, Key: benchKey(keys), N: 1}.Append(nil)
		if !admits(m, c) {
			return keys
		}
		apply(m, c, epoch)
	}
}

func TestAFullMachineServesItsKeys(t *testing.T) {
	m := NewMachine(smallConfig)
	keys, old := fill(m), string(benchKey(0))
	if capacity := smallConfig.Capacity(len(old)); int64(keys) < capacity || int64(keys) > capacity+1 {
		t.Errorf("%d keys fitted, and Capacity says %d", keys, capacity)
	}
	for line, want := range map[string]bool{
		"debit OLD 1": true, "0#1/0 add OLD 1": true, "set OLD 5 100": true, "get new": true, "del new": true,
		"debit new 1": true, "take new 0 5 10": true, "set new 1 xx": true, "settle OLD h 1": true,
		"add new 1": false, "take new 1 5 10": false, "debit new 1 force": false, "reserve OLD h 1 10": false,
		"once id 10 debit OLD 1": false, "all debit OLD 1, window new 1 5 10": false, "0#1/0 multi get OLD; incrby new 1": false,
	} {
		if got := admits(m, parse(strings.ReplaceAll(line, "OLD", old))); got != want {
			t.Errorf("Admit(%s) = %v", line, got)
		}
	}
	for i := range keys { // make every value as large as it can be
		key := benchKey(i)
		apply(m, command.Op{Kind: command.KindAdd, Key: key, N: math.MaxInt64}.Append(nil), epoch)
		apply(m, command.Op{Kind: command.KindExpire, Key: key, TTLMs: 1000}.Append(nil), epoch)
	}
	if bytes := snapshotBytes(m); bytes > smallConfig.MaxSnapshotBytes*15/16 {
		t.Errorf("the snapshot grew to %d bytes", bytes)
	}
	m.Barrier(at(1001))
	if sweepAll(m); m.Keys() != 0 || fill(m) != keys {
		t.Errorf("the room of expired keys did not come back")
	}
}

func TestScanAndConcurrentLoad(t *testing.T) {
	source := NewMachine(smallConfig)
	keys := fill(source)
	apply(source, parse(fmt.Sprintf("multi reserve %s h 1 50; del %s; once id 9 get k", benchKey(1), benchKey(0))), epoch)
	m := NewMachine(capacity.Config{Chunks: smallConfig.Chunks, OffHeap: true})
	defer m.Close()
	saved := snapshot(source)
	m.Resume(saved.at)
	var loaders sync.WaitGroup
	for i, chunk := range saved.chunks {
		if i == smallConfig.Chunks {
			loaders.Wait()
		}
		loaders.Go(func() {
			if err := m.Load(i, chunk); err != nil {
				t.Error(err)
			}
		})
	}
	loaders.Wait()
	seen, total := map[string]bool{}, 0
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		var found [][]byte
		cursor, found = m.Browser.Scan(cursor, 10)
		for _, key := range found {
			seen[string(key)], total = true, total+1
		}
	}
	if want := keys - 1; total != want || len(seen) != want || m.Keys() != int64(want) || seen[string(benchKey(0))] {
		t.Errorf("scanned %d keys, %d distinct, and counted %d; want %d", total, len(seen), m.Keys(), want)
	}
}

func TestLoadRefusesAnotherClustersChunks(t *testing.T) {
	source, m := NewMachine(smallConfig), NewMachine(smallConfig)
	fill(source)
	if m.SetSecrets(keyed.Secrets{}.Complete(keyed.Key{})); m.Load(0, snapshot(source).chunks[0]) == nil {
		t.Error("a chunk hashed with another seed was loaded")
	}
}

func TestApplyDoesNotAllocate(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1, OffHeap: true}) // for its large blocks of changes
	defer m.Close()
	var batch []command.Command
	for line := range strings.SplitSeq("add k 5|get k|debit k 1|take b 1 5 10|window w 1 5 10|reserve k h 1 9|settle k h 1|"+
		"all debit k 1, take b 1 5 10|mget k b|once id 1 incrby k 1|multi incrby j 1; expire j 5|0#1/0 add k 1", "|") {
		batch = append(batch, parse(line))
	}
	now := epoch
	if allocations := testing.AllocsPerRun(100, func() {
		now += 3 * command.Millisecond
		m.Apply(batch, now, nil)
		m.Barrier(now)
		m.Sweep()
	}); allocations != 0 {
		t.Errorf("%v allocations a batch", allocations)
	}
}

func maxGrowth(c command.Command) price.Footprint {
	_, inner, numbered := c.Numbering()
	if !numbered {
		return price.RecordsGrowth(c.Decoded().Parts)
	}
	return price.RecordsGrowth(inner.Decoded().Parts).Plus(price.EmptySession).Plus(price.EmptyPage).Plus(price.OutcomeGrowth(price.MaxReplyBytes(inner.Decoded().Parts)))
}

func TestCommandsAreFoundTogetherAsTheyAreAlone(t *testing.T) {
	w, m := newWorld(3), NewMachine(worldConfig)
	cmds, alone := make([]command.Command, 300), []room.Finding(nil)
	for i := range cmds {
		cmds[i] = w.command()
		w.event().applyTo(m)
	}
	for _, c := range cmds {
		alone = append(alone, m.finder.Find(nil, c, at(w.nowMs)))
	}
	found := 0
	m.FindEach(nil, cmds, at(w.nowMs), func(i int, f room.Finding) {
		if found++; !slices.Equal(f, alone[i]) {
			t.Errorf("%v has %v, and alone %v", cmds[i], f, alone[i])
		}
	})
	if found != len(cmds) {
		t.Errorf("%d were found", found)
	}
}
