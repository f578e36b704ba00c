package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// timekeeper is the group whose time stands for the store's, until a later look.
type timekeeper struct {
	group *Group
	until time.Duration
}

// ClockAtZero is the store's time when now was zero, or the zero Time. Each group keeps its own, and a Go client
// behind an edge dates its tries by this one. It is their median, so that a group whose time is wrong misleads no others.
func (r *Router) ClockAtZero(now time.Duration) time.Time {
	if len(r.inUse) == 1 {
		return r.inUse[0].clock()
	}
	if now >= r.timekeeper.until {
		known := slices.DeleteFunc(slices.Clone(r.inUse), func(g *Group) bool { return g.clock().IsZero() })
		if len(known) == 0 {
			return time.Time{}
		}
		slices.SortFunc(known, func(a, b *Group) int { return a.clock().Compare(b.clock()) })
		r.timekeeper = timekeeper{known[(len(known)-1)/2], now + timeouts.OutageLook}
	}
	return r.timekeeper.group.clock()
}

func (g *Group) clock() time.Time { return g.client.LatestClock(0) }
