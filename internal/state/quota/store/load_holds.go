package store

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A saved state has its holds in the order of their hashes, and memory has them by their ends. To sort them
// in one by one would miss the cache at every step, and move most of the endings again and again. So a load
// gathers them, and sorts them once.

// smallTree is how many holds a counter takes at once, before the rest are gathered.
const smallTree = 16

// gatheredHolds are those that are off their counters' balances, and not yet in their trees.
type gatheredHolds struct {
	// counters is in the order in which they came, so that a load always lays its nodes out in the same way.
	counters []gatheredCounter
	byKey    map[string]int
}

type gatheredCounter struct {
	key   string
	holds []gatheredHold
}

type gatheredHold struct {
	deadline command.Time
	amount   int64
}

func (g *gatheredHolds) add(key []byte, h record.Hold) {
	i, known := g.byKey[string(key)]
	if !known {
		if g.byKey == nil {
			g.byKey = map[string]int{}
		}
		i, g.counters = len(g.counters), append(g.counters, gatheredCounter{key: string(key)})
		g.byKey[g.counters[i].key] = i
	}
	g.counters[i].holds = append(g.counters[i].holds, gatheredHold{h.Deadline, h.Amount})
}

func (g *gatheredHolds) count(key []byte) uint32 {
	if i, known := g.byKey[string(key)]; known {
		return uint32(len(g.counters[i].holds))
	}
	return 0
}

// enterLoaded puts a hold in its counter's tree, now or in enterGathered.
func (ld *Loader) enterLoaded(c *record.Cell, h record.Hold) {
	if c.Holds.Count < smallTree {
		ld.store.Deadlines.Enter(&c.Holds, h)
	} else {
		ld.holds.add(c.Key.Name, h)
	}
}

// gatherEndings lasts until enterGathered.
func (ld *Loader) gatherEndings() {
	ld.store.Lapses.OpenHolds.Shared.gathering, ld.store.Lapses.JointHolds.gathering = true, true
}

// enterGathered ends a load.
func (ld *Loader) enterGathered() {
	ld.store.Lapses.changeAll((*Endings).sortGathered)
	ld.store.Lapses.JointHolds.sortGathered()
	counters := ld.holds.counters
	ld.holds = gatheredHolds{}
	for i, counter := range counters {
		var c record.Cell
		ld.store.Table.Hash(&ld.store.PartKey, record.SpaceKeys, []byte(counter.key))
		ld.store.Load(&c, &ld.store.PartKey)
		slices.SortFunc(counter.holds, func(a, b gatheredHold) int { return cmp.Compare(a.deadline, b.deadline) })
		for _, h := range counter.holds {
			ld.store.Deadlines.Enter(&c.Holds, record.Hold{Deadline: h.deadline, Amount: h.amount})
		}
		if c.Holds.Count > FewHolds {
			ld.store.Lapses.SetApart(c.Key.Name, &c.Holds)
		}
		ld.store.Put(&c)
		counters[i] = gatheredCounter{}
	}
}
