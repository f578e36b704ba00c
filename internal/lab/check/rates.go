package check

import "math"

// A bucket or a window adopts a command's rate even if it refuses that. The model
// does not follow a count to a new rate: until the next grant it takes the store's word.

// rate is the shape that the action gives its key, or zero.
func (a *action) rate() float64 {
	switch {
	case a.n == 0:
	case a.verb == verbTake, a.verb == verbThrottle:
		return a.tokenMs()
	case a.verb == verbWindow, a.verb == verbSlide:
		return a.ms
	}
	return 0
}

// markMixedRates flags the actions on each key that is given more than one rate.
func markMixedRates(commands []*command) {
	const mixed = -1
	rates := map[string]float64{}
	eachRated := func(do func(key string, a *action)) {
		for _, c := range commands {
			for i := range c.clauses {
				for j := range c.clauses[i].actions {
					if a := &c.clauses[i].actions[j]; a.rate() != 0 {
						do(c.keys[a.key], a)
					}
				}
			}
		}
	}
	eachRated(func(key string, a *action) {
		if first, seen := rates[key]; !seen {
			rates[key] = a.rate()
		} else if first != a.rate() {
			rates[key] = mixed
		}
	})
	eachRated(func(key string, a *action) {
		if rates[key] == mixed {
			a.flags |= flagMixedRates
		}
	})
}

// afterRefusal is the state that the clause leaves if it charges nothing.
func (c *clause) afterRefusal(s state, now span) state {
	for i := range c.actions {
		a := &c.actions[i]
		e := s[a.key]
		if a.rate() == 0 || e.kind != a.needs() || e.shape == a.rate() {
			continue
		}
		s = s.with(a.key, e.atUnknownRate(a, now))
	}
	return s
}

// atUnknownRate is a bucket or a window that may have adopted the action's rate.
func (e entry) atUnknownRate(a *action, now span) entry {
	latest := math.Inf(1)
	if e.kind == window {
		latest = max(e.deadline.hi, now.hi+a.ms)
	}
	e.shape, e.deadline = 0, span{min(e.deadline.lo, now.lo), latest}
	return e
}

func (a *action) refusesARate() bool {
	if a.verb == verbThrottle { // whose first number says that it was limited
		return !a.reply.lost() && !a.reply.refused()
	}
	return (a.verb == verbTake || a.verb == verbWindow || a.verb == verbSlide) && a.reply.refused()
}
