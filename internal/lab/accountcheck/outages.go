package accountcheck

import "slices"

// Time in which the store does not serve uses up no lease. Clients cannot see exactly when that was, so the search tries it.
// An outage postpones all of a customer's open calls by the same whole number of seconds. It never brings a lapse forward.
// service.go has the times at which there cannot have been one.

// farEnd is further off than any record is long. A customer whose calls all end that late cannot show an outage.
const farEnd = hour

// postponed returns the model with the ends of one customer's calls moved, but for those that are too far off to matter.
func (m *Model) postponed(name string, by int64) *Model {
	next := m.fork()
	if c := m.customers[name]; c != nil {
		c = c.clone()
		for id, open := range c.calls {
			if open.end < c.now+farEnd {
				c.calls[id] = call{open.holds, open.end + by, open.late + by}
			}
		}
		next.customers[name] = c
	}
	return next
}

// A delay is a length of an outage, with the time before which a step must run for that to show.
type delay struct{ by, lastEnd int64 }

// delays returns by how much an outage can have postponed the calls before a step, and left one of them open.
func (t *timing) delays(m *Model, st *step, within window) (all []delay) {
	c := m.customers[t.customer]
	if c == nil {
		return nil
	}
	ends := slices.DeleteFunc(c.endsOfCalls(), func(end int64) bool { return end >= c.now+farEnd })
	if len(ends) == 0 || slices.Min(ends) > t.horizon {
		return nil
	}
	// The outage lies between the last command and this one. Its length is rounded up, and the last command may have run in it.
	last, longest := ends[len(ends)-1], within.latestFor(st)-min(c.now, ends[0])+2*second
	for by := max(st.earliest-last, 0)/second*second + second; by <= longest; by += second {
		if st.Copy == nil && !t.service.mayPostpone(c, by) {
			break
		}
		all = append(all, delay{by, last + by})
	}
	return all
}

// outcomesAfterOutage is outcomes for a step that comes after one.
func (t *timing) outcomesAfterOutage(m *Model, st *step, within window) (states []*Model, skipped bool) {
	c := m.customers[t.customer]
	// Lost commands are many, and few of them show an outage. An answered one that follows can suppose it instead.
	takesShortCuts := st.Reply == Lost && within.skipIdleTime
	if _, isOpen := c.calls[key{st.path, st.id}]; takesShortCuts && !isOpen {
		return nil, true
	}
	for _, d := range t.delays(m, st, within) {
		after, meanwhile := *st, within
		if st.Reply == Lost {
			after.earliest = max(st.earliest, min(c.now, c.endsOfCalls()[0])+d.by-2*second)
			meanwhile.latest = min(within.latest, d.lastEnd-1)
		}
		if takesShortCuts && after.earliest > st.earliest+idleMargin && within.skipFrom(after.earliest-idleMargin) > d.lastEnd {
			continue
		}
		some, skippedSome := t.outcomes(m.postponed(t.customer, d.by), &after, meanwhile)
		skipped = skipped || skippedSome
		if st.Copy != nil && len(some) > 0 { // the outage was the copy's
			return []*Model{m}, false
		}
		states = append(states, some...)
		if takesShortCuts {
			continue
		}
		// The store may answer before it knows how long the outage was, and then find it shorter.
		for _, state := range some {
			states = append(states, state.postponed(t.customer, -d.by))
		}
	}
	return states, skipped || takesShortCuts
}
