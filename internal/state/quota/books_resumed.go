package quota

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// turnOrResume is turn, but goes on with a period that the books have already. A restore
// that puts the time back makes periods come round again, and each has one allowance and one row.
func (b *books) turnOrResume(calendar *command.Calendar, nowMs int64, turn func(*command.Calendar, int64)) {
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
	for p := range b.periods {
		if p.start < end && p.end > start {
			shared = sumOrMost(shared, p.allowance)
		}
	}
	b.open, b.carried = resumed, max(b.carried, shared)
}

// takeClosed removes the closed period that has a time, if there is one.
func (b *books) takeClosed(nowMs int64) (p period, found bool) {
	for r := command.NewReader(b.closed); !r.Done(); {
		before := len(b.closed) - len(r.Rest())
		p.decode(&r)
		if p.start <= nowMs && nowMs < p.end {
			b.closed = append(b.closed[:before], r.Rest()...)
			return p, true
		}
	}
	return period{}, false
}

// takeAhead removes the figures of the periods that have yet to come round, and returns those, the soonest first.
func (b *books) takeAhead(nowMs int64) (ahead []period) {
	for p := range b.periods {
		if p.start > nowMs {
			ahead = append(ahead, p)
		}
	}
	for _, p := range ahead {
		if p == b.open {
			b.open = period{start: p.start, end: p.end}
			b.carried = sumOrMost(b.carried, p.allowance)
		} else {
			b.takeClosed(p.start)
		}
	}
	slices.SortFunc(ahead, func(p, q period) int { return cmp.Compare(p.start, q.start) })
	return ahead
}

// keepAhead puts them back beside the keptPeriods, in the room that those would take with the largest figures.
func (b *books) keepAhead(ahead []period) {
	for _, p := range ahead {
		room := pastBytes - len(b.aside.append(nil))
		if closed := append(p.append(nil), b.closed...); len(closed) <= room {
			b.closed = closed
		}
	}
}

// MayLackPeriodAfter returns the key of an entry that is books, if they may have forgotten a period which ends after
// a time. Were the time put back to that, the period would come round and give its allowance again. Otherwise it is nil.
func (e *Entry) MayLackPeriodAfter(at command.Time) (key []byte) {
	var b books
	b.decode(e.remembered().contents(command.TypeBooks))
	periods := slices.Collect(b.periods)
	if len(periods) <= keptPeriods || slices.ContainsFunc(periods, func(p period) bool { return command.Time(0).PlusMs(p.start) <= at }) {
		return nil
	}
	key, _ = command.BooksOf(e.Key)
	return key
}
