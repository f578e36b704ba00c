package admit

import "time"

const (
	// A trial cuts the limit to a third. A deeper cut would leave even a full cluster idle between two packs.
	trialCut = 3
	// findingLasts is how long a trial's finding holds. It is several of the slowest round trips, in each of which the credit can grow.
	findingLasts = 500 * time.Millisecond
)

// trial finds out whether the cluster is full, before a user is refused for it.
//
// A backlog also grows where the credit is too small: the process has been quiet, and round trips have become long, as on
// a busy host. From outside that looks just like a queue in the cluster. So the limit is cut for one round trip. A full
// cluster then answers as many as before, only sooner. If it answers fewer, the credit set the rate, and gets a reprieve.
type trial struct {
	// limit is the cut one, or zero while no trial goes on. rate is from before the cut.
	limit int
	rate  float64
	// earlier is how much may still be in flight from before the cut.
	earlier int
	// The cluster counts as full from reprievedUntil to fullUntil.
	reprievedUntil, fullUntil time.Duration
}

func (t *trial) foundFull(w *interval) bool {
	return t.reprievedUntil <= w.ended && w.ended <= t.fullUntil
}

// try sees to it that there is a finding, or will be.
func (c *credit) try(w *interval) {
	t := &c.trial
	// Without a usual rate there has been a backlog from the start, and the credit has grown as far as it can.
	mayBeShort := w.limited && c.usual > 0
	switch {
	case t.limit > 0 || w.ended <= t.fullUntil:
	case mayBeShort && w.trip() < c.slowed*5/4:
		c.reprieve(w) // such round trips are known to be no queue
	case mayBeShort && w.trip() > c.tight():
		*t = trial{limit: max(leastCredit, c.inFlight/trialCut, inTrip(c.rate, c.tight())), rate: c.rate, earlier: c.inFlight}
	default:
		t.fullUntil = w.ended
	}
}

// followTrial takes an interval that has ended.
func (c *credit) followTrial(w *interval) {
	t := &c.trial
	if t.limit == 0 {
		return
	}
	if t.earlier > t.limit {
		t.earlier = min(t.earlier-w.answered, c.inFlight)
		return
	}
	if t.limit, t.fullUntil = 0, w.ended+findingLasts; w.limited && w.rate() < t.rate*keptRate {
		c.reprieve(w)
	}
}

// reprieve allows for the present round trip, so that the credit grows. A backlog that outgrows even that is an overload.
func (c *credit) reprieve(w *interval) {
	c.trial.reprievedUntil, c.trial.fullUntil = w.ended+findingLasts, w.ended+2*findingLasts
	c.slow, c.standing = min(w.trip(), longestSlow), 0
}
