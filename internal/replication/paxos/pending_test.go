package paxos

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// naiveSet compares every command with every other.
type naiveSet []*Batch

func (w naiveSet) clean(b *Batch) (clean Bits) {
	var before []command.Command
	for _, earlier := range w {
		if earlier.barrier() {
			return Bits{}
		}
		for i := range earlier.Len() {
			before = append(before, earlier.Command(i))
		}
	}
	for i := range b.Len() {
		if !slices.ContainsFunc(before, func(c command.Command) bool { return command.Conflicts(c, b.Command(i)) }) {
			clean.set(i)
		}
		before = append(before, b.Command(i))
	}
	return clean
}

func randomBatch(rng *rand.Rand, keys int) *Batch {
	if rng.IntN(50) == 0 {
		return batchOf(Routine)
	}
	commands := make([]command.Command, 1+rng.IntN(8))
	for i := range commands {
		key := rng.IntN(keys)
		kinds := []command.Kind{command.KindGet, command.KindGet, command.KindAdd, command.KindAdd, command.KindDebit}
		commands[i] = commandOn(kinds[rng.IntN(len(kinds))], strconv.Itoa(key))
		if rng.IntN(8) == 0 {
			commands[i] = slices.Concat(command.AppendGroup(nil, command.KindAll, 2),
				commandOn(command.KindDebit, strconv.Itoa(key)), commandOn(command.KindDebit, strconv.Itoa(key+1)))
		}
	}
	return batchOf(Ordinary, commands...)
}

func TestPendingSetAgreesWithComparingEveryPair(t *testing.T) {
	for _, keys := range []int{3, 40, 400} {
		rng := rand.New(rand.NewPCG(1, uint64(keys)))
		var w pendingSet
		var naive naiveSet
		for step := range 2000 {
			b := randomBatch(rng, keys)
			if got, want := w.admit(b), naive.clean(b); got != want {
				t.Fatalf("%d keys, step %d: clean %x, want %x", keys, step, got, want)
			}
			// Lanes settle independently, so batches leave in any order.
			for naive = append(naive, b); len(naive) > rng.IntN(30); {
				i := rng.IntN(len(naive))
				w.release(naive[i])
				naive = slices.Delete(naive, i, i+1)
			}
		}
	}
}

// Every key here wants one of the table's last cells, so that runs wrap round.
func TestPendingSetFindsKeysAfterTheirNeighboursLeave(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	var w pendingSet
	held := map[uint32]*Batch{}
	for range 20_000 {
		key := uint32(rng.IntN(24))<<20 | 0xfffff - uint32(rng.IntN(3))
		b := &Batch{description: description{uses: []use{use(key)<<3 | use(Write) | useLast}}}
		if clean := !w.admit(b).empty(); clean != (held[key] == nil) {
			t.Fatalf("key %x: clean is %v", key, clean)
		}
		if held[key] == nil {
			held[key] = b
		} else {
			w.release(b)
			w.release(held[key])
			delete(held, key)
		}
	}
}

func TestPendingSetThatFillsAndEmptiesKeepsItsTable(t *testing.T) {
	var w pendingSet
	burst, one := &Batch{}, batchOf(Ordinary, commandOn(command.KindAdd, "k"))
	for key := range use(20_000) {
		burst.uses = append(burst.uses, key*2654435761<<3|use(Write))
	}
	allocations := testing.AllocsPerRun(5, func() {
		for _, b := range []*Batch{burst, one} {
			w.admit(b)
			w.release(b)
		}
	})
	if allocations > 0 {
		t.Errorf("each burst took %v new tables", allocations)
	}
}

func TestPendingSetGivesBackWhatABurstTook(t *testing.T) {
	var w pendingSet
	burst, one := &Batch{}, batchOf(Ordinary, commandOn(command.KindAdd, "k"))
	for key := range use(100_000) {
		burst.uses = append(burst.uses, key*2654435761<<3|use(Write))
	}
	w.admit(burst)
	w.release(burst)
	for range 2048 {
		w.admit(one)
	}
	if w.used != 1 || len(w.cells) > 32 {
		t.Errorf("%d keys in %d cells", w.used, len(w.cells))
	}
}

func TestNothingIsCleanBesideABatchThatFoundNoRoom(t *testing.T) {
	var w pendingSet
	debit := func(key string) *Batch { return batchOf(Ordinary, commandOn(command.KindDebit, key)) }
	load, unlisted := &Batch{description: description{hashName: debit("k").hashName}}, debit("k")
	for key := range use(maxPendingKeys) {
		load.uses = append(load.uses, key*2654435761<<3|use(Write))
	}
	w.admit(load)
	first := w.admit(unlisted)
	w.release(load)
	if rival := w.admit(debit("k")); !first.empty() || !rival.empty() || len(w.cells) > 2*maxPendingKeys {
		t.Errorf("the votes are %x and %x, with %d cells", first, rival, len(w.cells))
	}
	if w.release(unlisted); w.admit(debit("other")).empty() {
		t.Error("it still counts after it is settled")
	}
}

func TestNoBatchWaitsForAWholeNewTable(t *testing.T) {
	const batchKeys = 256
	var w pendingSet
	batch := func(i int) *Batch {
		b := new(Batch)
		for key := range use(batchKeys) {
			b.uses = append(b.uses, (use(i*batchKeys)+key)*2654435761<<3|use(Write)|useLast)
		}
		return b
	}
	for i := range maxPendingKeys/batchKeys - 1 {
		cells, readied := len(w.cells), w.readied
		if clean := w.admit(batch(i)); clean.Count() != batchKeys {
			t.Fatalf("batch %d has %d clean", i, clean.Count())
		}
		if len(w.cells) != cells && len(w.cells)-readied > 16*batchKeys {
			t.Fatalf("batch %d went from %d cells to %d, of which %d were ready", i, cells, len(w.cells), readied)
		}
	}
	if !w.admit(batch(0)).empty() {
		t.Error("the first keys were lost on the way")
	}
}

// BenchmarkPendingSet gives the time for one use of a key, with so many others pending. A third are of hot keys.
func BenchmarkPendingSet(b *testing.B) {
	const batchUses = 128
	for _, pending := range []int{2048, 32768} {
		b.Run(strconv.Itoa(pending), func(b *testing.B) {
			rng, batches := rand.New(rand.NewPCG(3, 0)), make([]Batch, 4096)
			for i := range batches {
				for range batchUses {
					key := rng.Uint32()
					if rng.IntN(3) == 0 {
						key = key % 64 * 2654435761
					}
					batches[i].uses = append(batches[i].uses, use(key)<<useKeyShift|use(Write)|use(rng.IntN(2))*useLast)
				}
			}
			var w pendingSet
			for i := 0; b.Loop(); i++ {
				if w.admit(&batches[i%len(batches)]); i >= pending/batchUses {
					w.release(&batches[(i-pending/batchUses)%len(batches)])
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchUses), "ns/op")
		})
	}
}
