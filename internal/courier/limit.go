package courier

import (
	"slices"
	"time"
)

const (
	// Normally the limit is loose: a passing stall should be worked off at
	// full speed. Under overload it is tight, since all that waits inside the
	// cluster delays commands that can no longer be shed.
	// A request may need two round trips, if it follows another on its key, and
	// both must fit in a gateway's 20 ms. That costs about a fifth of the peak.
	looseFloor, looseQueueing = 1024, 100 * time.Millisecond
	tightFloor, tightTrip     = 32, 7 * time.Millisecond

	ratePeriod  = 50 * time.Millisecond
	ratePeriods = 20
	// overloadMemory is how much of the best rate outlives a period of
	// overload. Half is forgotten in seven seconds.
	overloadMemory = 0.995
)

// limit decides how many commands may be in flight. By Little's law, a
// cluster that answers r commands a second keeps each for t if it is given
// r×t at once. So the limit is the best recent rate, times the round trip of
// calm times, with some to spare. While the cluster has room, commands return
// sooner than that and the limit grows by itself.
type limit struct {
	// inFlight leaves out overtaken commands. They wait for the coordinator,
	// perhaps for a whole election, and must not keep out those that do not.
	inFlight int

	answered    int // in this period
	periodStart time.Duration
	periods     int
	rate        float64              // answers a second, smoothed
	rates       [ratePeriods]float64 // its recent values
	bestRate    float64

	calm      time.Duration // the round trip without overload
	lately    time.Duration // the round trip, smoothed
	measured  bool          // calm is no longer just a guess
	tripSum   time.Duration
	tripCount int
	reached   bool // the limit has held commands back since calm was last updated
	atFloor   bool // when calm was last updated
}

func (l *limit) allowed(overloaded bool) int {
	if !overloaded {
		return max(looseFloor, l.answersIn(2*l.calm+looseQueueing))
	}
	// Round trips of over twice the aim are slow for some other reason, and
	// holding back so hard would only lose answers.
	return max(tightFloor, l.answersIn(min(max(l.aim(), l.lately/2), 2*l.aim())))
}

// aim is the round trip that is wanted under overload.
func (l *limit) aim() time.Duration { return max(tightTrip, l.calm*3/2+time.Millisecond) }

func (l *limit) answersIn(d time.Duration) int { return int(l.bestRate * d.Seconds()) }

func (l *limit) observe(roundTrip time.Duration) {
	l.tripSum += roundTrip
	l.tripCount++
	l.lately += (roundTrip - l.lately) / 16
}

func (l *limit) endPeriod(now time.Duration, overloaded bool) {
	// Replies come in bursts, and the best of raw periods would be twice too high.
	l.rate += (float64(l.answered)/(now-l.periodStart).Seconds() - l.rate) / 3
	l.rates[l.periods%ratePeriods] = l.rate
	if recent := slices.Max(l.rates[:]); overloaded {
		// The tight limit holds the rate down whenever a round trip is slow for
		// another reason. If it followed that rate, both would spiral to the floor.
		l.bestRate = max(recent, l.bestRate*overloadMemory)
	} else {
		l.bestRate = recent
	}
	l.answered, l.periodStart = 0, now
	if l.periods++; l.periods%ratePeriods == 0 && l.tripCount > 0 {
		l.updateCalm(l.tripSum/time.Duration(l.tripCount), overloaded)
		l.tripSum, l.tripCount, l.reached = 0, 0, false
	}
}

func (l *limit) updateCalm(mean time.Duration, overloaded bool) {
	wasAtFloor := l.atFloor
	l.atFloor = overloaded && l.inFlight <= 2*tightFloor && l.answersIn(l.aim()) <= tightFloor
	switch {
	case !overloaded && (!l.reached || l.allowed(false) == looseFloor):
		// A round trip that the limit itself decided must not raise the limit.
		// Other ones do so slowly, lest the onset of overload be taken for calm.
		l.calm = min(mean, l.calm+l.calm/4+time.Millisecond)
		l.measured = l.measured || l.calm == mean
	case wasAtFloor && l.atFloor:
		// The cluster is this slow with next to nothing of ours in it, so
		// holding back cannot help: the old figure no longer applies.
		l.calm = mean
	}
}
