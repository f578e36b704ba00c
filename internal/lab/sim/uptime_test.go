// The race detector makes these ten times slower, and the simulator is one
// goroutine. `make test-all` runs them without it.

//go:build !race

package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// A busy cluster's history is 2^32 extensions long after ten days. These runs begin
// just short of that, or of 2^31, on processes that have been up for years.
func TestAnOldClusterWeathersStorms(t *testing.T) {
	longtest.Mark(t)
	result := Campaign(func(seed uint64, trace io.Writer) Result {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(randomShape(rng), rng, trace)
		wrap := pick[uint64](rng, 1<<31, 1<<32, 1<<53)
		w.uptime = pick(rng, 1<<32*ms-300*ms, 30*365*24*time.Hour)
		return w.run(seed, func() {
			w.foundAt(wrap-1-rng.Uint64N(20), wrap-1-rng.Uint64N(4))
			w.stormAndHeal()
			for base := range w.oracle.digests {
				if base > wrap {
					w.reach("merged beyond the wrap")
				}
			}
			w.finish()
		})
	}, 1, *agedSeeds, 1)
	if len(result.Failures) > 0 || result.Reached["merged beyond the wrap"] < result.Seeds/2 {
		t.Fatalf("%v; %d merges were beyond the wrap", result.Failures, result.Reached["merged beyond the wrap"])
	}
}

// foundAt founds the cluster anew, as a restore does, from an empty state that took so many extensions and barriers.
func (w *world) foundAt(base, era uint64) {
	cut := checkpoint.Cut{ID: base, Cover: paxos.Cover{Base: base}.Encode(), Moment: entry.Moment{Era: era}, Checkpoint: true}
	for _, m := range w.machines {
		m.disk = disktest.NewMemory()
		b := m.bounds()
		store := must(checkpoint.Open(m.disk, checkpoint.Options{Chunks: b.Machine.SavedChunks(), Bytes: b.StateBytes}))
		must(0, store.Restore(cut, func(int) []byte { return nil }))
		must(0, store.Close())
		must(0, datadir.Found(m.disk, m.id, w.replicas, format.Supported.Oldest, w.rand.Uint64(), b.LogFileBytes))
		must(0, datadir.MarkFounded(m.disk, &m.marker))
	}
}

func (w *world) stormAndHeal() {
	for _, m := range w.machines {
		m.start()
	}
	s := &storm{world: w, clients: newClients(w)}
	s.rage(time.Second)
	s.clients.stopped = true
	w.healMajority()
	w.healAll()
}

var agedSeeds = flag.Int("aged-seeds", 100, "how many seeds the old cluster gets")
