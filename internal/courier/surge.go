package courier

import "time"

const (
	surgeStep = 10 * time.Millisecond
	// surgeGrowth is how much longer the wait may get in one steep climb.
	surgeGrowth = 60 * time.Millisecond
	// A climb is steep if arrivals exceed what the cluster can do by this share.
	surgeSlope = 0.25
)

// surge notices a steep overload in about a tenth of a second. By the time that
// overload.watch would, the backlog is older than its callers' patience, and
// their retries are a second overload on top of the first.
//
// It adds up, in short steps, the work that arrives beyond the best that the
// cluster has lately done. So a stall or a slow spell counts for nothing. And a
// step counts for no more than its own length, so one clump counts for little.
type surge struct {
	since             time.Duration // the start of this step
	arrived, answered int           // in this step
	growth            time.Duration
}

// watch reports a surge.
func (s *surge) watch(now time.Duration, bestRate float64) bool {
	length := now - s.since
	if length < surgeStep || s.answered == 0 {
		return false
	}
	capacity := max(float64(s.answered), bestRate*length.Seconds())
	slope := min(float64(s.arrived)/capacity-1, 1) - surgeSlope
	gain := min(time.Duration(slope*float64(length)), 2*surgeStep)
	*s = surge{since: now, growth: min(max(0, s.growth+gain), surgeGrowth)}
	return s.growth == surgeGrowth
}

// surging rules out a climb that is only the limit finding its level: then the
// round trip is as in calm times, or those are not known yet.
func (c *Courier) surging(now time.Duration) bool {
	l := &c.limit
	return c.surge.watch(now, l.bestRate) && l.measured && l.lately > l.aim() && c.queued+l.inFlight > looseFloor
}
