package check

import "slices"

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
func (sp *spend) figure(s state, i int) *int64 {
	if sp.sources[i].planned {
		return &s[sp.sources[i].books].ofBalance
	}
	return &s[sp.bookkeeper(i).books].ofOthers
}

// book changes the state in place.
func (sp *spend) book(s state, i int, paid int64, now span) {
	if keeper := sp.bookkeeper(i); keeper != nil {
		e := &s[keeper.books]
		e.deadline = keeper.periodEnd(s, now)
		e.kind, e.mortal = books, true
		*sp.figure(s, i) = sum{}.plus(*sp.figure(s, i)).plus(paid).amount()
	}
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
		shares[i] = min(left, *sp.figure(s, i))
		if *sp.figure(s, i) -= shares[i]; s[src.key].kind == counter {
			s[src.key] = a.refunded(s[src.key].credit(shares[i]))
		}
		if src.planned {
			allowance := min(left-shares[i], s[src.books].value.amount())
			s[src.books].value, shares[i] = s[src.books].value.plus(-allowance), shares[i]+allowance
		}
		left -= shares[i]
	}
	return s, a.showsSpent(s, true, shares, false, now)
}
