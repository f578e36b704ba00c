package account

// refusal says why a request was refused. The zero value means that it was not.
type refusal struct {
	reason option
	level  uint8 // from one
	waitMs int64
}

const (
	// waitForHolds is how long to wait if only open calls are in the way, since nobody knows when they will end.
	waitForHolds = second
	// waitForever means that waiting does not help.
	waitForever = -1
)

func (r refusal) refuses() bool { return r.level != 0 }

// consider keeps the refusal with the longest wait. Ties go to the earliest level, and then alphabetically.
func (r *refusal) consider(other refusal) {
	wait, otherWait := uint64(r.waitMs), uint64(other.waitMs) // so that waitForever is the longest
	if !r.refuses() || otherWait > wait || otherWait == wait && other.level == r.level && other.reason.String() < r.reason.String() {
		*r = other
	}
}

// judge says whether some amounts fit beside what is held, and whether one more call does if it opens one.
// A raise waits for its whole amount, since what it is raised from stays held meanwhile.
func (ch *chain) judge(amounts *Amounts, raisedFrom Amounts, opens bool) (r refusal) {
	if ch.customer.inFormat10 {
		raisedFrom = Amounts{}
	}
	for i, l := range ch.levels {
		if l.own.has(optionSuspended) {
			return refusal{optionSuspended, uint8(i + 1), waitForever}
		}
	}
	cu := &ch.customer
	if cost := amounts[Cost]; cost > 0 && cost > cu.available() {
		r.consider(refusal{reasonMoney, 1, cu.waitForMoney(raisedFrom[Cost] + cost)})
	}
	for i, l := range ch.levels {
		for left := l.inForce & meterLimits; left != 0; left = left.withoutFirst() {
			limit := left.first()
			if n := amounts[limit.meter()]; n > 0 && n > l.left(limit) {
				r.consider(refusal{limit, uint8(i + 1), l.waitFor(limit, raisedFrom[limit.meter()]+n, cu.periodEnd)})
			}
		}
		if opens && l.inForce.has(optionCalls) && l.holds.calls() >= l.number(optionCalls) {
			r.consider(refusal{optionCalls, uint8(i + 1), l.waitForCall()})
		}
	}
	return r
}

func (cu *customerRecord) waitForMoney(cost int64) int64 {
	switch {
	case cost <= cu.funds():
		return waitForHolds
	case cost > cu.number(optionAllowance):
		return waitForever
	}
	return cu.periodEnd - cu.at
}

func (l *level) waitFor(limit option, n, periodEnd int64) int64 {
	switch size := l.number(limit); {
	case n <= size-l.used(limit):
		return waitForHolds
	case n > size:
		return waitForever
	}
	return l.msUntil(limit, n, periodEnd)
}

func (l *level) waitForCall() int64 {
	if l.number(optionCalls) == 0 {
		return waitForever
	}
	return waitForHolds
}

// tightest finds the limit on requests that has the least left. Ties go as for refusals. The level is nil if there is none.
func (ch *chain) tightest() (at *level, limit option) {
	for _, l := range ch.levels {
		for _, s := range [spans]span{perDay, perHour, perMinute, perPeriod, perSecond} {
			if o := limitOn(Requests, s); l.inForce.has(o) && (at == nil || max(0, l.left(o)) < max(0, at.left(limit))) {
				at, limit = l, o
			}
		}
	}
	return at, limit
}
