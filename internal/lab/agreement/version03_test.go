//go:build !race

package agreement

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// version03 knows the few commands that are left out of a comparison with that version.
// Its own replicas could differ over them, so there is no one meaning to keep.
type version03 struct {
	*world
	// planned has, by the name of a joint hold, the keys that it has drawn on under a plan.
	planned map[string]map[string]bool
}

func (v *version03) avoids(c command.Command) bool {
	if c.Kind().IsUpkeep() {
		return v.leavesHeadOfFeed(c)
	}
	parts := claim.Bare(c).Decoded().Parts
	return parts.RefundsSpend() /* is not admitted before format 10 */ || v.reliesOnReleasedKey(c) || v.losesHold(parts)
}

// leavesHeadOfFeed: a feed that is back at its first size before any event left its head on the disks that had saved in between.
func (v *version03) leavesHeadOfFeed(c command.Command) bool {
	first := events.Reading{Count: 1}
	return bytes.Equal(c, command.ResizeFeed(v.config.FeedBytes)) && v.original.Browser.ReadEvents(&first) == nil && len(first.Events) == 0
}

// reliesOnReleasedKey: a key that a split had released met a condition until the replica had swept it.
func (v *version03) reliesOnReleasedKey(c command.Command) bool {
	o := v.inForce.ownership
	return c.Kind() == command.KindConditional && o.Kept() != slot.KeepsAll && o.Refusal(claim.Bare(c)) != nil
}

// losesHold: a joint hold found a long key only by its books, so a load lost it if those were gone.
// They were never saved for a key that is too long for a plan, and a raise without the plan outlived them.
func (v *version03) losesHold(parts command.Parts) (loses bool) {
	for name := range v.planned {
		if open, lapsed := v.original.Browser.UnclosedHolds([][]byte{[]byte(name)}); open == nil && lapsed == nil {
			delete(v.planned, name)
		}
	}
	for i := range parts {
		if parts[i].Kind != command.KindHold {
			continue
		}
		name := string(parts[i-1].Key)
		if v.planned[name] == nil {
			v.planned[name] = map[string]bool{}
		}
		for op := range parts.At(i).Ops {
			switch {
			case record.SpellsKey(op.Key, int(parts[i].Count)):
			case op.UsesBooks():
				v.planned[name][string(op.Key)] = true
			case v.planned[name][string(op.Key)], op.Flags.Any(command.FlagThen) && len(op.Key) > command.MaxAccountBytes:
				loses = true
			}
		}
	}
	return loses
}
