package quota

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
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

func (g *gatheredHolds) add(key []byte, h hold) {
	i, known := g.byKey[string(key)]
	if !known {
		if g.byKey == nil {
			g.byKey = map[string]int{}
		}
		i, g.counters = len(g.counters), append(g.counters, gatheredCounter{key: string(key)})
		g.byKey[g.counters[i].key] = i
	}
	g.counters[i].holds = append(g.counters[i].holds, gatheredHold{h.deadline, h.amount})
}

// enterLoaded puts a hold in its counter's tree, now or in enterGathered.
func (m *loader) enterLoaded(c *cell, h hold) {
	if m.deadlines.count(c.holds.root) < smallTree {
		m.deadlines.enter(&c.holds, h)
	} else {
		m.holds.add(c.key.Name, h)
	}
}

// gatherEndings lasts until enterGathered.
func (m *loader) gatherEndings() { m.openHolds.gathering, m.jointHolds.gathering = true, true }

// enterGathered ends a load.
func (m *loader) enterGathered() {
	m.openHolds.sortGathered()
	m.jointHolds.sortGathered()
	counters := m.holds.counters
	m.holds = gatheredHolds{}
	for i, counter := range counters {
		var c cell
		m.table.Hash(&m.partKey, spaceKeys, []byte(counter.key))
		m.load(&c, &m.partKey)
		slices.SortFunc(counter.holds, func(a, b gatheredHold) int { return cmp.Compare(a.deadline, b.deadline) })
		for _, h := range counter.holds {
			m.deadlines.enter(&c.holds, hold{deadline: h.deadline, amount: h.amount})
		}
		m.put(&c)
		counters[i] = gatheredCounter{}
	}
}
