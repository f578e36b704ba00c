package eval

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A glance serves many calls, each of which has a slot of its own. From format 9 on a group takes one for any keys that it owns.

// SharesGlance reports whether a group would take one glance for two calls. One that is about to give slots away is not asked to.
func SharesGlance(o *slot.Ownership, a, b Reads) bool {
	if !o.HasSlots() {
		return true
	}
	first, second := a.slot(o), b.slot(o)
	return max(first, second) < slot.Count && (first == second || o.Stage() != slot.StagePlanned && o.Owns(first) && o.Owns(second))
}

func (reads Reads) slot(o *slot.Ownership) slot.Slot {
	found := slot.Any
	for i := range reads {
		if !reads[i].Kind.NamesID() {
			found = found.With(o.OfKey(reads[i].Key))
		}
	}
	return found
}

// IsGlanceWithin reports one that a group takes, though its keys may be in several slots. The logs of format 8 are replayed without that.
func IsGlanceWithin(o *slot.Ownership, f format.Number, cmd command.Command) bool {
	if f < format.Nine || !cmd.IsCommit() {
		return false
	}
	for op := range cmd.Ops() {
		expects := op.Kind == command.KindExpectKey || op.Kind == command.KindExpectHold || op.Kind == command.KindExpectID
		if !expects || op.Flags != 0 || op.N != AnyValue || !op.Kind.NamesID() && !o.Owns(o.OfKey(op.Key)) {
			return false
		}
	}
	return true
}
