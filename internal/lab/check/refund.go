package check

import "slices"

// payments are all that some balances have paid, and the part of it that only a counter which has paid as a credit gets back.
type payments struct{ all, ofCredits int64 }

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

// book changes the state in place, before the source's key is charged. ofGone is what a counter that has gone has paid of it.
func (a *action) book(s state, i int, paid, ofGone int64, now span) {
	sp := a.spend
	keeper := sp.bookkeeper(i)
	if keeper == nil || paid == 0 {
		return
	}
	e, payer, figure := &s[keeper.books], &s[sp.sources[i].key], sp.figure(s, i)
	e.deadline = keeper.periodEnd(s, now)
	e.kind, e.mortal = books, true
	figure.all = sum{}.plus(figure.all).plus(paid).amount()
	if a.has(flagFormat10) {
		return
	}
	payer.paidAsCredit = payer.paidAsCredit || payer.mortal && paid > ofGone
	if !payer.paidAsCredit {
		paid = min(paid, ofGone)
	}
	figure.ofCredits = sum{}.plus(figure.ofCredits).plus(paid).amount()
}

// takeOff returns how much of a refund reaches the counter that the key has now.
func (p *payments) takeOff(n int64, to entry) (back int64) {
	ofCredits := min(n, p.ofCredits)
	back = n
	if to.kind == counter && !to.paidAsCredit {
		back = min(n, p.all-p.ofCredits)
		ofCredits = n - back
	}
	p.all -= n
	p.ofCredits -= ofCredits
	return back
}

// refund runs a TH.SPEND with REFUND. From the last key to the first, each gets back what its balance has paid in the
// period, and then its allowance. If several keys have no plan, nobody knows what each of those has paid.
func (a *action) refund(before state, now span) (state, bool) {
	sp, s := a.spend, slices.Clone(before)
	shares, left, unplanned := make([]int64, len(sp.sources)), sp.n, int64(0)
	for _, src := range sp.sources {
		unplanned += bit(!src.planned)
	}
	for i, src := range slices.Backward(sp.sources) {
		if sp.bookkeeper(i) == nil || !src.planned && unplanned > 1 {
			continue
		}
		shares[i] = min(left, sp.figure(s, i).all)
		back := sp.figure(s, i).takeOff(shares[i], s[src.key])
		if s[src.key].kind == counter {
			s[src.key] = a.refunded(s[src.key].credit(back))
		}
		if src.planned {
			allowance := min(left-shares[i], s[src.books].value.amount())
			s[src.books].value, shares[i] = s[src.books].value.plus(-allowance), shares[i]+allowance
		}
		left -= shares[i]
	}
	return s, a.showsSpent(s, true, shares, false, now)
}
