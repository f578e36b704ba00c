package admit

import "time"

const (
	// A load has surged if it is surge times the usual. Retries make it twice that, or more.
	surge = 1.5
	// It counts as one for as long as the credit is short, up to surgeIntervals. By then its user is overloaded, or can wait.
	surgeIntervals = 20
	// What is usual moves by a quickStep'th of the difference in an interval, and by a slowStep'th while a queue stands.
	quickStep, slowStep = 16, 256
	// The credit takes at most growthTrips round trips to grow to a sudden load, or growthLasts if that is longer.
	growthTrips, growthLasts = 12, 500 * time.Millisecond
)

// load is what one queue usually carries, for all its users.
type load struct {
	// usualRate is the cost that was served in a second before a queue stood, and highestRate the most since.
	usualRate, highestRate float64
	// These are the commands asked for in a second.
	askedOfLate, askedUsually float64
	// patient means that a patient caller's have left in this interval.
	patient bool
}

// delay is what an interval has added to a backlog's age, through no fault of its callers.
type delay struct {
	// lost is by the cluster's being slower than the usual load.
	lost time.Duration
	// lingers means that there is still a backlog, here or inside the cluster.
	lingers bool
	// drained is by a drain.
	drained time.Duration
	// If growingFor is not zero, it was the credit that kept commands waiting, which may take so long to grow.
	growingFor time.Duration
}

func (l *load) delayIn(w *interval, c *credit) (d delay) {
	if d.lost = w.overtime; max(c.rateOf(steadyIntervals), w.rate()) < l.usualRate*3/4 {
		slowness := 1 - w.rate()/l.usualRate
		d.lost = max(d.lost, time.Duration(float64(w.length())*slowness*(1+1.0/drainShare)))
	}
	d.lingers = w.limited || w.trip() > c.tight()*3/4
	if w.drained {
		d.drained = time.Duration(float64(w.length()) * (1 - w.rate()/max(c.best(), w.rate(), 1)))
	}
	if unqueued := w.timed > 0 && w.trip() < c.tight()*3/4; w.limited && unqueued && (c.baseline.guessed || c.rateOf(2) > l.highestRate) {
		d.growingFor = max(growthLasts, growthTrips*c.baseline.trip)
	}
	return d
}

// follow takes an interval, and reports whether the load is about what it has been, or all patient.
func (l *load) follow(w *interval, c *credit, asked, hurried int, stands bool) bool {
	if l.highestRate = max(l.highestRate, c.rateOf(2)); stands || w.overtime > 0 {
		l.usualRate += (w.rate() - l.usualRate) / slowStep
	} else {
		l.usualRate, l.highestRate = l.usualRate+(w.rate()-l.usualRate)/quickStep, c.rateOf(2)
	}
	perSecond := float64(asked) / w.length().Seconds()
	l.askedOfLate += (perSecond - l.askedOfLate) / 2
	l.askedUsually += (perSecond - l.askedUsually) / (2 * quickStep)
	if l.patient {
		l.patient = false
		return hurried <= 1 // such as a probe
	}
	return l.askedOfLate <= surge*l.askedUsually
}

// excuses are the part of one user's age that shows no overload. Both fade, so the backlog must be worked off.
type excuses struct {
	// hiccup is the time that the cluster has lost, in a stall or a slow spell. It counts only for callers who have not begun to retry.
	// growth is the age that a sudden load had reached while the credit was growing, and what drains have added.
	hiccup, growth time.Duration

	// The user's commands have been waiting for so long, and for busy of that there was no stall. It has asked for so many meanwhile.
	waited, busy time.Duration
	asked        int
	// usual is what it asked for in a second before.
	usual float64
	// learnt is the step by which that moves, and so short for a new user.
	learnt int
}

func (e *excuses) forget() { *e = excuses{usual: e.usual, learnt: e.learnt} }

func (e *excuses) follow(w *interval, d delay, age time.Duration, asked int, waits bool, config *Config) {
	if w.overtime == 0 {
		if e.learnt = min(e.learnt+1, slowStep); !waits {
			e.learnt = min(e.learnt, quickStep)
		} else if e.learnt > quickStep {
			e.learnt = slowStep
		}
		e.usual += (float64(asked)/w.length().Seconds() - e.usual) / float64(e.learnt)
	}
	if !waits {
		if e.waited, e.busy, e.asked = 0, 0, 0; !d.lingers {
			e.hiccup, e.growth = 0, 0
		}
	}
	e.waited, e.busy, e.asked = e.waited+w.length(), e.busy+w.length()-w.overtime, e.asked+asked
	// What follows a long stall is no sudden load.
	fade := w.length() / drainShare
	if e.growth = max(e.growth-fade, 0) + d.drained; e.busy < d.growingFor && e.waited-e.busy < growthLasts {
		e.growth = max(e.growth, min(age, e.busy))
	}
	if d.lost > 0 {
		// Ages stop growing at the deadline, so that is never quite excused.
		e.hiccup = min(e.hiccup+d.lost, config.Deadline*15/16)
	} else {
		e.hiccup = max(e.hiccup-fade, 0)
	}
}

func (e *excuses) age(config *Config) time.Duration {
	if e.asked > inTrip(surge*e.usual, e.waited)+config.StartingCredit {
		return e.growth
	}
	return max(e.hiccup, e.growth)
}
