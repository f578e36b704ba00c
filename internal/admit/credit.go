package admit

import (
	"math"
	"slices"
	"time"
)

const (
	// StartingCredit is the least while nobody is in a hurry. It is what may be in
	// flight before anything is known of the cluster.
	StartingCredit = 1024
	// leastCredit keeps a few commands moving, whatever has been measured.
	leastCredit = 32
	// The credit can be trimmed to a fifth.
	trimStep, mostTrims = 0.9, 15
)

// credit limits the commands in flight. What waits inside the cluster can be
// neither refused nor overtaken, so the rest must wait in the queue.
//
// By Little's law, a cluster that answers r commands a second keeps each for t
// if it is given r×t at once. So the credit is the best recent rate, times the
// round trip that is wanted. While the cluster has room, commands return sooner
// than that, and the credit grows by itself. A round trip that is long without
// load, as on a slow network, is allowed for on top.
type credit struct {
	inFlight int

	// recent holds the latest windows, and rate is the rate over them. bests holds
	// its highest value in this stretch of memory and in the one before.
	recent [trendWindows]struct {
		answered int
		length   time.Duration
	}
	windows  int
	rate     float64
	bests    [2]float64
	forgetAt time.Duration
	// calm is the round trip without load, and lately the round trip, smoothed.
	calm, lately time.Duration

	// wanted is the round trip that callers need, and limit the credit for it.
	wanted time.Duration
	limit  int
	// trims counts the steps by which the limit is cut, while the round trip is
	// longer than wanted. The best rate comes from deep queues and lucky moments,
	// and overstates what the cluster does with a short round trip.
	trims int
	// bonus lets the credit double with each prompt round trip, where the
	// measured rate would take several windows.
	bonus int
	trial trial
}

func (c *credit) best() float64 { return slices.Max(c.bests[:]) }

// aim is the shortest round trip that is worth asking for.
func (c *credit) aim() time.Duration {
	return min(max(shortTrip, c.calm*3/2+time.Millisecond)<<c.trial.doublings, c.longest())
}

func (c *credit) longest() time.Duration { return 2*c.calm + longTrip }

// prompt reports that commands meet no queue inside the cluster.
func (c *credit) prompt() bool { return c.lately < max(c.aim()/2, c.calm*5/4) }

func (c *credit) free() int { return c.limit + c.bonus - c.inFlight }

// measure takes a window that ends now.
func (c *credit) measure(now time.Duration, w *tally, overloaded bool, floor int) {
	slot := &c.recent[c.windows%trendWindows]
	slot.answered, slot.length = w.answered, now-w.began
	c.windows++
	answered, length := 0, time.Duration(0)
	for _, r := range c.recent {
		answered, length = answered+r.answered, length+r.length
	}
	if now >= c.forgetAt {
		c.bests, c.forgetAt = [2]float64{1: c.bests[0]}, now+memory
	}
	c.rate = float64(answered) / length.Seconds()
	c.bests[0] = max(c.bests[0], c.rate)
	if !w.limited || !c.prompt() {
		c.bonus /= 2
	}

	switch trip := mean(w.trips, w.timed); {
	case w.timed == 0:
	case trip < c.calm:
		c.calm -= (c.calm - trip) / 4
	case overloaded:
	case w.limited && c.limit == floor, !w.limited && !w.loaded && c.calm < longTrip/3:
		// A round trip that the credit itself decided must not raise the credit.
		// Others do so slowly and not far, lest a growing queue be taken for calm.
		c.calm = min(trip, c.calm+c.calm/64+50*time.Microsecond)
	}
}

// grant sets the credit for the round trip that callers need, as far as that is
// sensible. With no need to hurry it is at least floor.
func (c *credit) grant(needed time.Duration, floor int) {
	if c.wanted = min(max(needed, c.aim()), c.longest()); needed < c.longest() {
		floor = leastCredit
	} else {
		c.trims = 0
	}
	c.limit = max(floor, int(c.best()*c.wanted.Seconds()*math.Pow(trimStep, float64(c.trims))))
}

// trim takes one step toward the round trip that is wanted, unless that has
// cost half the throughput or the usual load.
func (c *credit) trim(w *tally) {
	switch {
	case w.timed == 0:
	case w.limited && mean(w.trips, w.timed) > c.wanted && c.rate > max(c.trial.usual, c.trial.proven/2):
		c.trims = min(c.trims+1, mostTrims)
	default:
		c.trims = max(c.trims-1, 0)
	}
}

// trial finds out whether a short aim is what holds the cluster back, as when
// the round trip has grown since calm times. Otherwise the refusals that the aim
// causes could keep an overload going for ever.
type trial struct {
	doublings int
	// usual is the rate from before the queue stood, and proven the best since.
	usual, proven float64
	// before is the rate before the latest doubling, while that is on trial.
	before float64
	// slow is the windows of this spell with a long round trip, less those without.
	slow int
	// Commands are counted from since, and no trial begins before restUntil.
	offered, answered int
	since, restUntil  time.Duration
}

// observe takes a window that ends now. held says that a short aim kept commands waiting.
func (t *trial) observe(now time.Duration, w *tally, aim time.Duration, held bool) {
	if w.timed > 0 && mean(w.trips, w.timed) > max(2*shortTrip, aim) {
		t.slow++
	} else if w.timed > 0 {
		t.slow--
	}
	t.offered, t.answered = t.offered+w.offered, t.answered+w.answered
	if now-t.since < spell {
		return
	}
	length, before, slow := (now - t.since).Seconds(), t.before, t.slow
	rate, offered := float64(t.answered)/length, float64(t.offered)/length
	t.since, t.offered, t.answered, t.before, t.slow, t.proven = now, 0, 0, 0, 0, max(t.proven, rate)
	enough := max(t.usual, t.proven*2/3)
	// While far more is offered than the usual load and its retries, no credit
	// would end the overload. More is then worth having only if answers are too
	// late for hurried callers anyway.
	most, worthIt := 4, rate < enough
	if offered > 3.5*enough {
		most, worthIt = 2, slow > 0
	} else if w.refused > 0 {
		t.restUntil = min(t.restUntil, now) // here it may end the overload
	}
	switch {
	case t.doublings > most:
		t.doublings = most
	case before > 0 && held && rate < before*1.3: // the cluster itself is the limit
		t.doublings, t.restUntil = t.doublings-1, now+memory/2
	case held && worthIt && now >= t.restUntil && t.doublings < most:
		t.doublings, t.before = t.doublings+1, rate
	case before > 0:
		t.restUntil = now + memory/2
	case t.doublings > 0 && now >= t.restUntil:
		t.doublings--
	}
}
