package check

import (
	"cmp"
	"math"
	"slices"
)

// A sliding window counts each grant until a period after the end of its step.
const stepsInPeriod = 16

// use is an amount that a sliding window counts until some time. A refund is a negative one.
type use struct {
	amount int64
	until  span
}

// countsUntil is when a grant that is made now stops counting.
func (a *action) countsUntil(now span) span {
	step := a.ms / stepsInPeriod
	return span{(math.Floor((now.lo-epsilonMs)/step) + 1) * step, (math.Floor((now.hi+epsilonMs)/step) + 1) * step}.plus(a.ms)
}

// usedAt is the least and the most that a sliding window can have counted at a time.
func (e entry) usedAt(now span) (least, most int64) {
	for _, u := range e.uses {
		switch {
		case now.hi < u.until.lo:
			least, most = least+u.amount, most+u.amount
		case now.lo <= u.until.hi:
			least, most = least+min(u.amount, 0), most+max(u.amount, 0)
		}
	}
	return max(least, 0), max(most, 0)
}

// using adds to a sliding window, which may be missing. It lasts for as long as anything counts.
func (e entry) using(more use, a *action, now span) entry {
	e.uses = slices.DeleteFunc(slices.Clone(e.uses), func(u use) bool { return now.lo > u.until.hi })
	at, same := slices.BinarySearchFunc(e.uses, more, func(a, b use) int {
		return cmp.Or(cmp.Compare(a.until.lo, b.until.lo), cmp.Compare(a.until.hi, b.until.hi), cmp.Compare(a.amount>>63, b.amount>>63))
	})
	if same {
		e.uses[at].amount += more.amount
	} else {
		e.uses = slices.Insert(e.uses, at, more)
	}
	end := span{}
	for _, u := range e.uses {
		if least, _ := e.usedAt(span{now.lo, u.until.lo - epsilonMs}); least > 0 {
			end.lo = u.until.lo
		}
		end.hi = max(end.hi, u.until.hi)
	}
	if e.fields = (fields{kind: sliding, mortal: true, deadline: end, shape: a.ms, joint: e.joint}); a.has(flagMixedRates) {
		e.uses = nil
		return e.atUnknownRate(a, now)
	}
	return e
}

// slide models TH.SLIDE. It does not follow the counts to a new period, and takes the store's word for a key that has several.
func (a *action) slide(e entry, now span) (entry, bool) {
	got, ok := allowance{granted: true}, true
	if !a.reply.lost() {
		got, ok = a.allowance()
	}
	if !a.has(flagMixedRates) && (e.kind == missing || e.shape == a.ms) {
		ok = ok && a.slideFits(e, got, now)
	}
	if got.granted && a.n > 0 {
		e = e.using(use{a.n, a.countsUntil(now)}, a, now)
	}
	return e, ok
}

func (a *action) slideFits(e entry, got allowance, now span) bool {
	least, most := e.usedAt(now)
	if !got.granted {
		least = max(least, a.limit-a.n+1)
	} else if a.n > 0 { // a look at a window that is over its limit may be called either
		most = min(most, a.limit-a.n)
	}
	if least > most || a.reply.lost() || a.has(flagVerdictOnly) {
		return least <= most
	}
	charged := a.n * bit(got.granted && !a.has(flagUncharged))
	if charged > 0 {
		e = e.using(use{charged, a.countsUntil(now)}, a, now)
	}
	ok := max(a.limit-most-charged, 0) <= got.remaining && got.remaining <= max(a.limit-least-charged, 0) && e.fallsTo(0, got.reset, now)
	switch {
	case got.granted:
		return ok
	case a.n > a.limit:
		return ok && got.retry == -1
	}
	return ok && got.retry > 0 && e.fallsTo(a.limit-a.n, got.retry, now)
}

// fallsTo reports whether a sliding window's count can first be down to a level after that many milliseconds.
func (e entry) fallsTo(level, afterMs int64, now span) bool {
	then, _ := e.usedAt(now.plus(float64(afterMs)))
	_, before := e.usedAt(now.plus(float64(afterMs-1) - epsilonMs))
	return afterMs >= 0 && then <= level && (afterMs == 0 || before > level)
}

// addSliding notes that the draw counts in whole until its first part ends, and not at all after its last.
func (d *draw) addSliding(a *action, now span) {
	until := a.countsUntil(now)
	d.regained = span{cmp.Or(d.regained.lo, until.lo), max(d.regained.hi, until.hi)}
}

// settleSliding allows for a refund that is taken off any step from the draw's first on.
func (d *draw) settleSliding(a *action, e entry, format8 bool, now span) entry {
	change := use{a.n - d.amount, a.countsUntil(now)}
	if !format8 {
		change.amount = max(change.amount, -d.countedIn(e))
	}
	switch {
	case change.amount > 0:
	case change.amount == 0 || e.kind == missing || now.lo > d.regained.hi:
		return e
	default:
		change.until.lo = d.regained.lo
		if least, _ := e.usedAt(now); least < -change.amount {
			change.until.lo = 0 // the key may have been deleted since the draw
		}
	}
	return e.using(change, a, now)
}
