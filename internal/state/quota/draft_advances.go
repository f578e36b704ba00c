package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// advancesSeen has the two times at which a draft is true to a key's advances: the key's own, and that of its first command.
type advancesSeen struct{ last, now command.Time }

// summarizeAdvances ends a Load. The records that were copied have entered their own amounts. For all
// others, one node stands for those that have lapsed by the first command's time, and one for the rest.
func (d *Draft) summarizeAdvances(from *keyspace, reads Reads) {
	for i := range reads {
		if name := reads[i].Key; reads[i].Kind == command.KindExpectKey && from.advancesOn(name) != 0 {
			key := advanceKeyOf(name)
			if _, seen := d.standIns.advances[key]; !seen {
				d.standIns.advances[key] = advancesSeen{max(from.clock, from.timeOfKey(name)), d.loadedAt}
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
func (d *Draft) standInForAdvances(from *keyspace, key advanceKey, at, end command.Time) {
	root := d.m.advances.roots[key]
	lacking := from.deadlines.sumAfter(from.advances.roots[key], at).minus(d.m.deadlines.sumAfter(root, at))
	if lacking != (Int128{}) {
		d.m.advances.set(key, d.m.deadlines.insert(root, end, lacking, 1))
	}
}
