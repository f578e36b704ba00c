package check

import "slices"

// The rules of a SPEND's REFUND. The documents say what the books take off, but leave open in some cases how much of
// that reaches the key's counter. So the model keeps bounds, and allows every amount between them.

// payments are what some balances have paid in a period.
type payments struct {
	all int64
	// At least leastLost and at most mostLost of that may go to no later counter.
	leastLost, mostLost int64
	// ofEarlier is what mostLost was when a credit last made its first payment.
	ofEarlier int64
}

// bookkeeper is the source in whose books a source's payments stand, or nil.
func (sp *spend) bookkeeper(i int) *source {
	if !sp.sources[i].planned {
		i = slices.IndexFunc(sp.sources, func(src source) bool { return src.planned })
	}
	if i < 0 {
		return nil
	}
	return &sp.sources[i]
}

// figure is what those books say that the source's balance has paid.
func (sp *spend) figure(s state, i int) *payments {
	if sp.sources[i].planned {
		return &s[sp.sources[i].books].ofBalance
	}
	return &s[sp.bookkeeper(i).books].ofOthers
}

// book changes the state in place, before the source's key is charged. ofGone is what a counter that has gone had held for it.
func (a *action) book(s state, i int, paid, ofGone int64, now span) {
	sp := a.spend
	keeper := sp.bookkeeper(i)
	if keeper == nil || paid == 0 {
		return
	}
	e, payer, figure := &s[keeper.books], &s[sp.sources[i].key], sp.figure(s, i)
	e.deadline = keeper.periodEnd(s, now)
	e.kind, e.mortal = books, true
	figure.all = added(figure.all, paid)
	if a.has(flagFormat10) {
		return
	}
	ofGone = min(ofGone, paid)
	figure.mostLost = added(figure.mostLost, ofGone)
	figure.ofEarlier = added(figure.ofEarlier, ofGone)
	ofFunds := min(paid-ofGone, payer.value.plus(payer.held()).amount()) // the rest is a debt
	if payer.mortal && paid > ofGone && !payer.paidAsCredit {
		payer.paidAsCredit = true
		figure.ofEarlier = figure.mostLost
	}
	if payer.mortal {
		figure.leastLost = added(figure.leastLost, ofFunds)
	}
	if payer.paidAsCredit {
		figure.mostLost = added(figure.mostLost, ofFunds)
	}
}

func added(a, b int64) int64 { return sum{}.plus(a).plus(b).amount() }

// reach bounds how much of a refund of n gets to the counter that the key has now.
// A credit that has paid may get an earlier one's payments, which is known issue K66. It need not.
func (p payments) reach(n int64, to entry) (least, most int64) {
	switch {
	case to.kind != counter:
		return 0, 0
	case to.paidAsCredit:
		return min(n, p.all-p.ofEarlier), n
	}
	return min(n, p.all-p.mostLost), min(n, p.all-p.leastLost)
}

// takeOff allows for a refund of any of the payments.
func (p *payments) takeOff(n int64) {
	p.all -= n
	p.leastLost = max(p.leastLost-n, 0)
	p.mostLost = min(p.mostLost, p.all)
	p.ofEarlier = min(p.ofEarlier, p.all)
}

// isRefund reports a TH.SPEND with REFUND that is no error.
func (c *clause) isRefund(s state) bool {
	if len(c.actions) == 0 || c.actions[0].spend == nil || !c.actions[0].spend.refunds || c.actions[0].has(flagFirstRoom) {
		return false
	}
	rooms, _ := c.actions[0].spend.rooms(s, false)
	return rooms != nil
}

// refund lists what one can leave, given its reply.
func (a *action) refund(before state, now span) []state {
	states, shares, _ := a.refundOutcomes(before)
	return slices.DeleteFunc(states, func(s state) bool { return !a.showsSpent(s, true, shares, false, now) })
}

// refundOutcomes goes from the last key to the first. Each gets back what its balance has paid in the period, and then its allowance.
// If several keys have no plan, nobody knows what each of those has paid. complete is false if there were too many outcomes to list.
func (a *action) refundOutcomes(before state) (states []state, shares []int64, complete bool) {
	sp, booked := a.spend, slices.Clone(before)
	left, unplanned := sp.n, int64(0)
	for _, src := range sp.sources {
		unplanned += bit(!src.planned)
	}
	states = []state{before}
	shares = make([]int64, len(sp.sources))
	complete = true
	for i, src := range slices.Backward(sp.sources) {
		if sp.bookkeeper(i) == nil || !src.planned && unplanned > 1 {
			continue
		}
		figure := sp.figure(booked, i)
		shares[i] = min(left, figure.all)
		least, most := figure.reach(shares[i], before[src.key])
		figure.takeOff(shares[i])
		if src.planned {
			allowance := min(left-shares[i], booked[src.books].value.amount())
			booked[src.books].value = booked[src.books].value.plus(-allowance)
			shares[i] += allowance
		}
		left -= shares[i]
		listed := min(most-least, maxOutcomes/int64(len(states)))
		complete = complete && listed == most-least
		var next []state
		for _, s := range states {
			s = s.with(sp.bookkeeper(i).books, booked[sp.bookkeeper(i).books])
			for more := range listed + 1 {
				next = append(next, s.with(src.key, a.refunded(s[src.key], least+more)))
			}
		}
		states = next
	}
	return states, shares, complete
}

// listsAllRefunds reports that none of the command's has too many outcomes.
func (c *command) listsAllRefunds(s state) bool {
	for i := range c.clauses {
		if !c.clauses[i].isRefund(s) {
			continue
		}
		if _, _, complete := c.clauses[i].actions[0].refundOutcomes(s); !complete {
			return false
		}
	}
	return true
}
