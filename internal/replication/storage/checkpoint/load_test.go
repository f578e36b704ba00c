package checkpoint

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// Half of the holds are settled. Their tombstones go in with the owners, and the open ones after those.
func TestTombstonesAreLoadedOnceAndEnd(t *testing.T) {
	t.Parallel()
	h := newHistory(1)
	n := newNode(t, h)
	for _, kind := range []command.Kind{command.KindSet, command.KindReserve, command.KindSettle} {
		for key := range 100 {
			op := command.Op{Kind: kind, Key: fmt.Append(nil, key), Hold: []byte("h"), N: 5, TTLMs: 100_000}
			if kind != command.KindSettle || key%2 == 0 {
				n.machine.Apply([]command.Command{op.Append(nil)}, epoch, nil)
			}
		}
	}
	n.follow(h.write().last())
	sums := func(m *quota.Machine) (all, ofTombstones uint64) {
		for chunk := range n.Chunks {
			var entries []byte
			for copier, done := m.Copy(chunk), false; !done; {
				entries, done = copier.Step(entries)
			}
			f := n.newFold()
			f.begin(entry.FilterForChunks(m.Moment()), 0)
			check(t, f.addLayer(entries, true))
			all += m.Digester().Entries(f.entries)
			tombstones, _ := entry.SiftTombstones(nil, entries)
			ofTombstones += m.Digester().Entries(tombstones)
		}
		return all, ofTombstones
	}
	loaded := n.reopened().machine
	want, ofTombstones := sums(n.machine)
	if got, _ := sums(loaded); got != want || ofTombstones == 0 || loaded.SavedBytes() != n.machine.SavedBytes() {
		t.Fatalf("it has loaded %+v of %+v, with the sum %x for %x", loaded.SavedBytes(), n.machine.SavedBytes(), got, want)
	}
	for _, m := range []*quota.Machine{n.machine, loaded} {
		m.Barrier(epoch + 60*command.Second)
		m.SweepAll()
	}
	if loaded.SavedBytes() != n.machine.SavedBytes() {
		t.Errorf("after their end it has %+v, and not %+v", loaded.SavedBytes(), n.machine.SavedBytes())
	}
}
