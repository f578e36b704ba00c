package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// How books follow a calendar before format 10. A period is set aside only when it has ended, and shorter ones follow it.

// followInFormat9 is follow, also for format 8.
func (b *books) followInFormat9(calendar *command.Calendar, nowMs int64) (turned bool) {
	turned = nowMs >= b.open.end || nowMs < b.open.start
	if turned && !b.inFormat8 {
		b.turnOrResume(calendar, nowMs, b.turnTo)
	} else if turned {
		b.turnTo(calendar, nowMs)
	} else if calendar.LongestMs() > b.longestMs {
		b.lengthen(calendar, nowMs)
	}
	return turned
}

// turnTo opens the calendar's period that has a time.
//
// A period never ends sooner than it was to. If the calendar has changed meanwhile, a short one leads up to the new
// calendar's next. It brings no fresh allowance, or a spender could get one each day by naming one calendar after another.
func (b *books) turnTo(calendar *command.Calendar, nowMs int64) {
	var next period
	next.start, next.end = calendar.Period(nowMs)
	if b.aside.forget(nowMs); calendar.LongestMs() < b.longestMs {
		b.aside = append(b.aside, asidePeriod{b.open.end + b.longestMs, b.open.end, b.drawn()})
	}
	if b.inFormat8 && len(b.aside) > asideInFormat8 {
		b.aside.join(asideInFormat8 - 1)
	}
	carried := b.aside.carriedInto(next.start, nowMs)
	if next.start < b.open.end && b.open.end <= nowMs {
		next.start, carried = b.open.end, max(carried, b.drawn())
	}
	b.closeOpen(next)
	b.carried, b.longestMs = carried, calendar.LongestMs()
	b.lent = min(b.lent, carried)
	b.aside.fit(pastBytes - len(b.closed))
}

// lengthen makes the open period last as long as that of a slower calendar. Otherwise a key whose
// periods were opened under a daily plan would get a monthly plan's allowance every day.
func (b *books) lengthen(calendar *command.Calendar, nowMs int64) {
	start, end := calendar.Period(nowMs)
	b.carried = max(b.carried, b.aside.carriedInto(start, nowMs))
	b.open.end, b.longestMs = max(b.open.end, end), calendar.LongestMs()
}

// join has one stand for itself and the next. That errs towards carrying too much.
func (s *asidePeriods) join(i int) {
	p, q := (*s)[i], (*s)[i+1]
	*s = slices.Replace(*s, i, i+2, asidePeriod{max(p.until, q.until), max(p.end, q.end), max(p.drawn, q.drawn)})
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
