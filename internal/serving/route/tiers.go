package route

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A tier is levelled as the plan of its command.TierKey is. But an account's commands name
// no tier, only command.AllTiers. To level that is to level each tier that any group has.

// tiersAtOnce keeps a thousand tiers from filling a group's queue.
const tiersAtOnce = 32

// levelTiers is level for command.AllTiers.
func (r *Router) levelTiers(now time.Duration, l levelling, then func(now time.Duration, lacking []*Group)) {
	asked := r.inUse
	r.askEach(now, asked, command.GetPlan(l.name), func(now time.Duration, replies []command.Reply) {
		lacking := reading{asked, replies, r.PlanDifferences() == nil}.unwitnessed(&l)
		keys := map[string]bool{}
		for i, reply := range replies {
			switch {
			case reply.Code() == 0:
			case l.needsAll:
				lacking = append(lacking, asked...)
			default:
				lacking = append(lacking, asked[i])
			}
			for _, key := range tierKeysIn(reply) {
				keys[key] = true
			}
		}
		if own := slices.Index(asked, l.onlyFor); l.onlyMissing && own >= 0 {
			for _, key := range tierKeysIn(replies[own]) {
				delete(keys, key)
			}
		}
		r.levelEach(now, l, slices.Sorted(maps.Keys(keys)), lacking, then)
	})
}

func tierKeysIn(list command.Reply) (keys []string) {
	for item := range list.Elements() {
		if name, _, _ := item.Next(); len(name.Bytes) > 0 {
			keys = append(keys, string(command.TierKey(name.Bytes)))
		}
	}
	return keys
}

// levelEach adds to the groups that are lacking already.
func (r *Router) levelEach(now time.Duration, l levelling, names []string, lacking []*Group, then func(time.Duration, []*Group)) {
	if len(names) == 0 {
		then(now, lacking)
		return
	}
	some := names[:min(len(names), tiersAtOnce)]
	due := len(some)
	for _, name := range some {
		l.name = []byte(name)
		r.level(now, l, func(now time.Duration, groups []*Group) {
			for _, g := range groups {
				if !slices.Contains(lacking, g) {
					lacking = append(lacking, g)
				}
			}
			if due--; due == 0 {
				r.levelEach(now, l, names[len(some):], lacking, then)
			}
		})
	}
}
