package books

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Calendar is what books need of a command.Calendar.
type Calendar interface {
	Period(at int64) (start, end int64)
	LongestMs() int64
	MeanMs() int64
}

// term is a calendar's period that has a time.
type term struct {
	nowMs, meanMs int64
	// longestMs is what books store of the calendar.
	longestMs int64
	// start and end are zero until findPeriod, which most commands can do without.
	start, end int64
}

func termOf(calendar Calendar, nowMs int64) term {
	t := term{nowMs: nowMs, meanMs: calendar.MeanMs(), longestMs: calendar.LongestMs()}
	if meanOf(t.longestMs) != t.meanMs { // a length in milliseconds that would pass for days, weeks or months
		t.longestMs++
		t.meanMs++
	}
	return t
}

func (t *term) findPeriod(calendar Calendar) { t.start, t.end = calendar.Period(t.nowMs) }

// partsIn counts a time in parts of a wholePeriod, and rounds up.
func (t *term) partsIn(ms int64) int64 { return (wholePeriod*ms + t.meanMs - 1) / t.meanMs }

// meanOf is a calendar's MeanMs, given what books store of it.
func meanOf(longestMs int64) int64 {
	for _, unit := range namedUnits {
		if unit.longestMs == longestMs {
			return unit.meanMs
		}
	}
	return longestMs
}

type lengths struct{ longestMs, meanMs int64 }

var namedUnits = [...]lengths{lengthsOf(command.Monthly), lengthsOf(command.Weekly), lengthsOf(command.Daily)}

func lengthsOf(unit command.Unit) lengths {
	c := command.Calendar{Unit: unit}
	return lengths{c.LongestMs(), c.MeanMs()}
}

// continuation is a calendar that goes on from a time, with periods of one length.
type continuation struct{ from, longestMs int64 }

func (c continuation) LongestMs() int64 { return c.longestMs }

func (c continuation) MeanMs() int64 { return meanOf(c.longestMs) }

// Period takes no time before from.
func (c continuation) Period(at int64) (start, end int64) {
	start = at - (at-c.from)%c.MeanMs()
	return start, start + c.MeanMs()
}
