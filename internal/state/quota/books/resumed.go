package books

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// turnOrResume is turn, but goes on with a period that the books have already. A restore
// that puts the time back makes periods come round again, and each has one allowance and one row.
func (b *Books) turnOrResume(calendar Calendar, nowMs int64, turn func(Calendar, int64)) {
	resumed, found := b.takeClosed(nowMs)
	ahead := b.takeAhead(nowMs)
	turn(calendar, nowMs)
	b.keepAhead(ahead)
	if !found {
		return
	}
	// After a change of calendar, several periods share one allowance.
	start, end := calendar.Period(nowMs)
	var shared int64
	for p := range b.Periods {
		if p.Start < end && p.End > start {
			shared = record.SumOrMost(shared, p.Allowance)
		}
	}
	b.Open, b.carried = resumed, max(b.carried, shared)
	b.earlyMs = 0
}

// takeClosed removes the closed period that has a time, if there is one.
func (b *Books) takeClosed(nowMs int64) (p Period, found bool) {
	for r := command.NewReader(b.closed); !r.Done(); {
		before := len(b.closed) - len(r.Rest())
		p.decode(&r)
		if p.Start <= nowMs && nowMs < p.End {
			b.closed = append(b.closed[:before], r.Rest()...)
			return p, true
		}
	}
	return Period{}, false
}

// takeAhead removes the figures of the periods that have yet to come round, and returns those, the soonest first.
func (b *Books) takeAhead(nowMs int64) (ahead []Period) {
	for p := range b.Periods {
		if p.Start > nowMs {
			ahead = append(ahead, p)
		}
	}
	for _, p := range ahead {
		if p == b.Open {
			b.Open = Period{Start: p.Start, End: p.End}
			b.carried = record.SumOrMost(p.Allowance, b.carried)
		} else {
			b.takeClosed(p.Start)
		}
	}
	slices.SortFunc(ahead, func(p, q Period) int { return cmp.Compare(p.Start, q.Start) })
	return ahead
}

// keepAhead puts them back beside the KeptPeriods, in the room that those would take with the largest figures.
func (b *Books) keepAhead(ahead []Period) {
	for _, p := range ahead {
		room := pastBytes - len(b.aside.append(nil))
		if closed := append(p.append(nil), b.closed...); len(closed) <= room {
			b.closed = closed
		}
	}
}
