package admit

import (
	"slices"
	"time"
)

const (
	// standingAge is a gateway's whole timeout. A queue stands if its commands leave older than that, on average.
	standingAge = 20 * time.Millisecond
	// missedAge is the least that a command counts for if it has missed its deadline, or its caller has gone.
	// Short timeouts would otherwise keep the queue young, and each answer just too late.
	missedAge = 200 * time.Millisecond
	// mostDebt is age times time, in seconds squared. A storm gets there in a sixth
	// of a second, and a queue that stands at 25 ms in half of one.
	mostDebt = 0.012
	// An excuse fades by a drainShare'th of the time that passes. A backlog gets younger
	// faster than that if the load is under eight ninths of what the cluster can do.
	drainShare = 8
	// An overload lasts as long as those just before it have in all, within these bounds. Its refusals bring
	// retries and keep the queue young, so only its end shows whether its cause has gone.
	shortestOverload, longestOverload = 500 * time.Millisecond, time.Second
	// An overload that ends with over a stormShare'th refused is watched for relapseWithin.
	stormShare, relapseWithin = 10, 200 * time.Millisecond
)

// standing decides whether one user is overloaded, by the age at which its commands leave the queue. It makes
// no difference whether that is growing or level, since bounded retries can keep it just above their timeout.
type standing struct {
	tally
	// refusedShare is the mean of late.
	refusedShare float64

	excuses excuses
	// debt sums the age that is not excused, over the time for which the queue has stood.
	debt float64

	overloaded bool
	// The latest overloads have followed each other from since to until. If the last
	// ended amid refusals, a queue that stands at all before watchedUntil is more of the same.
	since, until, watchedUntil time.Duration
}

// tally is of one user in one interval.
type tally struct {
	// queued is what waited when it began.
	queued int
	// ages is the sum over a weight of commands, of which some have missed their time. sent also counts the patient.
	ages                 time.Duration
	weight, missed, sent int
	asked, refused       int
}

// note takes commands that leave. Those that name a long timeout count as younger, by what they may always wait.
func (s *standing) note(cost int, age, timeout time.Duration) {
	s.weight, s.ages = s.weight+cost, s.ages+time.Duration(cost)*max(age-timeout/shortShare, 0)
}

func (s *standing) noteMissed(commands int, age time.Duration) {
	s.missed += commands
	s.note(commands, max(age, missedAge), 0)
}

// judge takes an interval that has ended.
func (q *Queue) judge(w *interval) {
	senders, sent, asked, hurried := 0, 0, 0, 0
	for _, u := range q.known.all {
		senders, sent, asked = senders+min(u.standing.sent, 1), sent+u.standing.sent, asked+u.standing.asked
		hurried += u.standing.weight
	}
	delay, pressure, anyStands := q.load.delayIn(w, &q.credit), calm, false
	for _, u := range q.known.all {
		s := &u.standing
		waits := s.judge(w, &q.config, outlook{delay, u.queued, q.credit.best(), 4*s.sent*senders >= 3*sent, q.credit.isFull(w)})
		if s.overloaded {
			u.calmFor.Store(0)
		} else {
			u.calmFor.Add(int64(w.length()))
		}
		if anyStands = anyStands || waits || s.overloaded; s.isSuspect(w) {
			pressure = overloaded
		}
	}
	usual := q.load.follow(w, &q.credit, asked, hurried, anyStands)
	if pressure == calm && (!usual || q.credit.pressure != calm && w.limited && q.credit.short < surgeIntervals) {
		pressure = surging
	}
	q.credit.setPressure(pressure)
}

// outlook is what the queue knows of a user at the end of an interval.
type outlook struct {
	delay  delay
	queued int
	rate   float64
	// heavy means that it has sent nearly an equal part, or more.
	heavy bool
	// full means that the cluster is known to do all that it can. The age of what has just come can then be foreseen, and counts half.
	full bool
}

// judge reports whether the user's commands are kept waiting.
func (s *standing) judge(w *interval, config *Config, o outlook) (waits bool) {
	age, seconds := s.ages/time.Duration(max(s.weight, 1)), w.length().Seconds()
	waits = age > standingAge || o.queued > 0 && (s.sent == 0 || w.limited)
	if o.full && waits && s.weight >= s.sent {
		age = max(age, time.Duration(float64(time.Second)*float64(o.queued)/o.rate/2))
	}
	s.excuses.follow(w, o.delay, age, s.asked, waits, config)
	if 2*s.missed > s.weight {
		s.excuses.growth = 0 // there are refusals already, and shorter waits can only help
	}
	if !s.isSuspect(w) {
		age -= s.excuses.age(config)
	}
	// A light user's commands are old because of a heavy one, and a few because the host is busy. To refuse those would cure nothing.
	backlog := max(o.queued, inTrip(min(float64(s.weight)/seconds, o.rate), age), inTrip(float64(s.missed)/seconds, missedAge))
	if s.isSuspect(w) {
		backlog *= 4 // a relapse is noticed soon, since callers in a hurry are all late meanwhile
	}
	s.follow(w, age, age > standingAge && o.heavy, backlog >= config.StartingCredit, o.queued < s.queued-s.asked/drainShare)
	s.tally = tally{queued: o.queued}
	return waits
}

func (s *standing) isSuspect(w *interval) bool { return s.overloaded || w.ended < s.watchedUntil }

func (s *standing) follow(w *interval, age time.Duration, stands, many, shrinks bool) {
	s.refusedShare += (float64(s.refused)/float64(max(s.asked, s.refused, 1)) - s.refusedShare) / steadyIntervals
	switch {
	case s.overloaded && w.ended < s.until:
	case s.overloaded:
		s.excuses.forget()
		if s.overloaded = false; s.refusedShare*stormShare > 1 {
			s.watchedUntil = w.ended + relapseWithin
		}
	case !stands:
		s.debt /= 2
	case w.ended < s.watchedUntil && many:
		s.overloaded, s.until = true, w.ended+min(w.ended-s.since, longestOverload)
	case shrinks:
	default:
		if s.debt += age.Seconds() * (w.length() - w.overtime).Seconds(); s.debt >= mostDebt && many {
			s.overloaded, s.since, s.until, s.debt = true, w.ended, w.ended+shortestOverload, 0
		}
	}
}

// Overloaded reports whether any user is.
func (q *Queue) Overloaded() bool {
	return slices.ContainsFunc(q.known.all, func(u *user) bool { return u.standing.overloaded })
}
