package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

// timekeeper is the group whose time stands for the store's, until a later look.
type timekeeper struct {
	group *Group
	until time.Duration
}

// ClockAtZero is the store's time when now was zero, or the zero Time. Each group keeps its own, and a Go client
// behind an edge dates its tries by this one and the Skews. It is their median, so that a group whose time is wrong misleads no others.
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

// SlowestClockAtZero is ClockAtZero for the group that is furthest behind. It is the zero Time until each has told its time.
func (r *Router) SlowestClockAtZero() (slowest time.Time) {
	for _, g := range r.inUse {
		if g.clock().IsZero() {
			return time.Time{}
		}
		if clock := g.client.SlowestClock(0); slowest.IsZero() || clock.Before(slowest) {
			slowest = clock
		}
	}
	return slowest
}

// Skews lists the groups whose times differ from ClockAtZero by more than those of one group's replicas may.
func (r *Router) Skews(now time.Duration) (skews []session.Skew) {
	if len(r.inUse) == 1 {
		return nil
	}
	median := r.ClockAtZero(now)
	for _, g := range r.inUse {
		if clock, o := g.clock(), g.claim.Ownership; o != nil && !clock.IsZero() && clock.Sub(median).Abs() > timeouts.LateStamp {
			skews = append(skews, session.Skew{Slots: o.Ranges, Ahead: clock.Sub(median).Round(time.Millisecond)})
		}
	}
	return skews
}

func (g *Group) clock() time.Time { return g.client.LatestClock(0) }
