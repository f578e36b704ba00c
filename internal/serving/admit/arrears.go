package admit

import "time"

// usualIntervals make the mean of what is usual.
const usualIntervals = 16

// arrears is how old one user's queue would be if it had gone on asking as usual: the time that has passed, less
// the time that its usual load takes to bring as many commands as have left. A stall or a slow
// spell adds to that just what it adds to the age. Callers who ask for more, as with retries, add only to the age.
type arrears struct {
	// age is what the queue had in the latest interval.
	owed, age time.Duration
	// usual is the commands that came in a second before the queue stood. It is the mean of so many intervals, for a new user.
	usual  float64
	learnt int
}

// follow takes an interval, and the age that the user's queue had in it.
func (a *arrears) follow(w *interval, t *tally, age time.Duration) {
	lost := w.length() - a.timeFor(t.taken+t.dropped)
	if w.overtime > 0 {
		lost = max(lost, w.overtime)
	}
	// Time in which it asked for less was not lost, and has left no age.
	before := min(a.owed, 2*max(age, standingAge))
	a.owed = max(before+lost, 0)

	switch taken := w.perSecond(t.taken); {
	case w.wasGrowing():
		a.owed, a.usual = max(a.owed, min(before+age-a.age, age)), max(a.usual, (a.usual+taken)/2)
	case age <= standingAge && w.overtime == 0:
		a.learn(w.perSecond(max(t.asked-t.dropped, 0)))
	case a.learnt < usualIntervals:
		a.learn(taken) // it may have begun with a storm
	}
	a.age = age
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
