package checkpoint

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// benchKeys make chunks as large as those of 20 million.
const benchKeys, benchChunks = 1_250_000, 64

// newBenchNode has an image of counters, buckets and windows, and twenty deltas that change half of them.
func newBenchNode(b *testing.B) *node {
	h := newHistory(1)
	h.scale, h.config = 8<<10, &quota.Config{Chunks: benchChunks, OffHeap: true, MaxMemoryBytes: 1 << 30}
	n := newNode(b, h)
	n.manager.ChangesBytes = 1 << 30
	save := func(keys []int, checkpoint bool) {
		for _, key := range keys {
			op := command.Op{Kind: []command.Kind{command.KindAdd, command.KindTake, command.KindWindow}[key%3], Key: fmt.Appendf(nil, "customer:%040d", key), N: 1}
			op.Limit, op.PeriodMs = 1000, 1<<30
			n.machine.Apply([]command.Command{op.Append(nil)}, epoch+command.Time(n.applied)*command.Time(time.Second), nil)
		}
		h.write()
		n.apply()
		n.cut(checkpoint)
		n.stepWhile(n.manager.merging)
	}
	save(h.Perm(benchKeys), true)
	for range 20 {
		save(h.Perm(benchKeys)[:benchKeys/30], false)
	}
	return n
}

func reportPerKey(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/benchKeys, "ns/key")
}

func BenchmarkLoad(b *testing.B) {
	n := newBenchNode(b)
	for b.Loop() {
		m := quota.NewMachine(*n.history.config)
		check(b, n.Load(m, inOrder))
		m.Close()
	}
	reportPerKey(b)
}

// BenchmarkFoldForAMerge leaves out the writing.
func BenchmarkFoldForAMerge(b *testing.B) {
	n := newBenchNode(b)
	for r := n.NewReader(); b.Loop(); {
		m := newMerge(n.View(), n.View().Head)
		for chunk := range n.Chunks {
			results, _ := r.foldRun(run{chunk, chunk + 1}, nil, m.fold)
			check(b, results[0].err)
		}
	}
	reportPerKey(b)
}
