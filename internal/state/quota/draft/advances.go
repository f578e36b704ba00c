package draft

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// advancesSeen has the two times at which a draft is true to a key's advances: the key's own, and that of its first command.
type advancesSeen struct{ last, now command.Time }

// summarizeAdvances ends a Load. The records that were copied have entered their own amounts. For all
// others, one node stands for those that have lapsed by the first command's time, and one for the rest.
func (ld *Loader) summarizeAdvances(from *store.Store, reads eval.Reads) {
	for i := range reads {
		if name := reads[i].Key; reads[i].Kind == command.KindExpectKey && from.Advances.On(name).Count != 0 {
			key := store.AdvanceKeyOf(name)
			if _, seen := ld.standIns.advances[key]; !seen {
				ld.standIns.advances[key] = advancesSeen{max(from.Clock, from.TimeOfKey(name)), ld.LoadedAt}
				ld.unsummed = append(ld.unsummed, key)
			}
		}
	}
	for _, key := range ld.unsummed {
		if seen, isRead := ld.standIns.advances[key]; isRead {
			ld.standInForAdvances(from, key, seen.now, command.Never)
			ld.standInForAdvances(from, key, seen.last, seen.now)
		}
	}
	ld.unsummed = ld.unsummed[:0]
}

// noteAdvances is for a record that has been copied. A node may have stood for its advances until now.
func (ld *Loader) noteAdvances(held record.Remembered) {
	for b := range held.OpenBudgets {
		if b.Advanced() > 0 {
			ld.unsummed = append(ld.unsummed, store.AdvanceKeyOfDraw(b))
		}
	}
}

// standInForAdvances adds, with that end, whatever the draft lacks of those that are open at a time.
// That is negative if a record has been copied since a node came to stand for it.
func (ld *Loader) standInForAdvances(from *store.Store, key store.AdvanceKey, at, end command.Time) {
	tree := ld.draft.M.Store.Advances.Of(key)
	lacking := from.Deadlines.SumAfter(from.Advances.Of(key), at).Sub(ld.draft.M.Store.Deadlines.SumAfter(tree, at))
	if lacking != (int128.Int{}) {
		ld.draft.M.Store.Deadlines.Insert(&tree, end, lacking, 1)
		ld.draft.M.Store.Advances.Set(key, tree)
	}
}
