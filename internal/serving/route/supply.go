package route

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// supply gives an original group a plan, or the tiers, that it has no copy of. If it has the plan, no other group is asked.
// Should that fail, the group may go on with what it has, unless it is known to lack the very plan.
func (r *Router) supply(now time.Duration, g *Group, name []byte, then func(now time.Duration, lacking []*Group, mayGoOn bool)) {
	level := func(now time.Duration, mayGoOn bool) {
		r.level(now, levelling{name: name, onlyFor: g, onlyMissing: true}, func(now time.Duration, lacking []*Group) { then(now, lacking, mayGoOn) })
	}
	if string(name) == command.AllTiers {
		level(now, true)
		return
	}
	r.askEach(now, []*Group{g}, command.GetPlanCopy(name), func(now time.Duration, replies []command.Reply) {
		if highestCopy(replies, nil) != nil {
			then(now, nil, true)
		} else {
			level(now, !isNoCopy(replies[0].PlanCopy()))
		}
	})
}
