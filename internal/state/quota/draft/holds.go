package draft

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// standIns is what a Draft knows of the nodes that stand for the holds of its counters.
type standIns struct {
	// endingAt has, by key, the deadline of the earlier of the two.
	endingAt map[string]command.Time
	// left has the keys and names of the joint holds that have been given nodes of their own.
	left     map[[2]string]bool
	advances map[store.AdvanceKey]advancesSeen
}

// summarizeHolds gives a value that was copied a tree of the draft's own. One node stands
// for all the holds that have ended by the command's time, and one for those that have not.
func (ld *Loader) summarizeHolds(from *store.Store, key []byte, v *record.Value) {
	whole, trees := v.Holds.Tree, &ld.draft.M.Store.Deadlines
	past := from.Deadlines.SumUpTo(whole, from.Clock)
	ending := from.Deadlines.SumUpTo(whole, ld.LoadedAt).Sub(past)
	open := from.Deadlines.CountAfter(whole, ld.LoadedAt)
	if v.Holds.Tree = (deadlines.Tree{}); open > 0 {
		trees.Insert(&v.Holds.Tree, command.Never, whole.Held().Sub(past).Sub(ending), open)
	}
	if ending.Positive() {
		trees.Insert(&v.Holds.Tree, ld.LoadedAt, ending, from.Deadlines.CountAfter(whole, from.Clock)-open)
	}
	v.Balance, ld.standIns.endingAt[string(key)] = v.Balance.Add(past), ld.LoadedAt
	trees.Review(&v.Holds)
}

// singleOut takes one of a counter's holds out of the node that stands for it, and gives it its own.
// No node stands for an orphan, which the draft then adopts where the machine would.
func (ld *Loader) singleOut(from *store.Store, c *record.Cell, h record.Hold) {
	standIn := ld.standIns.endingAt[string(c.Key.Name)]
	if h.Deadline > standIn {
		standIn = command.Never
	}
	if !from.Deadlines.HasEnd(from.ValueOf(c.Key.Name).Holds.Tree, h.Deadline) || !ld.draft.M.Store.Deadlines.HasEnd(c.Holds.Tree, standIn) {
		return
	}
	ld.draft.M.Store.Deadlines.Remove(&c.Holds.Tree, standIn, h.Amount)
	ld.draft.M.Store.Deadlines.Enter(&c.Holds, h)
	ld.draft.M.Store.Put(c)
}

// loadHold copies a tombstone, or an open hold.
func (ld *Loader) loadHold(from *store.Store, op *command.Op) {
	var c record.Cell
	ld.draft.M.Txn.Fetch(&c, ld.draft.key(op.Key))
	source, key := from.Holds.Key(op.Key, op.Hold), ld.draft.M.Store.Holds.Key(op.Key, op.Hold)
	switch h, open := from.Holds.Find(&source, &c); {
	case ld.draft.M.Store.Get(&key) != nil: // an earlier command has had it copied
	case open:
		ld.draft.M.Store.Holds.Put(&key, h, 0)
		ld.singleOut(from, &c, h)
	case h.IsClosed(from.Clock):
		ld.draft.M.Store.Holds.Put(&key, h, 0)
	}
}

// loadDraws singles out what the record of an id holds of the counters that have been copied.
func (ld *Loader) loadDraws(from *store.Store, id []byte, held record.Remembered) {
	for b := range held.HeldBudgets {
		key := from.IDs.KeyOfDraw(b)
		part := [2]string{string(key), string(id)}
		if key == nil || ld.standIns.left[part] {
			continue
		}
		var c record.Cell
		if ld.draft.M.Store.Load(&c, ld.draft.key([]byte(part[0]))); c.Owns(b.Hold(held.End()), c.Now) {
			ld.standIns.left[part] = true
			ld.singleOut(from, &c, b.Hold(held.End()))
		}
	}
}
