package books

import (
	"slices"
)

// How books follow a calendar before format 10. A period is set aside only when it has ended, and shorter ones follow it.

// FollowInFormat9 is follow, also for format 8.
func (b *Books) FollowInFormat9(calendar Calendar, nowMs int64) (turned bool) {
	turned = nowMs >= b.Open.End || nowMs < b.Open.Start
	if turned && !b.InFormat8 {
		b.turnOrResume(calendar, nowMs, b.turnTo)
	} else if turned {
		b.turnTo(calendar, nowMs)
	} else if calendar.LongestMs() > b.LongestMs {
		b.lengthen(calendar, nowMs)
	}
	return turned
}

// turnTo opens the calendar's period that has a time.
//
// A period never ends sooner than it was to. If the calendar has changed meanwhile, a short one leads up to the new
// calendar's next. It brings no fresh allowance, or a spender could get one each day by naming one calendar after another.
func (b *Books) turnTo(calendar Calendar, nowMs int64) {
	var next Period
	next.Start, next.End = calendar.Period(nowMs)
	if b.aside.forget(nowMs); calendar.LongestMs() < b.LongestMs {
		b.aside = append(b.aside, asidePeriod{until: b.Open.End + b.LongestMs, end: b.Open.End, drawn: b.Drawn()})
	}
	if b.InFormat8 && len(b.aside) > asideInFormat8 {
		b.aside.join(asideInFormat8 - 1)
	}
	carried := b.aside.carriedInto(next.Start, nowMs)
	if next.Start < b.Open.End && b.Open.End <= nowMs {
		next.Start, carried = b.Open.End, max(carried, b.Drawn())
	}
	b.closeOpen(next)
	b.carried, b.LongestMs = carried, calendar.LongestMs()
	b.Lent = min(b.Lent, carried)
	b.aside.fit(pastBytes - len(b.closed))
}

// lengthen makes the open period last as long as that of a slower calendar. Otherwise a key whose
// periods were opened under a daily plan would get a monthly plan's allowance every day.
func (b *Books) lengthen(calendar Calendar, nowMs int64) {
	start, end := calendar.Period(nowMs)
	b.carried = max(b.carried, b.aside.carriedInto(start, nowMs))
	b.Open.End, b.LongestMs = max(b.Open.End, end), calendar.LongestMs()
}

// join has one stand for itself and the next. That errs towards carrying too much.
func (s *asidePeriods) join(i int) {
	p, q := (*s)[i], (*s)[i+1]
	*s = slices.Replace(*s, i, i+2, asidePeriod{until: max(p.until, q.until), end: max(p.end, q.end), drawn: max(p.drawn, q.drawn)})
}

// fit joins those that err least by it, until they take no more than so many bytes.
func (s *asidePeriods) fit(bytes int) {
	excess := func(i int) int64 { return (*s)[i].drawn - (*s)[i+1].drawn }
	for len(*s) > 1 && len(s.append(nil)) > bytes {
		least := 0
		for i := range len(*s) - 1 {
			if excess(i) < excess(least) {
				least = i
			}
		}
		s.join(least)
	}
}

// carriedInto is what counts against a calendar's present period, given its start.
func (s asidePeriods) carriedInto(start, nowMs int64) (carried int64) {
	for _, p := range s {
		if start < p.end && p.end <= nowMs {
			carried = max(carried, p.drawn)
		}
	}
	return carried
}
