package admit

import (
	"time"
)

const (
	// standingAge is a gateway's whole timeout. A queue stands if its commands leave older than that, on average.
	standingAge = 20 * time.Millisecond
	// missedAge is the least that a command counts for if it has missed its deadline, or its caller has gone.
	// Short timeouts would otherwise keep the queue young, and each answer just too late.
	missedAge = 200 * time.Millisecond
	// mostDebt is age times time, in seconds squared. A storm gets there in a tenth
	// of a second, and a queue that stands at 25 ms in half of one.
	mostDebt = 0.012
	// leastSlowBacklog is enough for an overload, if the commands are so slow that they wait for half of their time.
	leastSlowBacklog = 32
	// A backlog that shrinks so fast that it will be gone within drainsWithin is left to do so.
	drainsWithin = time.Second
	// An overload lasts as long as those just before it have in all, within these bounds. Its refusals bring
	// retries and keep the queue young, so only its end shows whether its cause has gone.
	shortestOverload, longestOverload = 500 * time.Millisecond, time.Second
	// An overload that ends with over a stormShare'th refused is watched for relapseWithin.
	// A load that is a twentieth too much needs that long to make the queue stand again.
	stormShare, relapseWithin = 50, 400 * time.Millisecond
)

// standing decides whether a queue is overloaded, by its age. It makes no difference
// whether that is growing or level, since bounded retries can keep it just above their timeout.
type standing struct {
	tally
	// refusedShare is the mean of late.
	refusedShare float64

	arrears arrears
	// These show a backlog that is not in the queue, such as one in the sockets.
	leftLate, leftMissed cohort
	// debt sums the age that is not excused, over the time for which the queue has stood.
	debt float64

	overloaded bool
	// The latest overloads have followed each other from since to until. If the last
	// ended amid refusals, a queue that stands at all before watchedUntil is more of the same.
	since, until, watchedUntil time.Duration
	// refilled is what was unanswered just after its end.
	refilled int
}

// A cohort is about how many commands have left within their own age, and so must have waited together.
// One interval's rate times that age would take a few very old ones for thousands.
type cohort float64

func (c *cohort) follow(w *interval, left int, age time.Duration) {
	if age <= w.length() {
		*c = cohort(inTrip(w.perSecond(left), age))
	} else {
		*c = *c*cohort(1-w.length().Seconds()/age.Seconds()) + cohort(left)
	}
}

// tally is of one interval.
type tally struct {
	// queued is what waited when it began.
	queued int
	// ages is the sum over a weight of commands, of which some have missed their time.
	ages           time.Duration
	weight, missed int
	// grace is what the latest command may always wait.
	grace time.Duration
	// These count hurried commands: those that came, were sent on, and were refused or given up.
	asked, taken, dropped int
	// overdue means that one was taken when half of its time had passed.
	overdue bool
}

// note takes commands that leave. Those that name a long timeout count as younger, by what they may always wait.
func (t *tally) note(cost int, age, timeout, deadline time.Duration) {
	t.overdue = t.overdue || isOverdue(age, timeout, deadline)
	t.grace = timeout / shortShare
	t.weight, t.ages = t.weight+cost, t.ages+time.Duration(cost)*max(age-t.grace, 0)
}

// isOverdue reports that a command has waited for half of the default deadline, and of any longer timeout.
func isOverdue(age, timeout, deadline time.Duration) bool { return age > max(timeout, deadline)/2 }

func (t *tally) noteMissed(commands int, age time.Duration) {
	t.missed, t.weight, t.ages = t.missed+commands, t.weight+commands, t.ages+time.Duration(commands)*max(age, missedAge)
}

// age is the mean of the commands that have left, or what those that have just come will reach, if that is more.
func (s *standing) age(w *interval, queued int) time.Duration {
	if s.weight == 0 && queued > 0 {
		return s.arrears.age + w.length()
	}
	age := s.ages / time.Duration(max(s.weight, 1))
	pace := max(w.perSecond(s.taken), s.arrears.usual, 1)
	return max(age, time.Duration(float64(time.Second)*float64(queued)/pace)-s.grace)
}

// judge takes an interval that has ended, the hurried commands that then wait, and the cost in flight.
func (s *standing) judge(w *interval, config *Config, queued, inFlight int) {
	age, isSuspect := s.age(w, queued), s.overloaded || w.ended < s.watchedUntil
	if s.arrears.follow(w, &s.tally, age); !isSuspect {
		age -= s.arrears.excuse(config.Deadline)
	}
	// A few commands are old because the host is busy. To refuse those would cure nothing.
	s.leftLate.follow(w, min(s.weight, w.answered), age)
	s.leftMissed.follow(w, s.missed, missedAge)
	backlog := max(queued, int(s.leftLate), int(s.leftMissed))
	many := backlog >= config.StartingCredit || s.overdue && queued >= leastSlowBacklog
	// A relapse is noticed sooner. But callers who wait for their answers fill the queue at once, and then add no more.
	if unanswered := backlog + inFlight; w.began == s.watchedUntil-relapseWithin {
		s.refilled = unanswered
	} else if isSuspect {
		many = many || unanswered-s.refilled >= config.StartingCredit/4
	}
	drains := queued < inTrip(w.perSecond(s.queued-queued), drainsWithin)
	s.follow(w, age, age > standingAge, many, drains)
	s.tally = tally{queued: queued}
}

func (s *standing) follow(w *interval, age time.Duration, stands, many, drains bool) {
	s.refusedShare += (float64(s.dropped)/float64(max(s.asked, s.dropped, 1)) - s.refusedShare) / 4
	switch {
	case s.overloaded && w.ended < s.until:
	case s.overloaded && w.stoodFurtherOn && w.ended < s.until+longestOverload:
		// What it has already sent on still makes every answer late, and so keeps the retries coming.
	case s.overloaded:
		if s.overloaded = false; s.refusedShare*stormShare > 1 {
			s.watchedUntil = w.ended + relapseWithin
		}
	case !stands:
		s.debt /= 2
	case w.ended < s.watchedUntil && many:
		s.overloaded, s.until = true, w.ended+min(w.ended-s.since, longestOverload)
	case drains:
	default:
		if s.debt += age.Seconds() * (w.length() - w.overtime).Seconds(); s.debt >= mostDebt && many {
			s.overloaded, s.since, s.until, s.debt = true, w.ended, w.ended+shortestOverload, 0
		}
	}
}
