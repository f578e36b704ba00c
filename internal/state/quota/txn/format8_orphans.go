package txn

import (
	"maps"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// spoiledSets has, by key, the generation of a set that was dropped while another could still get it.
type spoiledSets map[string]uint64

// mostReportedOrphans keeps a client from flooding the log.
const mostReportedOrphans = 100

// noteDrop is for a set that is about to be dropped. After a step, one of the command's own time has only the holds that it disowns.
func (t *Txn) noteDrop(c *record.Cell) {
	if !t.store.Holds.SetsWithoutStep() || !c.Holds.Borrowed || c.Holds.Generation <= uint64(c.Now) || t.DraftValues != nil || !setsWithoutAnyStep(t.Writing) {
		return
	}
	if t.Spoiled == nil {
		t.Spoiled = spoiledSets{}
	}
	t.Spoiled[string(c.Key.Name)] = c.Holds.Generation
}

// noteNewSet is for a set that has just been given its generation.
func (t *Txn) noteNewSet(c *record.Cell) {
	if len(t.Spoiled) == 0 || len(t.Spoiled) > mostReportedOrphans || t.ReportOrphans == nil {
		return
	}
	if t.Spoiled[string(c.Key.Name)] == c.Holds.Generation {
		t.ReportOrphans(c.Key.Name)
	}
}

// ForgetEndedSets keeps only the generations that a counter has, or can still get.
func (t *Txn) ForgetEndedSets() {
	maps.DeleteFunc(t.Spoiled, func(key string, generation uint64) bool {
		return generation <= uint64(t.store.Clock) && t.store.ValueOf([]byte(key)).Holds.Generation != generation
	})
}

// RebuildSpoiledSets gives each of those counters the tree that a load would. It reads the whole table, if there is any such.
func (t *Txn) RebuildSpoiledSets() {
	if len(t.Spoiled) == 0 {
		return
	}
	recorded := t.holdsOfSpoiledSets()
	for key, generation := range t.Spoiled {
		var c record.Cell
		t.store.Hash(&t.store.PartKey, record.SpaceKeys, []byte(key))
		if t.store.Load(&c, &t.store.PartKey); c.Holds.Generation != generation || c.Deadline() <= t.store.Clock {
			continue
		}
		c.Balance = t.store.BalanceWithHolds(&c.Value)
		t.store.Deadlines.Free(&c.Holds.Tree)
		for _, h := range recorded[key] {
			if c.Owns(h, c.Now) {
				t.store.Deadlines.Enter(&c.Holds, h)
				c.Balance = c.Balance.Sub(int128.Of(h.Amount))
			}
		}
		t.store.Deadlines.Review(&c.Holds)
		t.store.Save(&c)
	}
	t.Spoiled = nil
}

// holdsOfSpoiledSets lists, by key, what the records of holds say of those counters.
func (t *Txn) holdsOfSpoiledSets() map[string][]record.Hold {
	holds := map[string][]record.Hold{}
	note := func(key []byte, h record.Hold) {
		if generation, spoiled := t.Spoiled[string(key)]; spoiled && h.Generation == generation {
			holds[string(key)] = append(holds[string(key)], h)
		}
	}
	visit := func(space table.Space, name, b []byte) {
		switch {
		case space == record.SpaceHolds && !record.IsPageName(name):
			key, _ := record.SplitHoldName(name)
			note(key, record.DecodeHold(b))
		case space == record.SpaceOnce:
			record := record.DecodeRemembered(b)
			for budget := range record.HeldBudgets {
				note(t.store.IDs.KeyOfDraw(budget), budget.Hold(record.End()))
			}
		}
	}
	t.store.WalkAll(visit)
	return holds
}

// setsWithoutAnyStep is for format 8. The step of any one op holds for the whole command.
func setsWithoutAnyStep(p command.Parts) (replaces bool) {
	if p[0].Kind == command.KindCommit {
		return false
	}
	for op := range p.Ops {
		if stepInAnyFormat(op) != 0 {
			return false
		}
		replaces = replaces || op.Kind == command.KindSet && !op.Flags.Any(command.FlagNX|command.FlagAt)
	}
	return replaces
}
