package check

import (
	"math"
	"slices"
)

// draw is what a joint hold has taken from one key.
type draw struct {
	key    string
	kind   kind
	amount int64
	// inWindow is how much of that was counted in one window or bucket, which is known by the first joint hold to draw on it.
	inWindow int64
	window   *joint
	// regained is when a bucket's rate has brought it all in again: at the earliest if
	// it comes before all other tokens, and at the latest if it waits for those taken earlier. See also addSliding.
	regained span
}

func (e entry) drawOn(key string) draw {
	if at := slices.IndexFunc(e.draws, func(d draw) bool { return d.key == key }); at >= 0 {
		return e.draws[at]
	}
	return draw{key: key}
}

// add notes an action that has just been charged to the entry.
func (d *draw) add(a *action, e entry, j *joint, now span) entry {
	d.amount += a.n
	if a.n == 0 || d.kind == counter {
		return e
	}
	if e.joint == nil {
		e.joint = j
	}
	d.inWindow, d.window = d.countedIn(e)+a.n, e.joint
	switch d.kind {
	case bucket:
		d.regained = d.regained.later(now).plus(a.cost())
		d.regained.hi = max(d.regained.hi, e.deadline.hi)
	case sliding:
		d.addSliding(a, now)
	}
	return e
}

// countedIn is the part of the draw that a limit has seen.
func (d *draw) countedIn(e entry) int64 { return d.inWindow * bit(d.window == e.joint) }

// settleCounter takes what was drawn, and is not held any more, to have been paid by an earlier counter.
func (d *draw) settleCounter(a *action, actual int64, e entry, name string, now span) entry {
	e, held := e.withoutJoint(name)
	if due := actual - max(d.amount-held, 0); due > 0 {
		e = e.credit(-due)
	}
	if held > 0 {
		return a.keepingDebt(e, now)
	}
	return e
}

func (d *draw) settleWindow(a *action, e entry, now span) entry {
	change := max(a.n-d.amount, -d.countedIn(e))
	switch used, _ := e.value.int64(); {
	case e.kind == window && e.shape != a.ms:
		return e.atUnknownRate(a, now)
	case used+change <= 0:
		e.fields = fields{}
	case e.kind == missing:
		e.fields = fields{kind: window, value: sum{}.plus(change), mortal: true, deadline: a.windowEnd(now), shape: a.ms}
	default:
		e.value = e.value.plus(change)
	}
	return e
}

func (d *draw) settleBucket(a *action, e entry, format8 bool, now span) entry {
	full := now
	if e.kind == bucket {
		if full = e.deadline.later(now); e.shape != a.tokenMs() {
			return e.atUnknownRate(a, now)
		}
	} else if a.n <= d.amount {
		return e
	}
	unusedMs := float64(d.amount-a.n) * a.tokenMs()
	back := span{min(unusedMs, max(d.regained.lo-now.hi, 0)), min(unusedMs, max(d.regained.hi-now.lo, 0))}
	if ownMs := float64(d.countedIn(e)) * a.tokenMs(); d.countedIn(e) < d.amount && !format8 {
		back = span{min(back.lo, 0), min(back.hi, ownMs)}
	}
	if a.has(flagMixedRates) {
		back = span{min(unusedMs, 0), unusedMs}
	}
	slack := epsilonMs + 1e-6*math.Abs(float64(d.amount-a.n))
	full = span{full.lo - back.hi - slack, full.hi - back.lo + slack}
	if resetMs := a.reply.item(3).n; resetMs > 0 {
		said := rounded(resetMs, 1)
		if narrowed := full.meet(span{now.lo + said.lo, now.hi + said.hi}); !narrowed.empty() {
			full = narrowed
		}
	}
	e.fields = fields{kind: bucket, mortal: true, deadline: full, shape: a.tokenMs(), joint: e.joint}
	return e
}
