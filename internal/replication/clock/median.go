package clock

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// bracket bounds a peer's calendar, as offsets from this machine's steady one,
// so it keeps running between two readings. Delays only widen the bracket.
type bracket struct {
	// least comes from what the peer's clock showed before we heard of it, and
	// most, negated, from what it showed after it had heard from us.
	least, most highWater
}

func (b *bracket) showedBefore(wall command.Time, now time.Duration) {
	b.least.sample(wall-command.Time(now), now)
}

func (b *bracket) showedAfter(wall command.Time, sentAt, now time.Duration) {
	b.most.sample(command.Time(sentAt)-wall, now)
	if b.least.value > wall-command.Time(sentAt) {
		// No delay explains that. The peer's calendar was set back, or our steady clock races.
		b.least.keepOnlyLast()
	}
}

func (b *bracket) earliest(now time.Duration) command.Time { return command.Time(now) + b.least.value }

func (b *bracket) top(now time.Duration) command.Time { return command.Time(now) - b.most.value }

// latest is how fast a clock may be and pass for right at once, so it is limited however slow the link is.
func (b *bracket) latest(now time.Duration) command.Time {
	return min(b.top(now), b.earliest(now)+command.Time(freshFor))
}

func (b *bracket) known() bool { return b.least.known && b.most.known }

// highWater is the highest of the recent samples. next is the highest since
// since, and takes over after a second, which is how a clock that was set is
// believed in the end.
type highWater struct {
	known             bool
	value, next, last command.Time
	since             time.Duration
	count             int
}

func (h *highWater) sample(value command.Time, now time.Duration) {
	if !h.known {
		*h = highWater{known: true, value: value, next: value, since: now}
	}
	h.value, h.next, h.last = max(h.value, value), max(h.next, value), value
	if h.count++; now-h.since > time.Second && h.count > 8 {
		h.value, h.next, h.since, h.count = h.next, value, now, 0
	}
}

func (h *highWater) keepOnlyLast() { h.value, h.next = h.last, h.last }
