package store

import (
	"maps"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// What a joint hold has of a key's allowance or overdraft is an advance. It is not taken from the counter,
// which so has only its own money. No command that reads, replaces or ends a counter need know of it.
//
// The records of the holds are all that is stored. advances has a tree of their amounts for each key, and
// follows every change of such a record: see IDs.replace. So it is the same in a machine that has just been loaded.
type advances struct {
	store    *Store
	Trees    map[AdvanceKey]deadlines.Tree
	mostKeys int
	changing deadlines.Tree // scratch space
	sieve    advanceSieve
	// Counters says where the counter of a long key is, while a hold has both an advance on it and some of its balance.
	Counters map[record.KeyDigest]table.Position
}

func newAdvances(s *Store) advances {
	return advances{store: s, Trees: map[AdvanceKey]deadlines.Tree{}, Counters: map[record.KeyDigest]table.Position{}}
}

// advanceSieve counts advances by the low bits of their keys' positions. Most keys have none, and it spares them the digest and the map.
type advanceSieve struct {
	// counts go in threes, so that no flipped bit can make one zero.
	counts []uint32
	// unplaced are the advances whose records do not spell their keys.
	unplaced int64
}

// sift counts an advance that comes, or with a sign of -1 goes.
func (a *advances) sift(b record.BudgetDraw, sign int64) {
	sieve := &a.sieve
	if sieve.counts == nil {
		sieve.counts = make([]uint32, 64*a.store.Config.Chunks)
	}
	if name := b.SpelledKey(); name == nil {
		sieve.unplaced += 3 * sign
	} else {
		var key table.Key
		a.store.Table.Hash(&key, record.SpaceKeys, name)
		*sieve.countAt(key.Position()) += uint32(3 * sign)
	}
}

func (a *advanceSieve) countAt(at table.Position) *uint32 {
	return &a.counts[int(at)&(len(a.counts)-1)]
}

// mayBeOn leaves out the sieve of a draft, which has stand-ins too.
func (a *advances) mayBeOn(key *table.Key) bool {
	return len(a.Trees) > 0 && (a.store.isDraft || a.sieve.unplaced != 0 || *a.sieve.countAt(key.Position()) != 0)
}

// AdvanceKey is a short key behind its length, or else a zero and a KeyDigest, since a record may have only that.
type AdvanceKey [1 + len(record.KeyDigest{})]byte

func AdvanceKeyOf(key []byte) (k AdvanceKey) {
	if len(key) >= len(k) {
		return advanceKeyOfDigest(record.DigestOfKey(key))
	}
	k[0] = byte(copy(k[1:], key))
	return k
}

func advanceKeyOfDigest(d record.KeyDigest) (k AdvanceKey) {
	copy(k[1:], d[:])
	return k
}

// AdvanceKeyOfDraw is that of the draw's key.
func AdvanceKeyOfDraw(b record.BudgetDraw) AdvanceKey {
	if key := b.SpelledKey(); key != nil {
		return AdvanceKeyOf(key)
	}
	return advanceKeyOfDigest(b.Digest())
}

func (a *advances) Set(key AdvanceKey, tree deadlines.Tree) {
	const fewKeys = 1024
	if tree.Any() {
		a.Trees[key] = tree
		a.mostKeys = max(a.mostKeys, len(a.Trees))
		return
	}
	delete(a.Trees, key)
	if key[0] == 0 {
		delete(a.Counters, record.KeyDigest(key[1:]))
	}
	if len(a.Trees) < fewKeys && a.mostKeys > 4*fewKeys { // a map never shrinks by itself
		a.Trees, a.Counters, a.mostKeys = maps.Collect(maps.All(a.Trees)), maps.Collect(maps.All(a.Counters)), 0
	}
}

// Of returns a tree that has been checked.
func (a *advances) Of(key AdvanceKey) deadlines.Tree {
	tree := a.Trees[key]
	tree.Verify()
	return tree
}

// change calls change with the tree of each of a record's advances, even if its hold has lapsed. The sign says whether they come or go.
func (a *advances) change(held record.Remembered, sign int64, change func(tree *deadlines.Tree, amount int64)) {
	for b := range held.OpenBudgets {
		if b.Advanced() > 0 {
			key := AdvanceKeyOfDraw(b)
			a.changing = a.Of(key)
			change(&a.changing, b.Advanced())
			a.Set(key, a.changing)
			a.sift(b, sign)
		}
	}
}

// enter is for a record that comes into the table, and remove for one that leaves it.
func (a *advances) enter(held record.Remembered, end command.Time) {
	a.change(held, 1, func(tree *deadlines.Tree, amount int64) { a.store.Deadlines.Add(tree, end, amount) })
}

func (a *advances) remove(held record.Remembered, end command.Time) {
	a.change(held, -1, func(tree *deadlines.Tree, amount int64) { a.store.Deadlines.Remove(tree, end, amount) })
}

// gather moves a record's nodes down in the pool, for the sweeper.
func (a *advances) gather(held record.Remembered) {
	a.change(held, 0, func(tree *deadlines.Tree, _ int64) { a.store.Deadlines.Gather(tree, held.End()) })
}

// On returns a key's tree.
func (a *advances) On(key []byte) deadlines.Tree {
	if len(a.Trees) == 0 {
		return deadlines.Tree{}
	}
	return a.Of(AdvanceKeyOf(key))
}

// Load is for a SPEND. If that sees a lapse, the key takes its time, so that no later command finds the hold open.
func (a *advances) Load(c *record.Cell) {
	if !a.mayBeOn(c.Key) {
		c.Advanced = int128.Int{}
		return
	}
	root := a.On(c.Key.Name)
	c.Advanced = a.store.Deadlines.SumAfter(root, c.Now)
	if c.Last < c.Now && c.Advanced != a.store.Deadlines.SumAfter(root, max(a.store.Clock, c.Last)) {
		c.Change()
	}
}

// MeetsEnd reports whether an advance lapses by the command's time, and had not by the key's or the agreed clock.
func (a *advances) MeetsEnd(c *record.Cell) bool {
	root := a.On(c.Key.Name)
	return a.store.Deadlines.SumAfter(root, c.Now) != a.store.Deadlines.SumAfter(root, max(a.store.Clock, c.Last))
}

// Suits reports whether a cell holds that kind, or may come to. A missing key whose allowance is held is a budget.
func (s *Store) Suits(c *record.Cell, kind record.Kind) bool {
	return c.Kind == kind || !c.Exists() && (kind == record.KindCounter || !s.Advances.mayBeOn(c.Key) || !s.Deadlines.SumAfter(s.Advances.On(c.Key.Name), c.Now).Positive())
}
