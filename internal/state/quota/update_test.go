package quota

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// changesOf folds what a machine has changed since they were last taken, as a delta does.
func changesOf(m *Machine) [][]byte {
	last := make([]map[string][]byte, m.store.Config.SavedChunks())
	for chunk := range last {
		last[chunk] = map[string][]byte{}
	}
	taken := m.TakeChanges()
	taken.ListCopied(len(last))
	for _, block := range taken.Blocks {
		for len(block) > 0 {
			chunk, name, value, rest := changes.Cut(block)
			last[chunk][string(name)], block = value, rest
		}
	}
	chunks, filter := make([][]byte, len(last)), entry.FilterForChanges(m.Moment())
	for chunk, values := range last {
		for _, name := range slices.Sorted(maps.Keys(values)) {
			chunks[chunk] = filter.Append(chunks[chunk], []byte(name), values[name])
		}
	}
	return chunks
}

// derivedOf describes what no entry holds.
func derivedOf(m *Machine, keys int) string {
	m.SweepAll()
	return fmt.Sprint(budgetsOf(m, keys), m.store.Usage(record.SpaceKeys).Records, m.store.Usage(record.SpaceOnce), m.store.RemovedKeys, m.store.Census.Opaque, m.store.Census.Turnovers, m.store.Census.DatedBuckets, m.store.Census.Slidings,
		m.store.Census.BudgetDraws, m.store.IDs.PlanSum.Load(), len(m.store.Advances.Trees), m.store.Deadlines.Usage().Leaves, m.store.Deadlines.Usage().Boxes, m.store.Lapses.JointHolds.Count, m.sessions.SnapshotBytes, m.store.Claims.Footprint)
}

// updateAfterAGap has a machine miss a part of a random history. Once it is updated, it must be like one that has missed nothing.
func updateAfterAGap(t *testing.T, seed uint64) error {
	w := newBatchedWorld(seed + firstSeedWithPlans*min(seed%4, 1))
	live, behind := NewMachine(worldConfig), NewMachine(worldConfig)
	defer live.Close()
	defer behind.Close()
	f := pick(w.world, format.Eight, format.Nine, format.Nine)
	for _, m := range []*Machine{live, behind} {
		m.SetFormat(f)
		m.SetTenants(sharing(1000, "a", "b", "h"))
	}
	for range 3 {
		shared, missed := w.IntN(40), w.IntN(pick(w.world, 4, 15, 60))
		cutAt := w.IntN(shared + 1)
		for i := range shared + missed {
			if i == cutAt {
				live.TakeChanges()
			}
			e := w.event()
			if seed%5 == 0 && w.IntN(4) == 0 {
				e.command = w.listCommit(live, e.stamp)
			}
			if want := e.applyTo(live); i < shared && !slices.Equal(want, e.applyTo(behind)) {
				return fmt.Errorf("only the machine that has missed nothing answers %v with %v", e.command, want)
			}
			if len(live.txn.Spoiled) > 0 {
				return nil // it would differ from a loaded one too
			}
			if w.IntN(10) == 0 {
				pick(w.world, live, behind).SweepAll()
			}
		}
		if err := updateFrom(live, behind); err != nil {
			return err
		}
		whole := stateOf(live)
		if got := stateOf(behind); !slices.Equal(digests(t, got), digests(t, whole)) {
			return fmt.Errorf("it has %v\nand should have %v", entriesBeyond(got, whole), entriesBeyond(whole, got))
		}
		if got, want := derivedOf(behind, w.keys), derivedOf(live, w.keys); got != want {
			return fmt.Errorf("it has %s\nand should have %s", got, want)
		}
		expectLedgerOfTable(t, behind)
	}
	return nil
}

func TestAnUpdatedMachineIsLikeOneThatHasMissedNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 8) {
		if err := updateAfterAGap(t, seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func entriesBeyond(s, other state) []string {
	shared := entries(other)
	return slices.DeleteFunc(entries(s), func(line string) bool { return slices.Contains(shared, line) })
}

func (w *world) listCommit(m *Machine, stamp command.Time) command.Command {
	key := []byte(pick(w, "a", "b"))
	d := startOn(draft.New(), m, stamp, key)
	defer d.M.Store.Close()
	for range 1 + w.IntN(4) {
		w.editList(d, key)
	}
	commit, _ := d.Commit(nil, command.Op{Kind: command.KindDel, Key: key}.Append(nil), nil)
	return commit
}
