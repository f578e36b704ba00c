package accountcheck

import "slices"

// Time in which the store does not serve uses up no lease. Clients cannot see exactly when that was, so the search tries it.
// An outage postpones all of a customer's open calls by the same whole number of seconds. It never brings a lapse forward.

// farEnd is further off than any record is long. A customer whose calls all end that late cannot show an outage.
const farEnd = hour

// postponed returns the model with the ends of one customer's calls moved, but for those that are too far off to matter.
func (m *Model) postponed(name string, by int64) *Model {
	next := m.fork()
	if c := m.customers[name]; c != nil {
		c = c.clone()
		for id, open := range c.calls {
			if open.end < c.now+farEnd {
				c.calls[id] = call{open.holds, open.end + by}
			}
		}
		next.customers[name] = c
	}
	return next
}

// delays returns by how much an outage can have postponed the calls before a step, and left one of them open.
func (t *timing) delays(m *Model, st *step, within window) (all []int64) {
	c := m.customers[t.customer]
	if c == nil {
		return nil
	}
	ends := slices.DeleteFunc(c.endsOfCalls(), func(end int64) bool { return end >= c.now+farEnd })
	if len(ends) == 0 {
		return nil
	}
	last, latest := ends[len(ends)-1], within.latestFor(st)
	// The outage lies between the last command and this one. Its length is rounded up, and the last command may have run in it.
	longest := max(latest-c.now, latest-ends[0]) + 2*second
	for by := max(st.earliest-last, 0)/second*second + second; by <= longest; by += second {
		all = append(all, by)
	}
	return all
}

// outcomesAfterOutage is outcomes for a step that comes after one.
func (t *timing) outcomesAfterOutage(m *Model, st *step, within window) (states []*Model, skipped bool) {
	for _, by := range t.delays(m, st, within) {
		some, skippedSome := t.outcomes(m.postponed(t.customer, by), st, within)
		skipped = skipped || skippedSome
		if st.Copy != nil && len(some) > 0 { // the outage was the copy's
			return []*Model{m}, false
		}
		states = append(states, some...)
		// The store may answer before it knows how long the outage was, and then find it shorter.
		for _, state := range some {
			states = append(states, state.postponed(t.customer, -by))
		}
	}
	return states, skipped
}
