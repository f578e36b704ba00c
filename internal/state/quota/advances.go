package quota

import (
	"maps"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// What a joint hold has of a key's allowance or overdraft is an advance. It is not taken from the counter,
// which so has only its own money. No command that reads, replaces or ends a counter need know of it.
//
// The records of the holds are all that is stored. advances has a tree of their amounts for each key, and
// follows every change of such a record: see replaceID. So it is the same in a machine that has just been loaded.
type advances struct {
	roots    map[advanceKey]nodeID
	mostKeys int
	// counters says where the counter of a long key is, while a hold has both an advance on it and some of its balance.
	counters map[KeyDigest]table.Position
}

func newAdvances() advances {
	return advances{roots: map[advanceKey]nodeID{}, counters: map[KeyDigest]table.Position{}}
}

// advanceKey is a short key behind its length, or else a zero and a KeyDigest, since a record may have only that.
type advanceKey [1 + len(KeyDigest{})]byte

func advanceKeyOf(key []byte) (k advanceKey) {
	if len(key) >= len(k) {
		return DigestOfKey(key).advanceKey()
	}
	k[0] = byte(copy(k[1:], key))
	return k
}

func (d KeyDigest) advanceKey() (k advanceKey) {
	copy(k[1:], d[:])
	return k
}

func (b budgetDraw) advanceKey() advanceKey {
	if key := b.spelledKey(); key != nil {
		return advanceKeyOf(key)
	}
	return b.digest().advanceKey()
}

func (a *advances) set(key advanceKey, root nodeID) {
	const fewKeys = 1024
	if root != 0 {
		a.roots[key] = root
		a.mostKeys = max(a.mostKeys, len(a.roots))
		return
	}
	delete(a.roots, key)
	if key[0] == 0 {
		delete(a.counters, KeyDigest(key[1:]))
	}
	if len(a.roots) < fewKeys && a.mostKeys > 4*fewKeys { // a map never shrinks by itself
		*a = advances{roots: maps.Collect(maps.All(a.roots)), counters: maps.Collect(maps.All(a.counters))}
	}
}

// enterAdvances is for a record that comes into the table, even if its hold has lapsed.
func (ks *keyspace) enterAdvances(record remembered) {
	for b := range record.openBudgets {
		if b.advanced() > 0 {
			key := b.advanceKey()
			ks.advances.set(key, ks.deadlines.add(ks.advances.roots[key], record.end(), b.advanced()))
		}
	}
}

// removeAdvances is for one that leaves it.
func (ks *keyspace) removeAdvances(record remembered) {
	for b := range record.openBudgets {
		if b.advanced() > 0 {
			key := b.advanceKey()
			ks.advances.set(key, ks.deadlines.remove(ks.advances.roots[key], record.end(), b.advanced()))
		}
	}
}

// gatherAdvances moves a record's nodes down in the pool, for the sweeper.
func (ks *keyspace) gatherAdvances(record remembered) {
	for b := range record.openBudgets {
		if b.advanced() > 0 {
			key := b.advanceKey()
			ks.advances.set(key, ks.deadlines.gather(ks.advances.roots[key], record.end()))
		}
	}
}

// advancesOn returns a key's tree.
func (ks *keyspace) advancesOn(key []byte) nodeID {
	if len(ks.advances.roots) == 0 {
		return 0
	}
	return ks.advances.roots[advanceKeyOf(key)]
}

// sumAfter is what the holds that are open at a time have together.
func (t *deadlineTrees) sumAfter(root nodeID, at command.Time) Int128 {
	return t.sum(root).minus(t.sumUpTo(root, at))
}

// loadAdvances is for a SPEND. If that sees a lapse, the key takes its time, so that no later command finds the hold open.
func (ks *keyspace) loadAdvances(c *cell) {
	root := ks.advancesOn(c.key.Name)
	c.advanced = ks.deadlines.sumAfter(root, c.now)
	if c.last < c.now && c.advanced != ks.deadlines.sumAfter(root, max(ks.clock, c.last)) {
		c.change()
	}
}

// suits reports whether a cell holds that kind, or may come to. A missing key whose allowance is held is a budget.
func (ks *keyspace) suits(c *cell, kind EntryKind) bool {
	return c.kind == kind || !c.exists() && (kind == EntryCounter || !ks.deadlines.sumAfter(ks.advancesOn(c.key.Name), c.now).positive())
}
