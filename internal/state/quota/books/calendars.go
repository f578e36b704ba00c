package books

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A key's calendar changes whenever its plan does, or another plan is named for it. However often that
// happens, periods of one length give one allowance each, and at most half of one more in all:
//
//   - Among calendars whose periods are about as long, the open period runs to its end, and a lead-in
//     then reaches to the new calendar's next. See leadIn.
//   - Much longer or shorter periods begin at once. The period that the key leaves is set aside, and
//     what is drawn meanwhile counts in it too. So a key that comes back finds no fresh allowance there.

// Calendar is what books need of a command.Calendar.
type Calendar interface {
	Period(at int64) (start, end int64)
	LongestMs() int64
}

// mostAside is how many periods can be set aside.
const mostAside = 2

// wholePeriod is the unit of books.ahead.
const wholePeriod = 256

// areAlike reports whether each of two lengths is more than half of the other.
func areAlike(aMs, bMs int64) bool { return 2*min(aMs, bMs) > max(aMs, bMs) }

// Follow brings the books to a time under a calendar, and reports whether that has begun another period.
// After an error they must not be written.
func (b *Books) Follow(calendar Calendar, nowMs int64) (turned bool, err error) {
	lengthMs := calendar.LongestMs()
	b.aside.forget(nowMs)
	b.aside.keep(mostAside)
	switch {
	case nowMs < b.Open.Start: // only a restore puts the time back
		b.aside = slices.DeleteFunc(b.aside, func(p asidePeriod) bool { return nowMs < p.end-p.lengthMs() })
	case b.Open.End != 0 && !areAlike(lengthMs, b.LongestMs):
		return true, b.changeLength(calendar, nowMs)
	case nowMs < b.Open.End:
		if lengthMs > b.LongestMs { // or the longer periods' allowance could be had in each of the shorter
			_, end := calendar.Period(nowMs)
			b.Open.End, b.LongestMs = max(b.Open.End, end), lengthMs
		}
		return false, nil
	}
	b.turnOrResume(calendar, nowMs, b.turn)
	return true, nil
}

// Stay is Follow for a calendar with periods of the present length, which is never refused.
func (b *Books) Stay(nowMs int64) (turned bool) {
	turned, _ = b.Follow(&command.Calendar{Unit: command.Fixed, LengthMs: b.LongestMs}, nowMs)
	return turned
}

// turn opens the period that has a time, after one of about its length.
func (b *Books) turn(calendar Calendar, nowMs int64) {
	var carried int64
	start, end := calendar.Period(nowMs)
	if start < b.Open.End && b.Open.End <= nowMs {
		start, carried = b.Open.End, b.leadIn(start, end, b.Open.End, b.Drawn())
	}
	b.begin(start, end)
	b.carried, b.LongestMs, b.Lent = carried, calendar.LongestMs(), min(b.Lent, carried)
}

// leadIn returns what counts against a calendar's period, of which a part lies in an earlier one that has had its allowance.
//
// If most of the period is left, that has a whole allowance, and otherwise it goes on with the earlier one. What a key
// so gains in time is added up, or it could get an allowance every sixteen days by naming one monthly calendar after another.
func (b *Books) leadIn(start, end, earlierEnd, earlierDrawn int64) (carried int64) {
	overlap := (wholePeriod*(earlierEnd-start)-1)/(end-start) + 1
	if b.ahead += overlap; b.ahead < wholePeriod/2 {
		return 0
	}
	b.ahead = max(b.ahead-wholePeriod, 0)
	return earlierDrawn
}

// changeLength goes over to a calendar whose periods are much longer or shorter.
func (b *Books) changeLength(calendar Calendar, nowMs int64) error {
	lengthMs := calendar.LongestMs()
	last := b.aside.take(lengthMs)
	if err := b.setAside(lengthMs, nowMs); err != nil {
		return err
	}
	start, end := calendar.Period(nowMs)
	if last.end > nowMs { // it goes on where it was left
		start, end = b.Open.Start, last.end
	}
	// Longer periods take over what has been used. Shorter ones do so only if all of that lies in theirs.
	isLonger := lengthMs > b.LongestMs
	var carried int64
	if isLonger && start < b.Open.End {
		carried = b.carried
	}
	if nowMs < b.Open.End && (isLonger || start <= b.Open.Start) {
		b.Open.End = end
	} else {
		if b.Open.End = min(b.Open.End, nowMs); isLonger && start < b.Open.End {
			carried = b.Drawn()
		}
		last.add(b.Open)
		b.begin(max(start, b.Open.End), end)
	}
	if last.end > nowMs {
		carried = max(carried, last.drawn)
	} else if last.end > start {
		carried = max(carried, b.leadIn(start, end, last.end, last.drawn))
	}
	b.carried, b.LongestMs = carried, max(lengthMs, last.lengthMs())
	b.Lent = min(b.Lent, b.Drawn())
	return nil
}

// setAside remembers the open period, for a move to periods of another length. If that makes too many, the
// shortest is forgotten. So periods that are shorter than all must wait, or they could bring their allowance again.
func (b *Books) setAside(nextLengthMs, nowMs int64) error {
	b.aside = append(b.aside, asidePeriod{until: b.Open.End + b.LongestMs, end: b.Open.End, drawn: b.carried})
	b.aside.forget(nowMs)
	if len(b.aside) > mostAside && !slices.ContainsFunc(b.aside, func(p asidePeriod) bool { return p.lengthMs() < nextLengthMs }) {
		return errTooManyLengths(slices.MinFunc(b.aside, func(p, q asidePeriod) int { return cmp.Compare(p.until, q.until) }).until)
	}
	b.aside.keep(mostAside)
	return nil
}

func errTooManyLengths(untilMs int64) error {
	return fmt.Errorf(textTooManyLengths, time.UnixMilli(untilMs+999).UTC().Format(time.RFC3339))
}

const textTooManyLengths = "the key has had three longer periods; it can take shorter ones from %s"

const _ = uint(record.GroupReplyBytes + record.PartReplyBytes - 3 - len(textTooManyLengths) - len(time.RFC3339))

// begin closes the open period, and opens another.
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
