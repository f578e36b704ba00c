package draft

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// advancesSeen has the two times at which a draft is true to a key's advances: the key's own, and that of its first command.
type advancesSeen struct{ last, now command.Time }

// summarizeAdvances ends a Load. The records that were copied have entered their own amounts. For all
// others, one node stands for those that have lapsed by the first command's time, and one for the rest.
func (d *Draft) summarizeAdvances(from *store.Store, reads eval.Reads) {
	for i := range reads {
		if name := reads[i].Key; reads[i].Kind == command.KindExpectKey && from.Advances.On(name).Count != 0 {
			key := store.AdvanceKeyOf(name)
			if _, seen := d.standIns.advances[key]; !seen {
				d.standIns.advances[key] = advancesSeen{max(from.Clock, from.TimeOfKey(name)), d.LoadedAt}
			}
		}
	}
	for key, seen := range d.standIns.advances {
		d.standInForAdvances(from, key, seen.now, command.Never)
		d.standInForAdvances(from, key, seen.last, seen.now)
	}
}

// standInForAdvances adds, with that end, whatever the draft lacks of those that are open at a time.
// That is negative if a record has been copied since a node came to stand for it.
func (d *Draft) standInForAdvances(from *store.Store, key store.AdvanceKey, at, end command.Time) {
	tree := d.M.Store.Advances.Of(key)
	lacking := from.Deadlines.SumAfter(from.Advances.Of(key), at).Sub(d.M.Store.Deadlines.SumAfter(tree, at))
	if lacking != (int128.Int{}) {
		d.M.Store.Deadlines.Insert(&tree, end, lacking, 1)
		d.M.Store.Advances.Set(key, tree)
	}
}
