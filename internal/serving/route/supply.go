package route

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// supply gives an original group a plan, or the tiers, that it has no copy of. If it has the plan, no other group is asked.
func (r *Router) supply(now time.Duration, g *Group, name []byte, then func(now time.Duration, lacking []*Group)) {
	l := levelling{name: name, onlyFor: g, onlyMissing: true}
	if string(name) == command.AllTiers {
		r.level(now, l, then)
		return
	}
	r.askEach(now, []*Group{g}, command.GetPlanCopy(name), func(now time.Duration, replies []command.Reply) {
		if highestCopy(replies, nil) != nil {
			then(now, nil)
		} else {
			r.level(now, l, then)
		}
	})
}
