package admit

import "time"

const (
	// usualIntervals make the mean of what is usual.
	usualIntervals = 16
	// A stall is forgotten by a fadeShare'th of the time that passes. Its backlog gets
	// younger faster than that if the load is under 94% of what the cluster can do.
	fadeShare = 16
	// A silence in which fewer than leastBacklog commands would have come may only have been idle time.
	leastBacklog = 512
)

// arrears is how old a queue would be if its callers had gone on asking as usual: the time that has passed, less
// the time that its usual load takes to bring as many commands as have left. A stall adds to that just what it
// adds to the age. Callers who ask for more, as with retries, add only to the age.
//
// It is never more than one stall has cost. A cluster that is a little too slow, or that
// stops again and again, would otherwise be excused for as long as that lasts.
type arrears struct {
	// age is what the queue had in the latest interval.
	owed, age time.Duration
	stalls    stalls
	// usual is the commands that came in a second before the queue stood. It is the mean of so many intervals, for a new queue.
	usual  float64
	learnt int
	// hasStopped means that nothing was answered for a while, and that the queue has not been young since.
	// What leaves then is a backlog, which can go at many times the rate at which it came.
	hasStopped bool
}

// follow takes an interval, and the age that the queue had in it.
func (a *arrears) follow(w *interval, t *tally, age time.Duration) {
	lost := w.length() - a.timeFor(t.taken+t.dropped)
	if w.overtime > 0 {
		lost = max(lost, w.overtime)
	}
	a.hasStopped = inTrip(a.usual, w.overtime) >= leastBacklog || a.hasStopped && age > standingAge
	switch taken := w.perSecond(t.taken); {
	case w.wasGrowing() && taken > a.usual && !a.hasStopped:
		// The wait for more credit is a stall, for as long as more credit gets more done.
		lost, a.usual = max(w.length(), age-a.age), (a.usual+taken)/2
	case age <= standingAge && w.overtime == 0:
		a.learn(w.perSecond(max(t.asked-t.dropped, 0)))
	case a.learnt < usualIntervals:
		a.learn(taken) // it may have begun with a storm
	}
	// Time in which it asked for less was not lost, and has left no age.
	most := 2 * max(age, standingAge)
	a.stalls.follow(w.length(), lost, most)
	a.owed, a.age = min(max(min(a.owed, most)+lost, 0), a.stalls.worst), age
}

func (a *arrears) learn(rate float64) {
	a.learnt = min(a.learnt+1, usualIntervals)
	a.usual += (rate - a.usual) / float64(a.learnt)
}

func (a *arrears) timeFor(commands int) time.Duration {
	return time.Duration(float64(time.Second) * float64(commands) / max(a.usual, 1))
}

// excuse is the age that shows no overload. Ages stop growing at the deadline, so that is never quite excused.
func (a *arrears) excuse(deadline time.Duration) time.Duration {
	return min(a.owed*5/4, deadline*15/16) // the usual load is only known roughly
}

// stalls measures spells of which half or more was lost. So a trickle of replies, or one clump, does not end a stall.
type stalls struct {
	// The present one has lasted so long, and lost so much of that.
	lasted, lost time.Duration
	// worst is the most that one has lost, less what has faded since.
	worst time.Duration
}

// follow takes an interval's length, what was lost of it, and the most that can have been lost before.
func (s *stalls) follow(length, lost, most time.Duration) {
	s.lasted, s.lost = s.lasted+length, min(s.lost, most)+lost
	if 2*s.lost < s.lasted {
		s.lasted, s.lost = 0, 0
	}
	s.worst = max(min(s.worst, most)-length/fadeShare, s.lost)
}
