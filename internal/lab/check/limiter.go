package check

import "math"

// allowance is the reply of a bucket or a window.
type allowance struct {
	granted      bool
	remaining    int64
	retry, reset int64
	unitMs       float64
}

func (a *action) allowance() (allowance, bool) {
	f := a.reply.items
	if a.verb != verbThrottle {
		if !a.reply.isVerdict(4) {
			return allowance{}, false
		}
		return allowance{f[0].n == 1, f[1].n, f[2].n, f[3].n, 1}, f[0].n == 0 || f[2].n == 0
	}
	if !a.reply.isVerdict(5) {
		return allowance{}, false
	}
	return allowance{f[0].n == 0, f[2].n, f[3].n, f[4].n, 1000}, f[1].n == a.burst && (f[0].n == 1 || f[3].n == -1)
}

// epsilonMs absorbs rounding: the model's in floating point, and the store's.
const epsilonMs = 0.002

func (a *action) tokenMs() float64  { return a.ms / float64(a.limit) }
func (a *action) cost() float64     { return float64(a.n) * a.tokenMs() }
func (a *action) capacity() float64 { return float64(a.burst) * a.tokenMs() }

// slack is how far a take's cost may be off: a store may round a token to nanoseconds.
func (a *action) slack() float64 { return epsilonMs + 1e-6*float64(a.n) }

// take models GCRA. A bucket is the time at which it is full again, and its
// debt is how far off that is. Each field of the reply narrows what the debt
// can have been; the reply is wrong if nothing is left.
func (a *action) take(e entry, now span) (entry, bool) {
	tokenMs, cost, capacity, slack := a.tokenMs(), a.cost(), a.capacity(), a.slack()

	full := now
	if e.kind == bucket {
		full = e.deadline.later(now)
	}
	debt := span{max(e.deadline.lo-now.hi, 0), max(e.deadline.hi-now.lo, 0)}
	if e.kind == missing {
		debt = span{}
	} else if e.shape != tokenMs {
		// The model does not follow a debt to a new rate.
		debt, full = span{0, math.Inf(1)}, span{now.lo, math.Inf(1)}
	}

	got := allowance{granted: true}
	if !a.reply.lost() {
		var ok bool
		if got, ok = a.allowance(); !ok {
			return e, false
		}
	}
	debt = a.narrowDebt(debt, got)
	if debt.empty() {
		return e, false
	}
	if !got.granted || a.n == 0 {
		return e, true
	}
	full = full.meet(span{now.lo + debt.lo, now.hi + min(debt.hi, capacity)}).plus(cost)
	e.kind, e.mortal, e.shape, e.deadline = bucket, true, tokenMs, span{full.lo - slack, full.hi + slack}
	return e, true
}

// narrowDebt keeps the debts, before the command, that would give this reply.
func (a *action) narrowDebt(debt span, got allowance) span {
	tokenMs, cost, capacity := a.tokenMs(), a.cost(), a.capacity()
	slack := a.slack() + 1e-6*float64(a.burst)
	within := func(s span) { debt = debt.meet(span{s.lo - slack, s.hi + slack}) }
	nothing := span{1, 0}

	switch {
	case a.n > a.burst:
		if got.granted || got.retry != -1 {
			return nothing
		}
	case got.granted && a.n > 0:
		within(span{0, capacity - cost})
	case !got.granted:
		within(span{capacity - cost, math.Inf(1)})
		if !a.has(flagVerdictOnly) {
			within(rounded(got.retry, got.unitMs).plus(capacity - cost))
		}
	}
	if a.reply.lost() || a.has(flagVerdictOnly) {
		return debt
	}

	charged := 0.0
	if got.granted && !a.has(flagUncharged) {
		charged = cost
	}
	within(rounded(got.reset, got.unitMs).plus(-charged))
	most := capacity - float64(got.remaining)*tokenMs - charged
	switch {
	case got.remaining < 0:
		return nothing
	case got.remaining == 0:
		within(span{most - tokenMs, math.Inf(1)})
	default:
		within(span{most - tokenMs, most})
	}
	return debt
}

func (a *action) window(e entry, now span) (entry, bool) {
	got, ok := allowance{granted: true}, true
	if !a.reply.lost() {
		got, ok = a.allowance()
	}
	detailed := !a.reply.lost() && !a.has(flagVerdictOnly)
	charged := a.n * bit(got.granted && !a.has(flagUncharged))

	used, _ := e.value.int64()
	end, shape := e.deadline, a.ms
	if e.kind == missing || e.shape != a.ms {
		end = a.windowEnd(now)
	}
	if e.kind == window && e.shape != a.ms {
		// The model does not follow the use to a new period, so
		// until this window is over we take the store's word.
		shape = 0
		end = span{min(end.lo, e.deadline.lo), max(end.hi, e.deadline.hi)}
		if used = (a.limit + 1) * bit(!got.granted); detailed && (got.granted || got.remaining > 0) {
			used = a.limit - got.remaining - charged
		}
	} else if detailed && ok && (used+charged > 0 || got.reset != 0) {
		// An unused window may say that there is nothing to wait for.
		said := rounded(got.reset, 1)
		end = end.meet(span{math.Ceil((now.lo+said.lo)/a.ms) * a.ms, math.Floor((now.hi+said.hi)/a.ms) * a.ms})
		ok = float64(got.reset) <= a.ms+1
	}

	room := a.n <= a.limit-used
	// A look at a window that is over its limit may be called either.
	ok = ok && !end.empty() && (got.granted == room || a.n == 0 && !room)
	if detailed && ok {
		ok = got.remaining == max(a.limit-used-charged, 0) && (got.granted || a.windowRetryFits(got))
	}
	if got.granted && a.n > 0 {
		e.fields = fields{kind: window, value: sum{}.plus(used + a.n), mortal: true, deadline: end, shape: shape, joint: e.joint}
	}
	return e, ok
}

func (a *action) windowRetryFits(got allowance) bool {
	if a.n > a.limit {
		return got.retry == -1
	}
	return got.retry == got.reset
}

func (a *action) windowEnd(now span) span {
	return span{(math.Floor(now.lo/a.ms) + 1) * a.ms, (math.Floor(now.hi/a.ms) + 1) * a.ms}
}
