package session

import (
	"sort"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A try is dated by the cluster's time, which the client has from its last pong and its own steady clock. If the
// machine is frozen from outside, that clock stands still, and only the next pong shows it: the time leaps.
// Nothing says on which side of the freeze a try came, if it came before that pong.
//
// One that has left by then has the old time, and could get the reply of an id that ended in the freeze. So a ping
// goes ahead of each pack with an id, and its pong is back before the replies. If that shows a leap, they are UNKNOWN.
//
// A command that may reserve has no room for a date, so its pack carries one. The replica goes by that, and so counts
// every wait on the way, and a freeze that the client has yet to learn of.

const (
	// mostJitter is how far the time may gain without that being a leap. Pongs take
	// unequal times, and replicas' clocks differ a little. A replica allows as much.
	mostJitter = 30 * time.Millisecond
	// driftPart allows for a time service, which may slow a steady clock by a twelfth.
	driftPart = 10
	// readingsKept outlasts every try that can still run.
	readingsKept = 2 * time.Duration(command.Grace)
	// reserveDateStep is what the date of a reserve is rounded down to, so that many can share a pack.
	reserveDateStep = command.Time(100 * time.Millisecond)
)

// reading is what the client took for the cluster's time at zero, as of a moment.
type reading struct {
	clockAtZero time.Time
	until       time.Duration
}

// readings are those that pongs have lately replaced, oldest first.
type readings []reading

func (r *readings) add(ended reading) {
	*r = append((*r)[r.indexAt(ended.until-readingsKept):], ended)
}

func (r readings) indexAt(moment time.Duration) int {
	return sort.Search(len(r), func(i int) bool { return r[i].until >= moment })
}

// gainSince returns how far pongs have put the time forward since a moment.
func (c *clock) gainSince(moment time.Duration) time.Duration {
	if i := c.readings.indexAt(moment); i < len(c.readings) {
		return max(0, c.atZero.Sub(c.readings[i].clockAtZero))
	}
	return 0
}

// date gives a try the date that it would have had without its wait. After a leap it may also be as late as the
// time is now known to have been, so the state machine refuses it if its id ended in between.
func (c *clock) date(body command.Command, arrivedAt time.Duration) {
	if !body.TakesArrival() || c.atZero.IsZero() {
		return
	}
	for part := range body.Parts() {
		latest, gain := c.at(arrivedAt), c.gainSince(arrivedAt-part.Lead())
		if gain <= mostJitter {
			latest, gain = latest.Add(-gain), 0
		}
		part.SetDoubtfulArrival(command.Time(latest.Add(c.skews.aheadFor(body)).UnixNano()), gain)
	}
}

// dateOfReserve returns the date that a command of a run must carry if it reserves, and whether it is then too late or cannot be dated.
func (c *clock) dateOfReserve(now time.Duration, r *admit.Run, cmd command.Command) (date command.Time, isLate bool) {
	ahead := c.skews.aheadFor(cmd)
	date = c.nanosAt(r.Earliest + ahead - c.gainSince(r.Earliest))
	if r.Date != 0 {
		date = min(date, r.Date)
	}
	isLate = r.Date == 0 && r.Earliest < c.since || time.Duration(c.nanosAt(now+ahead)-date) > timeouts.LateReserve
	return max(date-date%reserveDateStep, 1), isLate
}

// cameBeforeTheTime reports a try that may have come before the first pong. None can date it, since a freeze until then leaves no trace.
func (c *clock) cameBeforeTheTime(body command.Command, arrivedAt time.Duration) bool {
	if !body.TakesArrival() {
		return false
	}
	for part := range body.Parts() {
		if arrivedAt-part.Lead() < c.since && part.MayHaveID() {
			return true
		}
	}
	return false
}

// noteLeap takes a pong's account of the cluster's time at zero, which its delay may have put behind. It is a leap
// only if neither drift nor the last one's delay explains the gain. Replicas may differ, so each is compared with itself.
func (c *clock) noteLeap(l *link, said time.Time, mostDelay time.Duration) {
	if last := l.latest; !last.clockAtZero.IsZero() && said.Sub(last.clockAtZero) > mostJitter+(l.saidAt-last.until)/driftPart {
		c.leapt(l, func(_ command.Command, datedBy time.Time) bool { return said.Sub(datedBy) > mostJitter })
	}
	l.latest, l.timeAskedAt = reading{said.Add(mostDelay), l.saidAt}, l.saidAt-mostDelay
}

// noteLeap is clock.leapt.
func (ss *strays) noteLeap(l *link, concerns func(try command.Command, datedBy time.Time) bool) {
	for p := range ss.packs {
		for i := range p.entries {
			if e := &p.entries[i]; e.isKept() && e.marks&hasID != 0 && concerns(p.body(e), p.datedBy) {
				ss.take(entryRef{p, i})
			}
		}
	}
	for _, cmd := range ss.all {
		if !cmd.done && cmd.marks&hasID != 0 && concerns(cmd.body, cmd.datedBy) {
			cmd.sawLeap, cmd.misdated = true, cmd.misdated || cmd.awaitsTimeFrom(l)
		}
	}
}

// awaitsTimeFrom reports whether a try has gone to a link, and no pong has yet borne out its date. One that left
// before a freeze must get its reply: its caller may have been frozen too, and would retry after the id's end.
func (cmd *stray) awaitsTimeFrom(l *link) bool {
	return cmd.asked&l.bit() != 0 && cmd.first.timeAskedAt < cmd.sentAt
}

// mayBeMisdated reports whether a try's reply must be withheld. A link shows each leap only once,
// and may have done so before it was given a copy of a try whose first link has stayed silent.
func (cmd *stray) mayBeMisdated() bool {
	return cmd.misdated || cmd.sawLeap && cmd.awaitsTimeFrom(cmd.first)
}
