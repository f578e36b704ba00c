package books

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A key's calendar changes whenever its plan does, or another plan is named for it. However often that happens,
// periods of one length give one allowance each, and at most half of one more in all. That rests on one rule:
//
// Each length keeps its own last period, with what was drawn and how far ahead its allowances have come. That is the
// books' open one, or one that is set aside. It is heeded whenever that length is named, and kept until it cannot matter.
//
// The rest only decides what a change does for a key that has not had the new length lately:
//
//   - If the periods are about as long, the open one runs to its end, and a lead-in then reaches to the new calendar's next.
//   - Longer periods take over what has been used. Much shorter ones begin at once.

// mostAside is how many periods can be set aside.
const mostAside = 2

// wholePeriod is the unit of Books.ahead, which is at most mostAhead.
const wholePeriod, mostAhead = 256, 127

// areAlike reports whether each of two lengths is more than half of the other.
func areAlike(aMs, bMs int64) bool { return 2*min(aMs, bMs) > max(aMs, bMs) }

// standing is what a key finds in the period that it enters.
type standing struct {
	end, drawn int64
	// earnedAt is as of an asidePeriod.
	earnedAt int64
}

// Follow brings the books to a time under a calendar, and reports whether that has begun another period.
// After an error they must not be written.
func (b *Books) Follow(calendar Calendar, nowMs int64) (turned bool, err error) {
	t := termOf(calendar, nowMs)
	b.aside.forget(nowMs)
	b.aside.keep(mostAside)
	b.OfFormat11 = true
	switch {
	case nowMs < b.Open.Start: // only a restore puts the time back
		b.aside = slices.DeleteFunc(b.aside, func(p asidePeriod) bool { return nowMs < p.end-p.lengthMs() })
	case b.Open.End != 0 && t.meanMs != meanOf(b.LongestMs):
		return true, b.changeLength(calendar, nowMs)
	case nowMs < b.PeriodEnd():
		b.LongestMs = max(b.LongestMs, t.longestMs)
		return false, nil
	}
	b.turnOrResume(calendar, nowMs, b.turn)
	return true, nil
}

// Stay is Follow for more periods of the present length, which are never refused.
func (b *Books) Stay(nowMs int64) (turned bool) {
	turned, _ = b.Follow(continuation{from: b.PeriodEnd(), longestMs: b.LongestMs}, nowMs)
	return turned
}

// turn opens the period that has a time, after one of its length.
func (b *Books) turn(calendar Calendar, nowMs int64) {
	t := termOf(calendar, nowMs)
	t.findPeriod(calendar)
	s := standing{end: t.end}
	if b.PeriodEnd() <= nowMs {
		s = b.after(b.present(), t)
	}
	b.enter(t, s, false)
}

// present is the open period as it would be set aside.
func (b *Books) present() asidePeriod {
	return asidePeriod{until: b.PeriodEnd() + b.LongestMs, end: b.PeriodEnd(), drawn: b.carried, ahead: b.ahead}
}

// drawnIn adds what the open row has paid, if that began in the period.
func (b *Books) drawnIn(p asidePeriod) int64 {
	p.add(b.Open)
	return max(p.drawn, 0)
}

// after is the standing in a term, given an earlier period that has had its allowance. If they overlap, the rest of the term is a lead-in.
//
// If most of the term is left, that has a whole allowance, and otherwise it goes on with the earlier one. What a key
// so gains in time is added up, or it could get an allowance every sixteen days by naming one monthly calendar after another.
func (b *Books) after(earlier asidePeriod, t term) standing {
	gainMs := max(earlier.earnedAt()-t.start, 0)
	if t.start < earlier.end && t.partsIn(gainMs) > mostAhead {
		return standing{end: t.end, drawn: b.drawnIn(earlier), earnedAt: earlier.earnedAt()}
	}
	return standing{end: t.end, earnedAt: t.end + gainMs}
}

// within is the standing in a period that runs on, under a term of about its length. own is the last period of just that length.
func (b *Books) within(running, own asidePeriod, t term) standing {
	s := standing{end: running.end, drawn: b.drawnIn(running), earnedAt: running.earnedAt()}
	if own.end > t.nowMs {
		s.drawn = max(s.drawn, b.drawnIn(own))
		s.earnedAt = max(s.earnedAt, own.earnedAt())
		return s
	}
	// The term's allowance may now be drawn, which takes all of its length to earn.
	s.earnedAt = max(s.earnedAt+max(t.meanMs-running.meanMs(), 0), own.earnedAt()+t.meanMs)
	mayGain := t.meanMs > running.meanMs() || own.end != 0
	if mayGain && t.partsIn(s.earnedAt-s.end) > mostAhead {
		s.end = s.earnedAt
	}
	return s
}

// changeLength goes over to a calendar whose periods have another length.
func (b *Books) changeLength(calendar Calendar, nowMs int64) error {
	t, left := termOf(calendar, nowMs), b.present()
	t.findPeriod(calendar)
	b.aside = append(b.aside, left)
	b.aside.forget(nowMs)
	alike := b.aside.latest(func(p asidePeriod) bool { return areAlike(p.meanMs(), t.meanMs) })
	own := b.aside.take(t.meanMs)

	var s standing
	if alike.end > nowMs {
		s = b.within(alike, own, t)
	} else {
		s = b.after(alike, t)
		ofOwn := b.after(own, t)
		s.drawn = max(s.drawn, ofOwn.drawn)
		s.earnedAt = max(s.earnedAt, ofOwn.earnedAt)
	}
	// Much longer periods take over what has been used. Much shorter ones do so only if all of that lies in theirs.
	isLonger := t.meanMs >= 2*left.meanMs()
	keepsRow := isLonger || alike.end > nowMs || t.start <= b.Open.Start
	if isLonger && t.start < left.end {
		s.drawn = max(s.drawn, b.Drawn())
	}
	if t.start <= b.Open.Start {
		s.drawn = max(s.drawn, b.Open.Allowance)
	}
	if err := b.makeRoomAside(t); err != nil {
		return err
	}
	b.enter(t, s, keepsRow)
	return nil
}

// makeRoomAside forgets the shortest period, if there are too many. So periods that are shorter than all must wait, or they could bring their allowance again.
func (b *Books) makeRoomAside(t term) error {
	if len(b.aside) <= mostAside {
		return nil
	}
	if !slices.ContainsFunc(b.aside, func(p asidePeriod) bool { return p.meanMs() < t.meanMs }) {
		return errTooManyLengths(slices.MinFunc(b.aside, func(p, q asidePeriod) int { return cmp.Compare(p.lapsesAt(), q.lapsesAt()) }).lapsesAt())
	}
	b.aside.dropShortest()
	return nil
}

func errTooManyLengths(untilMs int64) error {
	return fmt.Errorf(textTooManyLengths, time.UnixMilli(untilMs+999).UTC().Format(time.RFC3339))
}

const textTooManyLengths = "the key has had three longer periods; it can take shorter ones from %s"

const _ = uint(record.GroupReplyBytes + record.PartReplyBytes - 3 - len(textTooManyLengths) - len(time.RFC3339))
