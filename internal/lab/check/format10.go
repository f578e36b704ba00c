package check

import "slices"

// An op with Format10 may have either meaning. In that format a debt takes its key's expiry away or puts
// it off by a day, and its mark stays until a SPEND is next paid by the balance.

func (o *Op) mayPredateFormat11() bool { return o.Format10 || o.Format8 || o.Format7 }

// markFormat10 comes after all other marks. The formats differ only where there is a SPEND.
func markFormat10(commands []*command) {
	var hasSpend, hasOldOp bool
	for _, c := range commands {
		hasOldOp = hasOldOp || c.op.mayPredateFormat11()
		for _, a := range c.actions {
			hasSpend = hasSpend || a.spend != nil
		}
	}
	for _, c := range commands {
		if hasSpend && c.op.mayPredateFormat11() {
			c.inFormat10 = c.withFlag(flagFormat10)
		}
		c.mayFindOldDebts = hasSpend && hasOldOp
	}
}

func (c *command) withFlag(f flag) *command {
	twin := *c
	twin.clauses = slices.Clone(c.clauses)
	for i := range twin.clauses {
		twin.clauses[i].actions = slices.Clone(twin.clauses[i].actions)
	}
	for _, a := range twin.actions {
		a.flags |= f
	}
	return &twin
}

// withOldDebtsFound adds the states in which the command's SPENDs have taken keys below zero for debts of an earlier format.
func (c *command) withOldDebtsFound(states []state) []state {
	for _, a := range c.actions {
		if a.verb != verbSpend {
			continue
		}
		for _, s := range states {
			if e := s[a.key]; !e.owes && e.kind == counter && e.value.hi < 0 {
				states = append(states, s.with(a.key, e.parking()))
			}
		}
	}
	return states
}

const dayMs = 24 * 3600 * 1000

// keepingDebtInFormat10 takes the expiry off a key that is in debt. If holds of up to a day may yet make that good, it lasts for at least a day instead.
func (e entry) keepingDebtInFormat10(now span) entry {
	switch {
	case !e.mortal || !e.isInDebt():
	case e.longHold || e.value.plus(e.held()).hi < 0:
		e.mortal, e.deadline = false, span{}
	default:
		e.deadline = e.deadline.later(now.plus(dayMs))
	}
	return e
}

// aboutToHold comes before a hold on the key is opened or raised.
func (a *action) aboutToHold(e entry, end, now span) entry {
	if a.has(flagFormat10) {
		e.longHold = e.longHold && len(e.holds) > 0 || end.lo-now.lo > dayMs+0.5
	}
	return e
}
