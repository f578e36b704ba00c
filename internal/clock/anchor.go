package clock

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// A machine that has rebooted has only its calendar to measure the stop. An anchor has kept the cluster's
// time by its steady clock, which nobody can set. So time is no later than the latest anchor has it,
// even if most machines have rebooted and agree on more. They concede the rest.

// anchoring is how a machine that has rebooted becomes an anchor.
type anchoring struct {
	done bool
	// offset is how far its time was beyond the steady clock at the last look, or zero.
	offset command.Time
	// Until readUntil, its peers may have readings from before its time went back, and would take those for an anchor's.
	readUntil time.Duration
}

// judge takes the machine's time, and whether that is the cluster's, and settled.
func (a *anchoring) judge(own command.Time, now time.Duration, inStep bool) {
	offset := own - command.Time(now)
	if offset+agreement < a.offset {
		a.readUntil = now + freshFor
	}
	a.offset, a.done = offset, a.done || inStep && now >= a.readUntil
}

// isAnchor is false until a time has been agreed, which limits how far back a frozen anchor can put it.
func (c *Clock) isAnchor() bool { return c.agreed != 0 && (c.resumed || c.anchoring.done) }

// anchored is the latest time of any anchor that is heard, or Never if there is none.
func (c *Clock) anchored(wall command.Time, now time.Duration, of func(*peer) command.Time) command.Time {
	latest := command.Time(0)
	if c.isAnchor() {
		latest = max(wall, c.floor.at(now))
	}
	for id := range c.peers {
		if p := &c.peers[id]; p.said.Anchor && p.fresh(now) {
			latest = max(latest, p.asAnchor(of(p), now, c.readEvery))
		}
	}
	// One that is well behind the agreed clock has been away, and is known to be wrong.
	if latest == 0 || latest+command.Time(floorSpread) < c.agreed {
		return command.Never
	}
	return latest
}

// asAnchor goes by the anchor's own Reading alone, if the others that have come under its id are further on.
// It may be a late one, of a process from before a reboot.
func (p *peer) asAnchor(t command.Time, now, readEvery time.Duration) command.Time {
	if said := max(p.said.Wall, p.said.Floor) + command.Time(now-p.saidAt); p.vouches(now, readEvery) > said.Plus(mostJump) {
		return said
	}
	return t
}

// mayMissAnchor reports that no anchor is heard, and that a silent machine could be one.
func (c *Clock) mayMissAnchor(now time.Duration) bool {
	heard := 1
	for id := range c.peers {
		if c.peers[id].fresh(now) {
			heard++
		}
	}
	hearsOne := slices.ContainsFunc(c.peers, func(p peer) bool { return p.said.Anchor && p.fresh(now) })
	return c.agreed != 0 && heard < len(c.peers) && !c.isAnchor() && !hearsOne
}
