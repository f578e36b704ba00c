package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// turnOrResume is turnTo, but goes on with a period that the books have already. A restore
// that puts the time back makes periods come round again, and each has one allowance and one row.
func (b *books) turnOrResume(calendar *command.Calendar, nowMs int64) {
	resumed, found := b.takeClosed(nowMs)
	b.turnTo(calendar, nowMs)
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
