package workload

import (
	"slices"
	"time"
)

// A call is a TH.HOLD, its raises, and a TH.CLOSE, at equal intervals. The gateway closes every hold
// that may be open, and sends a close again until it is answered. So the audit stays exact under faults.

// closePatience is how long a close is sent again. Its receipt lasts for receiptLife.
const closePatience, receiptLife = int64(20 * time.Second), int64(30*time.Second) - holdMargin

// amountFor is what a request with checks asks of one. Each raise adds the first amount again.
func (r *Request) amountFor(c *checkPlan) int64 {
	held := int64(r.Amount) * int64(r.grants)
	switch {
	case r.Op != Close:
		return c.amount(held + int64(r.Amount))
	case r.grants == 0:
		return 0
	}
	return c.amount(int64(r.id % uint64(dearest(held)+1)))
}

// dearest is the most that a call costs, which is somewhat more than it held.
func dearest(held int64) int64 { return held + held/8 }

// shares has what a request takes from each check's key, if it is granted.
type shares [maxChecks]int64

// verifyChecks is verify for the ops that have checks.
func (w *worker) verifyChecks(p *plan, f *flight) bool {
	var taken shares
	verdict, room, fits := w.readChecks(p, f, &taken)
	if !fits {
		return false
	}
	switch f.Op {
	case WholeRequest:
		w.bookRequest(p, f, verdict, &taken)
	case Hold:
		w.continueCall(p, f, verdict, f.doubted)
	default:
		w.bookClose(p, f, &taken)
		return room && (verdict || w.time > f.expect)
	}
	return verdict == room
}

// readChecks returns the reply's first number, whether all checks had room, and whether each one's numbers make sense.
func (w *worker) readChecks(p *plan, f *flight, taken *shares) (verdict, room, fits bool) {
	if w.reply.count < 1 || w.reply.count > len(w.reply.ints) {
		return false, false, false
	}
	first, ints := w.reply.ints[0], w.reply.ints[1:w.reply.count]
	room, fits = true, first&^1 == 0
	for i := range p.checks {
		c := &p.checks[i]
		if c.Op == "spend" {
			size, spendFits := f.readSpend(p, i, ints, taken)
			if charged := first == 1 || f.Op == Close; !spendFits || charged && ints[2] != f.amountFor(c) {
				return false, false, false
			}
			room, ints = room && ints[0] == 1, ints[size:]
		}
		if c.isSource() {
			continue
		}
		taken[i] = f.amountFor(c)
		size := 4 - 2*int(bit(c.onCounter()))
		if len(ints) < size {
			return false, false, false
		}
		had, left, n := ints[0], ints[1], taken[i]
		fits = fits && (had == 1 || had == 0 && left < n) && (c.onCounter() || left >= 0 && left <= c.Limit && (had == 1) == (ints[2] == 0))
		room, ints = room && had == 1, ints[size:]
	}
	return first == 1, room, fits && len(ints) == 0
}

// counterBooks yields the checks on counters, each with the books of the request's key.
func (w *worker) counterBooks(p *plan, f *flight) func(func(*checkPlan, *Books) bool) {
	return func(yield func(*checkPlan, *Books) bool) {
		if p.ofAccounts {
			yield(allTokens, w.books(f, 0))
			return
		}
		for i := range p.checks {
			if c := &p.checks[i]; c.onCounter() && !yield(c, w.books(f, i)) {
				return
			}
		}
	}
}

func (w *worker) bookRequest(p *plan, f *flight, granted bool, taken *shares) {
	if !granted {
		return
	}
	for c, books := range w.counterBooks(p, f) {
		books.Moved -= taken[c.index] * bit(!c.reserves())
	}
	if i := slices.IndexFunc(p.Checks, Check.reserves); i >= 0 {
		reserve := *f
		reserve.keys[0], reserve.Amount, reserve.sent = f.keys[i], int32(f.amountFor(&p.checks[i])), f.firstSent
		w.settleLater(p, &reserve)
	}
}

// continueCall follows a TH.HOLD with a raise or the close, unless the call has never held anything.
func (w *worker) continueCall(p *plan, f *flight, granted, mayHaveRun bool) {
	if f.grants == 0 {
		if !granted && !mayHaveRun {
			return
		}
		w.bookOpenCall(p, f, 1)
		if p.ofAccounts && !granted {
			w.requestBooks(f).MayRise++
			f.expect = f.firstSent + p.safeNanos
		}
	}
	next := flight{Request: f.Request, due: w.time + p.callStep(), expect: f.expect}
	if granted {
		next.grants++
		next.expect = f.sent + p.safeNanos
	}
	if !granted || int(next.grants) > p.Raises {
		next.Op = Close
	}
	if next.Op == Close && granted && p.abandons(&f.Request) {
		w.bookOpenCall(p, f, -1)
		return
	}
	w.sequels[f.stream].push(next)
}

func (p *plan) callStep() int64 { return p.HoldMs * 1e6 / int64(p.Raises+1) }

// bookOpenCall adds or removes the leeway for a call whose close has not been answered.
func (w *worker) bookOpenCall(p *plan, f *flight, sign int64) {
	for c, books := range w.counterBooks(p, f) {
		books.MayFall += sign * c.amount(dearest(int64(f.Amount)*int64(p.Raises+1)))
	}
}

func (w *worker) bookClose(p *plan, f *flight, taken *shares) {
	if mayHaveRunTwice := f.doubted && w.time > f.firstSent+receiptLife; !mayHaveRunTwice {
		w.bookOpenCall(p, f, -1)
	}
	for c, books := range w.counterBooks(p, f) {
		books.Moved -= taken[c.index]
	}
}

// mendCall is for a command of any kind that has failed, and is not tried again at once.
func (w *worker) mendCall(f *flight) {
	switch p := &w.source.streams[f.stream]; {
	case f.Op == Hold:
		w.continueCall(p, f, false, f.doubted)
	case f.Op == Close && (f.firstSent == 0 || w.time+p.callStep() < f.firstSent+closePatience):
		again := *f
		again.due, again.attempt = w.time+p.callStep(), 0
		w.sequels[f.stream].push(again)
	}
}
