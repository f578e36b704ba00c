package quota

import (
	"bytes"
	"flag"
	"maps"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

var seeds = flag.Int("seeds", 12_000, "how many random cases the property tests try")

// busyReplica sweeps, cuts, merges, and restarts from what it has saved, all at
// random. Its disk is a map for each chunk, which it knows only from the Changes.
type busyReplica struct {
	*Machine
	t     *testing.T
	w     *world
	disk  []map[string][]byte
	at    entry.Moment
	since []event // the last cut

	restarts int
}

func newBusyReplica(t *testing.T, w *world) *busyReplica {
	r := &busyReplica{Machine: NewMachine(worldConfig), t: t, w: w}
	for range worldConfig.SavedChunks() {
		r.disk = append(r.disk, map[string][]byte{})
	}
	return r
}

func (r *busyReplica) cut() {
	r.at, r.since = r.Moment(), nil
	taken := r.TakeChanges()
	if spareBytes, intact := taken.ListCopied(len(r.disk)); spareBytes < 0 || !intact {
		panic("the copied outcomes are damaged, or larger than they were counted")
	}
	acknowledged, filter := entry.NewAcknowledged(r.at), entry.FilterForChanges(r.at)
	for _, block := range taken.Blocks {
		for len(block) > 0 {
			var name, value []byte
			_, name, value, block = changes.Cut(block)
			acknowledged.Note(name, value)
		}
	}
	for _, block := range taken.Blocks {
		for len(block) > 0 {
			chunk, name, value, rest := changes.Cut(block)
			if block = rest; !acknowledged.Has(name) {
				r.disk[chunk][string(name)] = filter.Append(nil, name, value)
			}
		}
	}
	r.Recycle(taken)
}

// read passes the disk through a filter, and may leave it as that leaves it.
func (r *busyReplica) read(filter *entry.Filter, merge bool) state {
	s := state{r.at, make([][]byte, len(r.disk))}
	for chunk, saved := range r.disk {
		for _, key := range slices.Sorted(maps.Keys(saved)) {
			name, value, _ := entry.Cut(saved[key])
			left := filter.Append(nil, name, value)
			if s.chunks[chunk] = append(s.chunks[chunk], left...); merge && left == nil {
				delete(saved, key)
			} else if merge {
				saved[key] = left
			}
		}
	}
	return s
}

func (r *busyReplica) restart() {
	r.restarts++
	r.Machine = restore(r.t, worldConfig, r.read(entry.FilterForChunks(r.at), false))
	for _, e := range r.since {
		e.applyTo(r.Machine)
	}
}

func TestCleanupIsInvisible(t *testing.T) {
	t.Parallel()
	restarts := 0
	for seed := range worldSeeds(*seeds / 40) {
		w := newWorld(seed)
		still, busy := NewMachine(worldConfig), newBusyReplica(t, w)
		for range 400 {
			e, before := w.event(), busy.ChangedBytes()
			if want, got := e.applyTo(still), e.applyTo(busy.Machine); !bytes.Equal(want, got) {
				t.Fatalf("seed %d: %v gave %v, and %v on a replica that never cleans up", seed, e.command, got, want)
			}
			if added := busy.ChangedBytes() - before; e.command != nil && added > int64(price.MaxChangeBytes(e.command.Decoded())) {
				t.Fatalf("seed %d: %v made %d bytes of changes", seed, e.command, added)
			}
			if added := busy.ChangedBytes() - before; e.command != nil && added > int64(itemizedAsIfLarge(e.command)) {
				t.Fatalf("seed %d: %v made %d bytes of changes, which is more than its parts can", seed, e.command, added)
			}
			if busy.since = append(busy.since, e); e.command == nil && w.IntN(2) == 0 || w.IntN(40) == 0 {
				busy.cut()
				want, got := stateOf(still), busy.read(entry.FilterForState(busy.at), w.IntN(3) == 0)
				if !slices.Equal(digests(t, got), digests(t, want)) {
					t.Fatalf("seed %d: saved %v\nbut the state at the cut was %v", seed, entries(got), entries(want))
				}
				half := worldConfig.Chunks
				if most := busy.SavedBytes(); size(got.chunks[:half]) > most.Owners || size(got.chunks[half:]) > most.Dependents {
					t.Fatalf("seed %d: %v takes more than %+v", seed, entries(got), most)
				}
			}
			for w.IntN(3) == 0 {
				busy.Sweep()
			}
			if w.IntN(30) == 0 {
				busy.restart()
			}
		}
		restarts += busy.restarts
	}
	if restarts == 0 {
		t.Error("there was no restart")
	}
}

func size(chunks [][]byte) int64 { return int64(len(slices.Concat(chunks...))) }

func TestSweepingReclaimsEverything(t *testing.T) {
	for seed := range worldSeeds(100) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		empty := m.Footprint()
		for range 200 {
			w.event().applyTo(m)
		}
		for _, line := range []string{"mdel a b c d", "plan del a", "plan del b"} {
			apply(m, parse(line), w.stamp())
		}
		m.Barrier(at(w.nowMs + 1<<62/int64(command.Millisecond)))
		sweepAll(m)
		if m.Sessions() != 0 || m.Keys() != 0 || m.Footprint() != empty {
			t.Fatalf("seed %d: %d sessions and %d keys remain, taking %+v", seed, m.Sessions(), m.Keys(), m.Footprint())
		}
	}
}
