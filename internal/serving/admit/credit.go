package admit

import (
	"math"
	"time"
)

const (
	// tightTrip is the least round trip that the credit allows for: half of a gateway's 20 ms.
	tightTrip = 10 * time.Millisecond
	// calmSlack is added under the usual load, so that a hiccup holds nothing back.
	calmSlack = 20 * time.Millisecond
	// longestUsual keeps a queue that has grown slowly from becoming the usual round trip.
	longestUsual = 30 * time.Millisecond
	// routedFactor times the starting credit is what a replica then takes of edges.
	routedFactor = 8
	// mostJitter keeps a stall from counting for much.
	mostJitter = 30 * time.Millisecond
	// leastCredit keeps a few commands moving, whatever has been measured.
	leastCredit = 16
	// steadyIntervals make one measurement of the rate, since replies come in bursts.
	steadyIntervals = 4
	// steadyFade is what the rate for the formula keeps of the past in each interval.
	steadyFade = 7.0 / 8
)

// interval is what happened in one period of measurement. It holds a round trip,
// and lasts until something is answered. So a stall is one long interval.
type interval struct {
	began, ended time.Duration
	// overtime is how far it has lasted beyond twice its due length.
	overtime time.Duration
	// answered is in units of cost.
	answered int
	// trips is the sum of timed round trips.
	trips, lastTrip time.Duration
	timed           int
	// limited says that the credit was used up.
	limited bool
	// routed counts the commands that came from edges and Go clients, and direct the others.
	routed, direct int
	// drained says that a drain held commands back.
	drained bool
}

func (w *interval) length() time.Duration { return w.ended - w.began }
func (w *interval) rate() float64         { return float64(w.answered) / max(w.length(), 1).Seconds() }
func (w *interval) trip() time.Duration   { return w.trips / time.Duration(max(w.timed, 1)) }

// pressure is how much is being asked of a queue.
type pressure byte

const (
	// surging is more than usual, or a bulk load beside callers who cannot wait. It is also how a process begins.
	surging pressure = iota
	calm
	overloaded
)

// credit limits the cost of the commands in flight, to the best recent rate times two and a half baselines.
// By Little's law, that limit grows while commands return sooner than that, and shrinks while they return later.
type credit struct {
	inFlight, limit int
	// routedUntil is a moment after the last interval in which the cluster slowed, and nearly all commands came from edges and Go clients.
	routedUntil time.Duration
	// boarding has left the queue, and Fly has yet to be told of it.
	boarding int
	starting int // Config.StartingCredit

	// current is being measured, and recent holds those before it, newest first.
	current interval
	recent  [steadyIntervals]interval
	// short counts the latest intervals in a row that were limited.
	short    int
	baseline baseline
	// usualTrip is the mean under the usual load. Replicas that are short of cores need that much in flight to
	// carry it, in large batches. With less, an overload would outlast its cause.
	usualTrip time.Duration
	// jitter is the mean change of the round trip from one interval to the next. A queue that stands has little.
	jitter   time.Duration
	pressure pressure
	// steady is the mean of many intervals, and bests holds its highest rate since the last moment for a drain, and before it.
	steady struct{ answered, seconds float64 }
	bests  [2]float64

	// now is the latest Tend's, and now+offset is the cluster's time. period counts drainPeriods of that.
	now, offset time.Duration
	period      int64
}

// allowed is the round trip that the limit is for.
func (c *credit) allowed() time.Duration {
	tight, slack := c.tight(), max(c.trips(), 2*c.usualTrip)+calmSlack
	switch c.pressure {
	case calm:
		return slack
	case surging: // the rate may be no more than a quiet process has been asked for
		return min(max(c.timeFor(c.starting), tight), slack)
	}
	return tight
}

func (c *credit) trips() time.Duration { return max(c.baseline.trip*5/2, 2*c.jitter) }
func (c *credit) tight() time.Duration { return max(c.trips(), c.usualTrip*3/2, tightTrip) }

// isPrompt reports that commands met little or no queue inside the cluster.
func (c *credit) isPrompt(w *interval) bool { return w.timed > 0 && w.trip() < c.allowed()*3/4 }

// isFull reports that commands have been queueing inside the cluster, by a baseline that has been measured.
func (c *credit) isFull(w *interval) bool {
	b := &c.baseline
	return c.short > steadyIntervals && !b.guessed && b.drain == notDraining && w.trip() >= c.tight() && w.rate() > c.best()*3/4 && c.best() > 0
}

func (c *credit) best() float64 { return max(c.bests[0], c.bests[1]) }

func (c *credit) steadyRate() float64 {
	return c.steady.answered / max(c.steady.seconds, intervalLength.Seconds())
}

// rateOf is the mean over so many of the latest intervals.
func (c *credit) rateOf(intervals int) float64 {
	sum := interval{began: c.recent[intervals-1].began, ended: c.recent[0].ended}
	for i := range intervals {
		sum.answered += c.recent[i].answered
	}
	return sum.rate()
}

func inTrip(rate float64, trip time.Duration) int { return int(rate * trip.Seconds()) }

// wanted is the formula. Its square root favours the process that has less, so that all come to equal parts.
func (c *credit) wanted() int {
	rate := c.best()
	if c.isPrompt(&c.recent[0]) {
		rate = max(rate, c.rateOf(2))
	}
	wanted := inTrip(rate, c.allowed())
	return max(leastCredit, wanted+int(math.Sqrt(float64(wanted))/2))
}

func (c *credit) setPressure(p pressure) {
	if c.pressure != p {
		if c.pressure = p; c.short > 0 && p == overloaded || c.limit > c.starting {
			c.limit = c.wanted()
		}
	}
}

// most is the limit, or what a drain leaves of it.
//
// Edges and Go clients have limited what they send already. When the cluster slows, they send in bursts, and a
// replica that held those back would only add a wait. So it then takes more of them, unless they overload it.
func (c *credit) most() int {
	if c.trustsSenders() {
		return max(c.limit, routedFactor*c.starting)
	}
	if c.limit <= leastCredit && c.recent[0].trip() > stalledTrip {
		return c.limit // so few cannot have made so long a round trip, so a drain would only starve them
	}
	if c.baseline.drain != notDraining {
		return max(leastCredit/4, inTrip(c.best(), drainedTrip))
	}
	return c.limit
}

func (c *credit) trustsSenders() bool { return c.now < c.routedUntil && c.pressure != overloaded }

// free is the cost that may leave now.
func (c *credit) free() int {
	free := max(c.most()-c.inFlight, 0)
	if free == 0 {
		c.current.limited, c.current.drained = true, c.current.drained || c.baseline.drain == drainingTogether
	} else {
		c.baseline.drainsUntil = 0
	}
	return free
}

func (c *credit) time(trip time.Duration) {
	w := &c.current
	w.trips, w.lastTrip, w.timed = w.trips+trip, trip, w.timed+1
	switch measured := c.baseline.time(c.now, trip); {
	case measured && c.short > 0:
		c.limit = c.wanted()
	case trip > c.allowed() && c.limit <= c.starting:
		c.limit = min(c.limit, max(c.inFlight, c.wanted())) // the starting credit may be a long queue
	}
}

// tend returns the interval that has just ended, if one has.
func (c *credit) tend(now time.Duration, queued int) (ended *interval) {
	c.now, c.boarding = now, 0
	w, b := &c.current, &c.baseline
	if b.drainsUntil != 0 && now > b.drainsUntil {
		b.drain, b.drainsUntil = notDraining, 0
	}
	due := max(intervalLength, min(c.recent[0].lastTrip, c.recent[1].trip(), c.allowed()))
	w.ended, w.overtime = now, max(now-w.began-2*due, 0)
	stalled := w.overtime > 0
	if w.length() >= due && (w.answered > 0 || queued+c.inFlight == 0) {
		ended = c.endInterval()
	}
	if period := int64((now + c.offset) / drainPeriod); period != c.period {
		if c.period = period; !stalled {
			c.beginPeriod()
		}
	}
	return ended
}

func (c *credit) beginPeriod() {
	c.bests = [2]float64{c.steadyRate(), c.bests[0]}
	w, b := &c.recent[0], &c.baseline
	if !b.guessed && c.period%b.periodsApart() != 0 {
		return
	}
	if c.short >= steadyIntervals && (c.pressure != calm || w.trip() > c.allowed()*5/4) || w.trip() > 2*c.allowed() || b.guessed && (c.pressure != calm || c.short > 0 || w.trip() > b.trip*3/2) {
		c.drain(drainingTogether)
	}
}

func (c *credit) drain(kind drainKind) {
	w := &c.recent[0]
	if !c.trustsSenders() && w.trip() <= 2*longestBaseline {
		c.baseline.beginDrain(c.now, kind, min(max(w.trip(), c.timeFor(c.inFlight)), 2*longestBaseline))
	}
}

// timeFor is how long the cluster takes for some cost.
func (c *credit) timeFor(cost int) time.Duration {
	return time.Duration(float64(time.Second) * float64(cost) / max(c.best(), 1))
}

func (c *credit) endInterval() *interval {
	copy(c.recent[1:], c.recent[:])
	c.recent[0], c.current = c.current, interval{began: c.now}
	w := &c.recent[0]
	if s := &c.steady; w.overtime == 0 {
		s.answered, s.seconds = s.answered*steadyFade+float64(w.answered), s.seconds*steadyFade+w.length().Seconds()
	}
	c.bests[0] = max(c.bests[0], c.steadyRate())
	if c.short++; !w.limited {
		c.short, c.baseline.drain = 0, notDraining
	}
	if slowed := w.trip() > 2*tightTrip && w.trip() <= stalledTrip && c.rateOf(2) < c.best()*3/4; slowed && w.routed > 16*w.direct {
		c.routedUntil = c.now + drainPeriod
	} else if w.direct > w.routed || w.trip() > 2*stalledTrip {
		c.routedUntil = 0
	}
	if w.timed > 0 {
		c.followTrips(w)
	}
	least := 0
	switch {
	case c.short == 0 && (w.timed == 0 || c.isPrompt(w)):
		least = c.starting
	case c.short > 1 && c.isPrompt(w) && c.baseline.drain == notDraining:
		// Credit that has come back also waits, for the owner's next pack, and the rate does not show it.
		least = c.limit + c.limit/8
	case c.short < steadyIntervals:
		least = min(c.starting, c.limit)
	}
	c.limit = max(least, c.wanted())
	return w
}

// followTrips corrects the baseline between drains.
func (c *credit) followTrips(w *interval) {
	b, shortest, longest := &c.baseline, longestBaseline, time.Duration(0)
	for i := range c.recent {
		if w := &c.recent[i]; w.timed > 0 {
			shortest, longest = min(shortest, w.trip()), max(longest, w.trip())
		}
	}
	if b.lower(longest); c.short == 0 && c.pressure == calm {
		c.usualTrip += (min(w.trip(), longestUsual) - c.usualTrip) / baselineStep
	}
	if before := &c.recent[1]; before.timed > 0 {
		c.jitter += (min((w.trip()-before.trip()).Abs(), mostJitter) - c.jitter) / baselineStep
	}
	// The first long round trips may be of a stall that is over.
	lasting := min(w.trip(), w.lastTrip, c.recent[1].trip())
	stalled := longest > stalledTrip && min(lasting, c.recent[2].trip()) <= stalledTrip || lasting > longestBaseline
	switch {
	case c.short == 0 && c.pressure == calm && c.inFlight <= 2*leastCredit && shortest > b.trip:
		b.trip += (shortest - b.trip) / baselineStep
	case b.guessed:
		if !b.doubted && w.lastTrip > b.trip*3/2 && w.rate() < c.best()*3/4 { // more in flight was only a longer queue
			c.drain(drainingAlone)
		}
	case c.short < 2 || c.short > steadyIntervals || lasting <= c.allowed() || stalled:
	case c.pressure == calm && c.rateOf(2) < c.best()/2 && c.now-b.drainedAt >= b.spacing():
		b.guess(lasting) // more likely a slow disk than a sudden queue
	default:
		c.drain(drainingAlone)
	}
}

// SetClock says what the cluster's time is. Without it, processes do not drain together.
func (q *Queue) SetClock(now time.Duration, clusterTime int64) {
	q.credit.offset = time.Duration(clusterTime) - now
}

// RequestCredit returns how much more cost may be in flight. A command may leave
// if it is not zero, whatever its cost. Call it only while some wait.
func (q *Queue) RequestCredit() int { return q.credit.free() }

// Fly changes the cost in flight. The owner leaves out commands that wait for
// something other than their turn, such as an election.
func (q *Queue) Fly(cost int) {
	if q.credit.inFlight += cost; cost > 0 {
		q.credit.boarding = 0
	}
}

// Served counts the cost of commands that the cluster has answered.
func (q *Queue) Served(cost int) {
	q.credit.current.answered, q.movedAt = q.credit.current.answered+cost, max(q.movedAt, q.credit.now)
}

// Timed takes a sample of the round trip.
func (q *Queue) Timed(trip time.Duration) { q.credit.time(trip) }

// InFlight is the sum of what Fly was told.
func (q *Queue) InFlight() int { return q.credit.inFlight }

// Limit is the most that may be in flight.
func (q *Queue) Limit() int { return q.credit.limit }

// Baseline is the round trip without a backlog.
func (q *Queue) Baseline() time.Duration { return q.credit.baseline.trip }
