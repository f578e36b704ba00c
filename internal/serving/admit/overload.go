package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

const (
	// overloadLasts is how long a connection's retries may go on after it was far behind.
	overloadLasts = time.Second
	// verdictLasts is how long one verdict of overload holds. Refusals bring retries, so what is
	// asked meanwhile proves nothing, and cannot prolong it. A storm may need three to end, in two seconds.
	verdictLasts = 500 * time.Millisecond
	// firstExcess is what a first verdict needs, in time at the best rate. It is more than a busy host's hiccups
	// leave. A storm has three tries for each request, and gets there in little over a tenth of a second.
	firstExcess = 200 * time.Millisecond
	// leastExcess is what a verdict needs right after another. It is more than a busy thread's bunches come to.
	leastExcess = 40 * time.Millisecond
	// A user that has been ahead in each of unbrokenIntervals needs no such excess, since a bunch has a lull
	// beside it. A slight overload is slow to build one up, and hurried callers would all be late meanwhile.
	unbrokenIntervals = steadyIntervals + 1
	// renewalSteps take the place of steadyIntervals right after an overload. Each
	// costs hurried callers 2% of their answers, and one alone could be a clump.
	renewalSteps = 2
	// A backlog that has taken no step in levelIntervals has stopped growing. A load of
	// a tenth over the best rate takes one in half as many.
	levelIntervals = 8
	// Callers that wait for their answers begin with a batch each, of leastBatch commands
	// or more. Their backlog grows until all have been read, for which openingSteps allow.
	leastBatch, openingSteps = 3, 16
	// The high-water mark that a step must pass falls by a 64th in each interval, so by half in a second.
	highWaterFade = 64
	// tolerance is the error allowed for in the best rate, so that a load which just
	// equals it is no overload.
	tolerance = 1.0 / 32
)

// demand decides whether one user is overloaded: whether its backlog keeps growing
// because it asks for more than its share of the cluster's best recent rate. So a stall
// or a slow spell overloads nobody. Nor do callers that wait for their answers, whose
// backlog stays level. Its counts are in units of cost.
type demand struct {
	overloaded bool
	until      time.Duration
	// outlasted means that the verdict counts from the end of this interval.
	outlasted bool

	// asked and sent are of this interval. What is asked leaves out deep pipelines.
	asked, sent int
	// spreads is the sum of submit.Terms.Spread over all that was asked.
	spreads time.Duration

	// unread is how long input piles up in a socket before it is read.
	unread time.Duration
	// excess is how far the user has got ahead of its share. It takes a step each time
	// that it passes its high-water mark, and level counts the intervals since the last.
	excess, highWater float64
	steps, level      int
	// unbroken counts the latest intervals in a row in which it asked for more than its share.
	unbroken int
	// opened is how much of the excess may have come as batches on idle connections.
	opened float64
	// relapsing means that it has been taking steps ever since its last overload.
	relapsing bool
}

// ask takes commands that have arrived at a source.
func (d *demand) ask(s *Source, commands, cost int, terms submit.Terms) {
	spread := terms.Spread
	if terms.Paced && s.owed >= DeepPipeline {
		// It may be read no faster than it is answered. Then only its age shows that it asks for more.
		spread = max(spread, terms.Age)
	}
	d.asked, d.spreads = d.asked+cost, d.spreads+time.Duration(cost)*spread
	if s.opening && !terms.Paced && commands >= leastBatch+int(spread/batchGap) {
		d.opened += float64(cost)
	}
}

// judgeUsers takes an interval that has ended, and reports whether any user is
// overloaded, and whether any is at least ahead of its share.
func judgeUsers(users []*user, w *interval, c *credit) (overloaded, pressed bool) {
	best, active, sent := c.best(), 0, 0
	for _, u := range users {
		if sent += u.demand.sent; u.demand.sent > 0 || u.queued > 0 {
			active++
		}
	}
	possible := max(best, w.rate()) * w.seconds() * (1 + tolerance)
	for _, u := range users {
		d := &u.demand
		// A user's share is what the others left, but never less than an equal part.
		share := max(possible-float64(sent-d.sent), possible/float64(max(active, 1)))
		if arrived := d.measureArrivals(w); d.overloaded {
			d.awaitEnd(w)
		} else {
			d.observe(w, arrived-share, best)
			d.judge(w, c)
		}
		if d.overloaded {
			u.calmFor.Store(0)
		} else {
			u.calmFor.Add(int64(w.ended - w.began))
		}
		overloaded, pressed = overloaded || d.overloaded, pressed || d.steps > 0
		d.asked, d.sent, d.spreads = 0, 0, 0
	}
	return overloaded, pressed
}

// measureArrivals returns what reached the machine in an interval. A process that is short
// of time to read is asked for no more than it reads, but it also falls further behind.
func (d *demand) measureArrivals(w *interval) float64 {
	if d.asked == 0 {
		d.unread /= 2
		return 0
	}
	length := w.ended - w.began
	further := min(max(d.spreads/time.Duration(d.asked)-d.unread, -length), length)
	d.unread += further
	return float64(d.asked) * (1 + further.Seconds()/length.Seconds())
}

// observe takes what the user has asked beyond its share.
func (d *demand) observe(w *interval, beyond, best float64) {
	// Only a stall can make the excess negative. If it was this process's own, that
	// pays for the requests that are then read all at once.
	stalled := w.seconds() - intervalLength.Seconds()
	d.excess = max(d.excess+beyond, min(d.excess, 0)-best*stalled, -best*timeouts.DefaultDeadline.Seconds())
	step := best * intervalLength.Seconds() / steadyIntervals
	switch d.level, d.highWater = d.level+1, d.highWater-d.highWater/highWaterFade; {
	case !w.congested && d.unread <= tightTrip:
		d.steps, d.excess, d.highWater, d.opened = 0, d.excess/2, d.highWater/2, d.opened/2
	case beyond > 0 && d.excess > d.highWater+step:
		d.steps, d.level, d.highWater = d.steps+1, 0, d.excess
	case d.level >= levelIntervals:
		d.steps, d.opened = 0, d.opened/2
	}
	if d.unbroken++; beyond <= 0 {
		d.unbroken = 0
	}
	d.relapsing = d.relapsing && d.steps > 0
}

// judge asks more of a first verdict than of the next, since its refusals bring retries, and so can begin a storm.
func (d *demand) judge(w *interval, c *credit) {
	if !d.relapsing {
		// A few dozen callers can outgrow the best rate of a quiet process, and still all be in flight at once.
		needed := float64(max(c.starting, inTrip(c.best(), firstExcess)))
		if d.steps < steadyIntervals-1 || d.excess < needed/2 {
			return
		}
		// The trial begins early, so that it delays a right verdict little. After a reprieve the backlog must be growing still.
		if c.try(w); !c.trial.foundFull(w) || d.excess < needed || d.level > 0 {
			return
		}
	}
	if d.outgrows(c.best()) {
		d.overloaded, d.until = true, w.ended+verdictLasts
	}
}

// outgrows reports that the excess has kept growing.
func (d *demand) outgrows(best float64) bool {
	// The best rate is often no more than the usual load, so input that comes in bunches takes steps as well.
	if d.excess < best*leastExcess.Seconds() && d.unbroken < unbrokenIntervals {
		return false
	}
	// A batch that is slow to be read counts twice, by measureArrivals.
	return d.steps >= steadyIntervals && d.excess > 2*d.opened || d.steps >= openingSteps
}

// outlast takes a gateway's long backlog that has begun to miss the default deadline. In a stall no interval ends,
// and afterwards the verdict would take a good part of a second, which would be spent on what nobody waits for.
func (u *user) outlast() {
	u.demand.overloaded, u.demand.outlasted = true, true
	u.calmFor.Store(0)
}

func (d *demand) awaitEnd(w *interval) {
	if d.outlasted {
		d.outlasted, d.until = false, w.ended+verdictLasts
		return
	}
	if w.ended >= d.until || !w.limited && w.prompt && d.unread <= timeouts.OverloadedWait {
		*d = demand{unread: d.unread, steps: steadyIntervals - renewalSteps, relapsing: true}
	}
}
