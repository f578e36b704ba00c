package checkpoint

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func sideBySide(n int, work func(int) error) error {
	var g errgroup.Group
	for i := range n {
		g.Go(func() error { return work(i) })
	}
	return g.Wait()
}

// Half of the holds lose their keys, so the merge must have seen every owner before it comes to them.
func TestThreadsArriveAtTheSameState(t *testing.T) {
	t.Parallel()
	var merged []Name
	for _, threads := range []int{1, 3, 4} {
		h, runs := newHistory(1), 0
		h.threads, h.each = threads, func(n int, work func(int) error) error {
			runs++
			return sideBySide(n, work)
		}
		n := newNode(t, h)
		for _, kind := range []command.Kind{command.KindSet, command.KindReserve, command.KindDel} {
			for key := range 100 {
				op := command.Op{Kind: kind, Key: fmt.Append(nil, key), Hold: []byte("h"), N: 5, TTLMs: 100_000}
				if kind != command.KindDel || key%2 == 0 {
					n.machine.Apply([]command.Command{op.Append(nil)}, epoch, nil)
				}
			}
			n.follow(h.write().last())
		}
		m := newMerge(n.View(), n.View().Head)
		for m.late = true; !m.committed; {
			check(t, m.step(n.manager.reader, 1))
		}
		if merged = append(merged, n.reopened().View().Merged); merged[0] != n.View().Merged || (runs > 0) != (threads > 1) || n.View().Head.Size.Dependents == 0 {
			t.Errorf("with %d threads it made %d runs, and the checkpoints are %v", threads, runs, merged)
		}
	}
}

// A stream that resumes makes its bundle again, in steps of another size.
func TestADonorsThreadsMakeTheSameBundleInAnySteps(t *testing.T) {
	t.Parallel()
	h, runs := newHistory(1), 0
	h.threads, h.each = 4, func(n int, work func(int) error) error {
		runs++
		return sideBySide(n, work)
	}
	n := newNode(t, h)
	for range 8 {
		n.follow(h.write().last())
	}
	want := Want{End: n.Chunks, Until: n.View().Head.ID}
	inSteps := func(r *Reader, stepBytes int64) (bundle []byte) {
		bundler, err := r.BeginBundle(want, 1<<20)
		for err == nil && bundle == nil {
			bundle, _, err = bundler.Step(stepBytes)
		}
		check(t, err)
		return slices.Clone(bundle)
	}
	alone := n.NewReader()
	alone.threads, runs = 1, 0
	plain := inSteps(alone, 1)
	for _, stepBytes := range []int64{1, 100, 1 << 30} {
		if !bytes.Equal(inSteps(n.NewDonorsReader(), stepBytes), plain) || runs == 0 {
			t.Errorf("in steps of %d bytes, and after %d runs, it differs from one thread's", stepBytes, runs)
		}
	}
}
