package quota

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A key's calendar changes whenever its plan does, or another plan is named for it. However often that
// happens, periods of one length give one allowance each, and at most half of one more in all:
//
//   - Among calendars whose periods are about as long, the open period runs to its end, and a lead-in
//     then reaches to the new calendar's next. See leadIn.
//   - Much longer or shorter periods begin at once. The period that the key leaves is set aside, and
//     what is drawn meanwhile counts in it too. So a key that comes back finds no fresh allowance there.

// mostAside is how many periods can be set aside.
const mostAside = 2

// wholePeriod is the unit of books.ahead.
const wholePeriod = 256

// areAlike reports whether each of two lengths is more than half of the other.
func areAlike(aMs, bMs int64) bool { return 2*min(aMs, bMs) > max(aMs, bMs) }

// follow brings the books to a time under a calendar, and reports whether that has begun another period.
// After an error they must not be written.
func (b *books) follow(calendar *command.Calendar, nowMs int64) (turned bool, err error) {
	lengthMs := calendar.LongestMs()
	b.aside.forget(nowMs)
	b.aside.keep(mostAside)
	switch {
	case nowMs < b.open.start: // only a restore puts the time back
		b.aside = slices.DeleteFunc(b.aside, func(p asidePeriod) bool { return nowMs < p.end-p.lengthMs() })
	case b.open.end != 0 && !areAlike(lengthMs, b.longestMs):
		return true, b.changeLength(calendar, nowMs)
	case nowMs < b.open.end:
		if lengthMs > b.longestMs { // or the longer periods' allowance could be had in each of the shorter
			_, end := calendar.Period(nowMs)
			b.open.end, b.longestMs = max(b.open.end, end), lengthMs
		}
		return false, nil
	}
	b.turnOrResume(calendar, nowMs, b.turn)
	return true, nil
}

// turn opens the period that has a time, after one of about its length.
func (b *books) turn(calendar *command.Calendar, nowMs int64) {
	var carried int64
	start, end := calendar.Period(nowMs)
	if start < b.open.end && b.open.end <= nowMs {
		start, carried = b.open.end, b.leadIn(start, end, b.open.end, b.drawn())
	}
	b.begin(start, end)
	b.carried, b.longestMs, b.lent = carried, calendar.LongestMs(), min(b.lent, carried)
}

// leadIn returns what counts against a calendar's period, of which a part lies in an earlier one that has had its allowance.
//
// If most of the period is left, that has a whole allowance, and otherwise it goes on with the earlier one. What a key
// so gains in time is added up, or it could get an allowance every sixteen days by naming one monthly calendar after another.
func (b *books) leadIn(start, end, earlierEnd, earlierDrawn int64) (carried int64) {
	overlap := (wholePeriod*(earlierEnd-start)-1)/(end-start) + 1
	if b.ahead += overlap; b.ahead < wholePeriod/2 {
		return 0
	}
	b.ahead = max(b.ahead-wholePeriod, 0)
	return earlierDrawn
}

// changeLength goes over to a calendar whose periods are much longer or shorter.
func (b *books) changeLength(calendar *command.Calendar, nowMs int64) error {
	lengthMs := calendar.LongestMs()
	last := b.aside.take(lengthMs)
	if err := b.setAside(lengthMs, nowMs); err != nil {
		return err
	}
	start, end := calendar.Period(nowMs)
	if last.end > nowMs { // it goes on where it was left
		start, end = b.open.start, last.end
	}
	// Longer periods take over what has been used. Shorter ones do so only if all of that lies in theirs.
	isLonger := lengthMs > b.longestMs
	var carried int64
	if isLonger && start < b.open.end {
		carried = b.carried
	}
	if nowMs < b.open.end && (isLonger || start <= b.open.start) {
		b.open.end = end
	} else {
		if b.open.end = min(b.open.end, nowMs); isLonger && start < b.open.end {
			carried = b.drawn()
		}
		last.add(b.open)
		b.begin(max(start, b.open.end), end)
	}
	if last.end > nowMs {
		carried = max(carried, last.drawn)
	} else if last.end > start {
		carried = max(carried, b.leadIn(start, end, last.end, last.drawn))
	}
	b.carried, b.longestMs = carried, max(lengthMs, last.lengthMs())
	b.lent = min(b.lent, b.drawn())
	return nil
}

// setAside remembers the open period, for a move to periods of another length. If that makes too many, the
// shortest is forgotten. So periods that are shorter than all must wait, or they could bring their allowance again.
func (b *books) setAside(nextLengthMs, nowMs int64) error {
	b.aside = append(b.aside, asidePeriod{until: b.open.end + b.longestMs, end: b.open.end, drawn: b.carried})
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

const _ = uint(groupReplyBytes + partReplyBytes - 3 - len(textTooManyLengths) - len(time.RFC3339))

// begin closes the open period, and opens another.
func (b *books) begin(start, end int64) {
	for i := range b.aside {
		b.aside[i].add(b.open)
	}
	b.closeOpen(period{start: start, end: end})
}
