package books

import "slices"

// A period has a row of its own, and books have room for only a few. So a plan with very short periods could push rows out
// before a daily job has seen them. While a key has a much longer period aside, such periods therefore share one row a day.

const dayMs = 24 * HourMs

// PeriodEnd is when the allowance is renewed. The open row may last longer.
func (b *Books) PeriodEnd() int64 { return b.Open.End - b.earlyMs }

// enter makes a term the present one. keepsRow means that the open row goes on, unless it has ended.
func (b *Books) enter(t term, s standing, keepsRow bool) {
	switch {
	case t.nowMs < b.Open.Start:
		b.begin(t.start, s.end)
	case t.nowMs >= b.Open.End, !keepsRow && t.nowMs >= b.sharedUntil(t):
		b.Open.End = min(b.Open.End, t.nowMs)
		b.begin(max(t.start, b.Open.End), s.end)
	}
	b.Open.End = max(s.end, b.sharedUntil(t))
	b.earlyMs = b.Open.End - s.end
	b.carried = s.drawn - b.Open.Allowance
	b.LongestMs = t.longestMs
	b.ahead = min(t.partsIn(max(s.earnedAt-s.end, 0)), mostAhead)
	b.Lent = min(b.Lent, s.drawn)
}

// sharedUntil is the least end of the open row under a term, or zero. It is no later than the end of the longer period, which an invoice may go by.
func (b *Books) sharedUntil(t term) (untilMs int64) {
	if 2*t.meanMs > dayMs {
		return 0
	}
	for _, p := range b.aside {
		switch {
		case p.meanMs() < 2*t.meanMs:
		case p.end > t.nowMs:
			untilMs = max(untilMs, p.end)
		default:
			untilMs = max(untilMs, p.until)
		}
	}
	return min(untilMs, b.Open.Start+dayMs)
}

// begin closes the open row, and opens another.
func (b *Books) begin(start, end int64) {
	for i := range b.aside {
		b.aside[i].add(b.Open)
	}
	earlier := slices.Collect(b.Periods)
	b.closeOpen(Period{Start: start, End: end})
	b.keepLong(earlier[min(len(earlier), KeptPeriods):])
}

// keepLong puts back those of the periods just forgotten that ended less than twice their length ago, as far as there is room.
// Otherwise three hours under an hourly plan would take a month's row away before it was invoiced.
func (b *Books) keepLong(forgotten []Period) {
	for _, p := range forgotten {
		if closed := p.append(b.closed); b.Open.Start < p.End+2*(p.End-p.Start) && len(closed) <= KeptPeriods*maxPeriodBytes {
			b.closed = closed
		}
	}
}
