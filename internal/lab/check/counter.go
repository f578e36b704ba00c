package check

import "slices"

func (e entry) credit(n int64) entry {
	e.kind, e.value = counter, e.value.plus(n)
	return e
}

func (e entry) readsAs(r *reply) bool {
	if e.kind != counter {
		return r.isNull()
	}
	return r.isText(e.value.String())
}

// reports checks a reply of the form [verdict, balance].
func (a *action) reports(verdict bool, e entry) bool {
	balance, fits := e.value.int64()
	if !fits || !a.reply.isVerdict(2) || a.reply.refused() == verdict {
		return false
	}
	return a.reply.lost() || a.has(flagVerdictOnly) || a.reply.items[1].n == balance
}

func (a *action) debit(e entry, now span) (entry, bool) {
	at, open := e.findHold(a.hold)
	if a.verb == verbReserve && open {
		return e, a.reports(a.n <= e.holds[at].amount || a.grantsAnyRepeat(), e)
	}
	if _, closed := a.meetsClosedHold(e, now); closed {
		return e, false
	}
	if balance, _ := e.value.int64(); balance < a.n {
		return e, a.reports(false, e)
	}
	if a.verb == verbDebit && a.n == 0 {
		return e, a.reports(true, e)
	}
	charged := e.credit(-a.n)
	if a.verb == verbReserve {
		charged = a.aboutToHold(charged, now.plus(a.ms), now)
		charged.holds = slices.Insert(slices.Clone(e.holds), at, hold{name: a.hold, amount: a.n, deadline: now.plus(a.ms)})
	}
	// Even in a refused TH.ALL, later checks of the key see this one's charge.
	if a.has(flagUncharged) {
		return charged, a.reports(true, e)
	}
	return charged, a.reports(true, charged)
}

func (a *action) settle(e entry, now span) (entry, bool) {
	at, open := e.findHold(a.hold)
	if open {
		e = a.keepingDebt(e.release(e.holds[at]).credit(-a.n), now)
	}
	return e, !open && a.reply.lost() || a.reports(open, e)
}

func (a *action) deadline(now span) span {
	if a.has(flagAbsolute) {
		return span{a.ms, a.ms}
	}
	return now.plus(a.ms)
}

func (a *action) set(e entry, now span) (entry, bool) {
	exists := e.kind != missing
	skip := exists && (a.verb == verbSetNX || a.has(flagNX)) || !exists && a.has(flagXX)
	var ok bool
	switch {
	case a.verb == verbSetNX:
		ok = a.reply.isInt(bit(!skip))
	case a.has(flagGet):
		ok = e.readsAs(&a.reply)
	case skip:
		ok = a.reply.isNull()
	default:
		ok = a.reply.isText("OK")
	}
	if skip {
		return e, ok
	}
	next := entry{}.credit(a.n)
	next.paidAsCredit = e.withNoneParked().paidAsCredit
	if !e.losesHoldsToASet() {
		next.holds, next.borrowed, next.owes, next.longHold = e.holds, e.borrowed, e.owes, e.longHold
	}
	next.owes = next.owes && (a.has(flagFormat10) || next.isInDebt())
	if a.has(flagExpires) && !next.isInDebt() {
		next.mortal, next.deadline = true, a.deadline(now)
	} else if a.has(flagKeepTTL|flagExpires) && e.kind == counter && e.mortal {
		next.mortal, next.deadline = e.mortal, e.deadline
	}
	return next, ok
}

func (a *action) expire(e entry, now span) (entry, bool) {
	if e.kind == missing {
		return e, a.reply.isInt(0)
	}
	deadline := a.deadline(now)
	may, mayNot := true, false
	switch {
	case e.isInDebt(), a.has(flagNX) && e.mortal, a.has(flagXX|flagGT) && !e.mortal:
		may, mayNot = false, true
	case a.has(flagGT):
		may, mayNot = deadline.hi > e.deadline.lo, deadline.lo <= e.deadline.hi
	case a.has(flagLT) && e.mortal:
		may, mayNot = deadline.lo < e.deadline.hi, deadline.hi >= e.deadline.lo
	}
	if !may || !a.reply.isInt(1) {
		return e, mayNot && a.reply.isInt(0)
	}
	if !a.has(flagAbsolute) && a.ms <= 0 {
		return entry{}, true
	}
	e.mortal, e.deadline = true, deadline
	return e, true
}

func (a *action) ttl(e entry, now span) bool {
	switch {
	case e.kind == missing:
		return a.reply.isInt(-2)
	case e.kind != counter:
		return !a.reply.isInt(-2) // The interface leaves the rest open.
	case !e.mortal:
		return a.reply.isInt(-1)
	}
	left := span{e.deadline.lo - now.hi, e.deadline.hi - now.lo}
	return a.reply.lost() || a.reply.kind == replyInt && a.reply.n >= 0 && !left.meet(rounded(a.reply.n, a.ms)).empty()
}

func (a *action) persist(e entry) (entry, bool) {
	ok := a.reply.isInt(bit(e.mortal))
	e.mortal, e.deadline = false, span{}
	return e.withNoneParked(), ok
}

// rounded is the durations that may be reported as n units, rounding either way.
func rounded(n int64, unitMs float64) span {
	return span{float64(n-1) * unitMs, float64(n+1) * unitMs}
}

func bit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
