package admit

import "time"

const (
	// tightTrip is the round trip that credit allows for while a backlog stands. Two
	// of them, for a command that follows another on its key, fit in a gateway's 20 ms.
	tightTrip = 7 * time.Millisecond
	// usualTrip is for other times. It holds nothing back while answers are in time.
	usualTrip = 20 * time.Millisecond
	// standingIntervals of backlog make the credit tight. What a stall leaves is
	// mostly gone by then, and drains faster with more in flight.
	standingIntervals = 16
	// leastCredit keeps a few commands moving, whatever has been measured.
	leastCredit = 32
	// A tight limit grows by a 16th in an interval, at least, while round trips are
	// short. More would overshoot before a long round trip could show it.
	creditGrowth = 16

	// The baseline round trip falls by a quarter of the difference in an interval. It rises
	// by a 64th and a step, and only to longestBaseline, lest a growing queue be taken for distance.
	baselineFall, baselineRise    = 4, 64
	baselineStep, longestBaseline = 50 * time.Microsecond, 33 * time.Millisecond
	// A tight limit is too low once it has left under keptRate of the rate in
	// starvedIntervals more intervals than not. One hiccup shows in steadyIntervals of them.
	keptRate, starvedIntervals = 0.75, steadyIntervals + 2
	// A slow round trip counts up to longestSlow, and is forgotten by a 64th in each
	// interval, so by half in a second.
	longestSlow, slowFade = 100 * time.Millisecond, 64
	// While no backlog stands, a slowed round trip is half forgotten in a few seconds. It
	// is allowed for at slowedGrowth times the present rate.
	slowedFade, slowedGrowth = 4 * slowFade, 1.5
	// A backlog that is served at leapFactor times the usual rate is a leap, for leapLasts.
	leapFactor, leapLasts = 4, 2 * verdictLasts
)

// interval is what happened in one period of measurement. It lasts until something
// is answered, so a stall is one long interval.
type interval struct {
	began, ended time.Duration
	// answered is in units of cost.
	answered int
	// trips is the sum of timed round trips.
	trips time.Duration
	timed int
	// limited says that commands waited for credit, and deep that a deep pipeline sent some.
	// idle says that at some moment nothing waited, and nothing was in flight.
	limited, deep, idle bool
	// overloaded says that some user was, throughout. pressed says that one was
	// at least ahead of its share.
	overloaded, pressed bool
	// prompt says that commands met no queue inside the cluster. If they waited
	// here, that was only because the credit was still growing. congested says
	// that they did wait, here or there, and not for that reason.
	prompt, congested bool
}

func (w *interval) seconds() float64    { return (w.ended - w.began).Seconds() }
func (w *interval) rate() float64       { return float64(w.answered) / w.seconds() }
func (w *interval) trip() time.Duration { return w.trips / time.Duration(max(w.timed, 1)) }

// credit limits the cost of the commands in flight.
//
// By Little's law, a cluster that answers r commands a second keeps each for t if
// it is given r×t at once. So the limit is a measured rate times the round trip
// that is wanted. It grows while commands return sooner than that, and shrinks
// while they return later.
type credit struct {
	inFlight, limit int
	starting        int // Config.StartingCredit

	// recent holds the latest intervals, newest first. rate and trip are the means over
	// steadyIntervals of them, and sustained is the rate over all: replies come in bursts,
	// and the best of many short means would flatter the cluster. bests holds the highest
	// sustained rate in this stretch of memory and in the one before.
	recent          [standingIntervals]interval
	intervals       int // how much of recent is filled
	rate, sustained float64
	trip            time.Duration
	bests           [2]float64
	forgetAt        time.Duration

	// baseline is the round trip without a backlog.
	baseline time.Duration
	// standing counts the latest intervals in a row that had a backlog.
	standing int

	// If round trips stay long however little is sent, as on a busy host, the limit
	// shrinks the rate, and the rate the limit. So when the rate is too low, the round
	// trip is accepted as slow, and allowed for like the baseline. Too low is under usual,
	// the best rate from before the backlog, or well under peak, the best since.
	// starved counts the intervals that speak for it.
	usual, peak float64
	slow        time.Duration
	starved     int
	// calmAt is when there last was no backlog.
	calmAt time.Duration

	// slowed is the round trip of a cluster that has become slower with no more to do, as when its disks
	// are busy or a replica is lost. It needs more in flight for the same rate, and long before the
	// baseline could follow. Holding back would add a backlog to every wait, and then tighten the limit for it.
	slowed time.Duration

	trial trial
}

func (c *credit) best() float64 { return max(c.bests[0], c.bests[1], c.rate) }

// unqueuedTrip is the round trip that holding back would not shorten.
func (c *credit) unqueuedTrip() time.Duration { return max(c.baseline, c.slow, c.slowed) }

// tight leaves half a round trip of work waiting, so that a far cluster never idles.
func (c *credit) tight() time.Duration { return max(tightTrip, c.unqueuedTrip()*3/2) }

// tighten does not wait for a backlog to stand.
func (c *credit) tighten() { c.standing = standingIntervals }

// measure takes an interval that has ended, and completes it.
func (c *credit) measure(w *interval) {
	c.measureRate(w)
	c.measureSlowed(w)
	trip := w.trip()
	switch backlog := w.limited || w.deep && trip > c.tight(); {
	case w.overloaded:
	case w.idle || !backlog:
		c.standing = 0
	case w.deep:
		c.tighten() // a deep pipeline is a backlog by itself
	default:
		c.standing = min(c.standing+1, standingIntervals)
	}
	if w.timed > 0 {
		c.measureBaseline(trip)
	}
	c.measureSlow(w)
	c.followTrial(w)
	w.prompt = w.timed > 0 && trip < (c.baseline+max(tightTrip, c.baseline*3/2))/2
	w.congested = w.limited && !w.prompt || trip > c.tight()
}

func (c *credit) measureRate(w *interval) {
	copy(c.recent[1:], c.recent[:])
	c.recent[0], c.intervals = *w, min(c.intervals+1, len(c.recent))
	short, long := c.latest(steadyIntervals), c.latest(len(c.recent))
	c.rate, c.trip, c.sustained = short.rate(), short.trip(), long.rate()
	if w.pressed {
		return // a growing backlog is served in large batches, at a rate that no prompt caller gets
	}
	if w.ended >= c.forgetAt {
		c.bests, c.forgetAt = [2]float64{1: c.bests[0]}, w.ended+memory
	}
	c.bests[0] = max(c.bests[0], c.sustained)
}

// latest joins so many of the latest intervals.
func (c *credit) latest(intervals int) (sum interval) {
	for _, w := range c.recent[:min(intervals, c.intervals)] {
		sum.began, sum.ended = w.began, max(sum.ended, w.ended)
		sum.answered, sum.trips, sum.timed = sum.answered+w.answered, sum.trips+w.trips, sum.timed+w.timed
	}
	return sum
}

func (c *credit) measureBaseline(trip time.Duration) {
	onTrust := c.inFlight > c.usualLimit() // it may be a queue, which must not become the baseline
	if trip < c.baseline {
		c.baseline -= (c.baseline - trip) / baselineFall
	} else if c.standing == 0 && c.baseline < longestBaseline && !onTrust {
		c.baseline = min(trip, c.baseline+c.baseline/baselineRise+baselineStep)
	}
}

func (c *credit) measureSlow(w *interval) {
	// While the limit holds commands back and round trips stay as they were, it has found no queue yet, and must go on growing.
	if !w.limited || c.trip > c.slow*5/4 || c.trip < c.slow*3/4 {
		c.slow -= c.slow / slowFade
	}
	if c.standing == 0 && c.intervals >= standingIntervals {
		c.usual = max(c.bests[0], c.bests[1])
	}
	// The usual rate is only what was asked for. If that alone were kept, an overload could shrink the rate to it, and so last.
	switch c.peak = max(c.peak, c.sustained); {
	case c.standing == 0:
		c.peak, c.calmAt = 0, w.ended
	case c.rate > 2*c.usual:
		c.peak = max(c.peak, c.rate) // the sustained rate still has the quiet time in it
	}
	tooLow := c.rate < max(c.usual, c.peak*keptRate) || c.limit == leastCredit
	if c.standing == standingIntervals && tooLow && c.trip > c.tight() {
		c.starved++
	} else {
		c.starved = max(c.starved-1, 0)
	}
	if c.starved == starvedIntervals {
		c.peak, c.starved, c.slow = 0, 0, min(c.trip, longestSlow)
	}
}

// measureSlowed tells a slower cluster from a queue by the rate: a queue lengthens round trips
// at the best rate. It can be wrong, so it fades, and counts for nothing in a storm.
func (c *credit) measureSlowed(w *interval) {
	switch {
	case w.overloaded:
		c.slowed = 0
	case c.standing == standingIntervals:
		c.slowed -= c.slowed / slowFade
	case c.trip < c.slowed:
		c.slowed -= (c.slowed - c.trip) / baselineFall
	default:
		c.slowed -= c.slowed / slowedFade
	}
	if !w.overloaded && c.standing < standingIntervals && c.rate < c.best()*keptRate {
		// One long round trip may be a stall that is over.
		c.slowed = max(c.slowed, min(w.trip(), c.recent[1].trip(), longestSlow))
	}
}

// leaping means that a quiet process has just been asked for far more than it knows the cluster to take. Its verdict may
// be wrong, and a tight limit would keep it from finding out. If the verdict is right, hurried callers need that limit soon.
func (c *credit) leaping(w *interval) bool {
	return !w.deep && c.usual > 0 && c.peak > leapFactor*c.usual && w.ended-c.calmAt < leapLasts
}

// usualLimit is for when no backlog stands, and the cluster has not slowed.
func (c *credit) usualLimit() int {
	return max(c.starting, inTrip(c.best(), 2*max(c.baseline, c.slow)+usualTrip))
}

// grant sets the limit for the interval after w.
func (c *credit) grant(w *interval) {
	if c.trial.limit > 0 {
		c.limit = c.trial.limit
		return
	}
	if c.standing < standingIntervals {
		// If the cluster has lost capacity after all, more in flight would only queue. So this goes by the present rate.
		rate := min(c.best(), slowedGrowth*max(c.rate, w.rate()))
		c.limit = max(c.usualLimit(), inTrip(rate, 2*c.slowed+usualTrip))
		return
	}
	rate := max(c.rate, min(w.rate(), c.best())) // a stall is over with its interval
	// Until the limit is judged, it may cost half the rate at most.
	least := max(leastCredit, inTrip(max(c.usual, c.peak)/2, min(w.trip(), usualTrip)))
	if c.leaping(w) {
		least = max(least, c.starting)
	}
	if w.limited && w.timed > 0 && w.trip() < c.tight() {
		// Credit that has come back also waits, for the next pack. Little's law counts
		// that as part of the round trip, and would leave the cluster short of work.
		least = max(least, c.limit+c.limit/creditGrowth)
	}
	c.limit = max(least, inTrip(rate, c.tight()))
}

func inTrip(rate float64, trip time.Duration) int { return int(rate * trip.Seconds()) }
