package check

// The rules of a SPEND's debt. Its key has no expiry while it lasts, and takes none. If what comes back of earlier charges
// makes the debt good, the key has its old expiry again. If new money does, the key lasts.

// parked says what a debt has done with its key's expiry.
type parked uint8

const (
	noneParked parked = iota
	parkedAhead
	parkedAndPast
)

func (e entry) isInDebt() bool { return e.owes && e.value.hi < 0 }

// parking leaves the expiry in the entry's deadline.
func (e entry) parking() entry {
	if e.mortal {
		e.parked = parkedAhead
	}
	e.owes = true
	e.mortal = false
	return e
}

func (e entry) withNoneParked() entry {
	e.paidAsCredit = e.paidAsCredit && e.parked != parkedAndPast
	if e.parked != noneParked {
		e.parked = noneParked
		e.deadline = span{}
	}
	return e
}

// withParkedAged adds the entries whose parked expiry has passed, and leaves out those for which it must have.
func withParkedAged(entries []entry, now span) (out []entry) {
	for _, e := range entries {
		if e.parked != parkedAhead || now.lo <= e.deadline.hi {
			out = append(out, e)
		}
		if e.parked == parkedAhead && now.hi >= e.deadline.lo {
			e.parked = parkedAndPast
			e.deadline = span{}
			out = append(out, e)
		}
	}
	return out
}

// unlessMadeGood ends the debt of a key that is at zero or above.
func (e entry) unlessMadeGood() entry {
	switch {
	case !e.owes || e.isInDebt():
		return e
	case e.parked == parkedAndPast:
		return entry{closed: e.closed}
	}
	e.mortal = e.mortal || e.parked == parkedAhead
	e.owes = false
	e.parked = noneParked
	return e
}

// withDebtsReviewed is for the start of a command, since lapses may have made some good.
func (s state) withDebtsReviewed() state {
	for key, e := range s {
		if e.longHold || e.owes && !e.isInDebt() {
			e.longHold = false
			s = s.with(int32(key), e.unlessMadeGood())
		}
	}
	return s
}

// havingPaid is for a key whose balance has just paid for a SPEND.
func (a *action) havingPaid(e entry, wasMissing, format8 bool, now span) entry {
	switch {
	case a.has(flagFormat10):
		e.owes = !format8 && e.value.hi < 0
		return e.keepingDebtInFormat10(now)
	case e.value.hi >= 0:
		return e
	case wasMissing:
		e.parked = parkedAndPast
	}
	return e.parking()
}

// keepingDebt follows a change to a key's holds.
func (a *action) keepingDebt(e entry, now span) entry {
	switch {
	case a.has(flagFormat10):
		return e.keepingDebtInFormat10(now)
	case e.isInDebt():
		return e.parking()
	}
	return e.unlessMadeGood()
}

// refunded gives n back to a key, if it has a counter.
func (a *action) refunded(e entry, n int64) entry {
	switch {
	case e.kind != counter:
		return e
	case a.has(flagFormat10):
		return e.credit(n)
	}
	return e.credit(n).unlessMadeGood()
}

// add runs a TH.ADD or an INCRBY. Holds that have more than the debt keep the old expiry, or end if that has passed.
func (a *action) add(e entry) entry {
	if a.has(flagFormat10) || a.n <= 0 {
		return e.credit(a.n)
	}
	switch holdsCredit := e.value.plus(e.held()).amount() > 0; {
	case !holdsCredit:
		e = e.withNoneParked()
	case e.parked == parkedAndPast:
		e = e.withNoneParked()
		e.holds = nil
		e.borrowed = false
	}
	return e.credit(a.n).unlessMadeGood()
}
