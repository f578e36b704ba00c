package books

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// How books follow a calendar in format 10. Lengths that are alike share one record, and all lengths one sum of what
// lead-ins have gained. So a spender can lose a length's record by way of one between, or have a short period pay off a long one.

// FollowInFormat10 is Follow.
func (b *Books) FollowInFormat10(calendar Calendar, nowMs int64) (turned bool, err error) {
	lengthMs := calendar.LongestMs()
	b.aside.forget(nowMs)
	b.aside.keep(mostAside)
	switch {
	case nowMs < b.Open.Start: // only a restore puts the time back
		b.aside = slices.DeleteFunc(b.aside, func(p asidePeriod) bool { return nowMs < p.end-p.lengthMs() })
	case b.Open.End != 0 && !areAlike(lengthMs, b.LongestMs):
		return true, b.changeLengthInFormat10(calendar, nowMs)
	case nowMs < b.Open.End:
		if lengthMs > b.LongestMs { // or the longer periods' allowance could be had in each of the shorter
			_, end := calendar.Period(nowMs)
			b.Open.End, b.LongestMs = max(b.Open.End, end), lengthMs
		}
		return false, nil
	}
	b.turnOrResume(calendar, nowMs, b.turnInFormat10)
	return true, nil
}

// StayInFormat10 is Stay.
func (b *Books) StayInFormat10(nowMs int64) (turned bool) {
	turned, _ = b.FollowInFormat10(&command.Calendar{Unit: command.Fixed, LengthMs: b.LongestMs}, nowMs)
	return turned
}

// turnInFormat10 opens the period that has a time, after one of about its length.
func (b *Books) turnInFormat10(calendar Calendar, nowMs int64) {
	var carried int64
	start, end := calendar.Period(nowMs)
	if start < b.Open.End && b.Open.End <= nowMs {
		start, carried = b.Open.End, b.leadInInFormat10(start, end, b.Open.End, b.Drawn())
	}
	b.begin(start, end)
	b.carried, b.LongestMs, b.Lent = carried, calendar.LongestMs(), min(b.Lent, carried)
}

// leadInInFormat10 returns what counts against a calendar's period, of which a part lies in an earlier one that has had its allowance.
//
// If most of the period is left, that has a whole allowance, and otherwise it goes on with the earlier one. What a key
// so gains in time is added up, or it could get an allowance every sixteen days by naming one monthly calendar after another.
func (b *Books) leadInInFormat10(start, end, earlierEnd, earlierDrawn int64) (carried int64) {
	overlap := (wholePeriod*(earlierEnd-start)-1)/(end-start) + 1
	if b.ahead += overlap; b.ahead < wholePeriod/2 {
		return 0
	}
	b.ahead = max(b.ahead-wholePeriod, 0)
	return earlierDrawn
}

// changeLengthInFormat10 goes over to a calendar whose periods are much longer or shorter.
func (b *Books) changeLengthInFormat10(calendar Calendar, nowMs int64) error {
	lengthMs := calendar.LongestMs()
	last := b.aside.takeAlike(lengthMs)
	if err := b.setAsideInFormat10(lengthMs, nowMs); err != nil {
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
		carried = max(carried, b.leadInInFormat10(start, end, last.end, last.drawn))
	}
	b.carried, b.LongestMs = carried, max(lengthMs, last.lengthMs())
	b.Lent = min(b.Lent, b.Drawn())
	return nil
}

// setAsideInFormat10 remembers the open period, for a move to periods of another length. If that makes too many, the
// shortest is forgotten. So periods that are shorter than all must wait, or they could bring their allowance again.
func (b *Books) setAsideInFormat10(nextLengthMs, nowMs int64) error {
	b.aside = append(b.aside, asidePeriod{until: b.Open.End + b.LongestMs, end: b.Open.End, drawn: b.carried})
	b.aside.forget(nowMs)
	if len(b.aside) > mostAside && !slices.ContainsFunc(b.aside, func(p asidePeriod) bool { return p.lengthMs() < nextLengthMs }) {
		return errTooManyLengths(slices.MinFunc(b.aside, func(p, q asidePeriod) int { return cmp.Compare(p.until, q.until) }).until)
	}
	b.aside.keep(mostAside)
	return nil
}

// takeAlike removes the periods of about a length, and returns the latest, or zero.
func (s *asidePeriods) takeAlike(lengthMs int64) (last asidePeriod) {
	isAlike := func(p asidePeriod) bool { return areAlike(p.lengthMs(), lengthMs) }
	for _, p := range *s {
		if isAlike(p) && p.end >= last.end {
			last = p
		}
	}
	*s = slices.DeleteFunc(*s, isAlike)
	return last
}
