package clock

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A machine that has rebooted has only its calendar to measure the stop. An anchor has kept the cluster's
// time by its steady clock, which nobody can set. So time is no later than the latest anchor has it,
// even if most machines have rebooted and agree on more. They concede the rest.
//
// Rebooted machines that have found a time among themselves keep it in the same way. But until a barrier has
// agreed on that time nothing has been served at it, and they are only tentative anchors: a firm one overrules them.

// anchoring is how a machine that has rebooted becomes an anchor.
type anchoring struct {
	// inherited means that an earlier process was one.
	done, inherited bool
	// firm means that the cluster has agreed on a time that it had. strayedAt is its time when that last jumped, or was out of step.
	firm      bool
	strayedAt command.Time
	// offset is how far its time was beyond the steady clock at the last look, or zero.
	offset command.Time
	// Until readUntil, its peers may have readings from before its time went back, and would take those for an anchor's.
	readUntil time.Duration
	// lastHeard is the time of the anchors that were last heard, of each rank or above.
	lastHeard [ranks]runningSpan
	// Until awaitedUntil, a machine that is up may yet break its silence.
	// Signs of one put that off, but not beyond patientUntil.
	awaitedUntil, patientUntil time.Duration
}

// rank is how far an anchor is trusted.
type rank int

const (
	tentative rank = iota
	firm
	ranks
)

func rankOf(isTentative bool) rank {
	if isTentative {
		return tentative
	}
	return firm
}

// judge takes the machine's time, and whether that is the cluster's, and settled.
func (a *anchoring) judge(own, agreed command.Time, now time.Duration, inStep bool) {
	offset := own - command.Time(now)
	if offset+agreement < a.offset {
		a.readUntil = now + freshFor
	}
	if !inStep || offset > a.offset+agreement || now < a.readUntil {
		a.strayedAt = own
	}
	inStep = inStep && now >= a.readUntil
	a.offset, a.done, a.firm = offset, a.done || inStep, a.firm || inStep && a.strayedAt < agreed && agreed <= own.Plus(agreement)
}

// isAnchor is false until a time has been agreed, which limits how far back a frozen anchor can put it.
func (c *Clock) isAnchor() bool {
	return c.anchoring.inherited || c.agreed != 0 && (c.resumed || c.anchoring.done)
}

// span is the least and the most that a time can be. The zero value knows of none.
type span struct{ least, most command.Time }

func (s span) join(o span) span { return span{max(s.least, o.least), max(s.most, o.most)} }

// runningSpan runs on by this machine's steady clock.
type runningSpan struct{ least, most floor }

func (r runningSpan) at(now time.Duration) span { return span{r.least.at(now), r.most.at(now)} }

// anchored brackets the latest time of any anchor that counts. Both ends are Never if none has been heard.
func (c *Clock) anchored(wall command.Time, now time.Duration) span {
	if c.overruled(wall, now) {
		return c.anchoredBy(firm, wall, now)
	}
	return c.anchoredBy(tentative, wall, now)
}

// overruled reports that a tentative anchor is ahead of all the firm ones, by more than time may jump.
func (c *Clock) overruled(wall command.Time, now time.Duration) bool {
	most := c.anchoredBy(firm, wall, now).most
	return most != command.Never && c.anchoredBy(tentative, wall, now).least > most.Plus(mostJump)
}

func (c *Clock) anchoredBy(least rank, wall command.Time, now time.Duration) span {
	latest := c.anchorsHeard(least, now)
	if own := max(wall, c.floor.at(now)); c.isAnchor() && rankOf(!c.anchoring.firm) >= least {
		latest = latest.join(span{own, own})
	} else if latest == (span{}) { // a pause or a broken link does not undo what one has said
		latest = c.anchoring.lastHeard[least].at(now)
	}
	return span{c.unlessBehind(latest.least), c.unlessBehind(latest.most)}
}

// unlessBehind rules out an anchor that is well behind the agreed clock. It has been away, and is known to be wrong.
func (c *Clock) unlessBehind(t command.Time) command.Time {
	if t == 0 || t.Plus(command.Time(floorSpread)) < c.agreed {
		return command.Never
	}
	return t
}

func (c *Clock) anchorsHeard(least rank, now time.Duration) (latest span) {
	for id := range c.peers {
		if p := &c.peers[id]; p.said.Anchor && p.fresh(now) && rankOf(p.said.Tentative) >= least {
			latest = latest.join(p.asAnchor(now, c.readEvery))
		} else if p.kept != (span{}) && now-p.keptAt <= freshFor && p.keptRank >= least {
			since := command.Time(now - p.keptAt)
			latest = latest.join(span{p.kept.least.Plus(since), p.kept.most.Plus(since)})
		}
	}
	return latest
}

// HeardKept takes the time that an anchor without a folder had when it got the message that this replica
// sent at sentAt. That only limits the time: such a machine is no part of a majority.
func (c *Clock) HeardKept(from int, t command.Time, isTentative bool, sentAt, now time.Duration) {
	if p := &c.peers[from]; p.counts(now-sentAt, now) {
		p.kept, p.keptAt = span{t, t.Plus(command.Time(now - sentAt))}, now
		p.keptRank = rankOf(isTentative)
		c.rememberAnchors(now)
	}
}

// rememberAnchors keeps their time running by this machine's steady clock, for when they fall silent.
func (c *Clock) rememberAnchors(now time.Duration) {
	for least := range ranks {
		if a, heard := &c.anchoring.lastHeard[least], c.anchorsHeard(least, now); heard != (span{}) {
			a.least = floor{time: min(max(a.least.at(now), heard.least), heard.most), since: now}
			a.most = floor{time: heard.most, since: now}
		}
	}
}

// asAnchor goes by the anchor's own Reading alone, if the others that have come under its id are further on.
// It may be a late one, of a process from before a reboot. Or the link may just have become slow.
func (p *peer) asAnchor(now, readEvery time.Duration) span {
	said := max(p.said.Wall, p.said.Floor) + command.Time(now-p.saidAt)
	if p.vouches(now, readEvery) <= said.Plus(mostJump) {
		return span{p.vouches(now, readEvery), p.atMost(now, readEvery)}
	}
	if p.saidEchoed {
		return span{said, max(said, p.most+command.Time(now))}
	}
	return span{said, said}
}

// MostToTell is the latest time that this machine may tell its peers. It tells none beyond the anchors', even before
// it concedes. So one that misses the anchors is held back too, unless a whole majority has missed them.
func (c *Clock) MostToTell(now time.Duration) command.Time {
	if c.isAnchor() && (c.anchoring.firm || !c.overruled(0, now)) {
		return command.Never
	}
	return c.anchored(0, now).most.Plus(leeway)
}

// NoLaterThan returns the Reading with its times cut down. It is then no anchor's, or the firm anchors would follow its leeway.
func (r Reading) NoLaterThan(most command.Time) Reading {
	r.MayRelapse = r.MayRelapse || max(r.Wall, r.Floor)-most > mostJump-leeway
	if max(r.Wall, r.Floor) > most {
		r.Anchor, r.Tentative = false, false
	}
	r.Wall, r.Floor = min(r.Wall, most), min(r.Floor, most)
	return r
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
	return c.hasHistory(now) && heard < len(c.peers) && !c.isAnchor() && !hearsOne
}

// hasHistory reports that the cluster has had a time. A founder that never ran, or a new disk, has no agreed one.
// It can tell only by a peer that has a floor before it has found the time, and it waits no longer than its peers do.
// A machine whose last process had the time has not rebooted, and so has nothing to wait for.
func (c *Clock) hasHistory(now time.Duration) bool {
	hadTime := func(p peer) bool { return p.said.Starting && p.said.Floor != 0 && p.fresh(now) }
	return c.agreed != 0 || !c.resumed && now < c.anchoring.awaitedUntil && slices.ContainsFunc(c.peers, hadTime)
}

// await begins the wait for a machine that may have stayed up. It is short, since those that wait are no anchors yet.
func (c *Clock) await(now time.Duration) {
	c.anchoring.awaitedUntil = now + timeouts.MoreClocks
	c.anchoring.patientUntil = now + timeouts.MoreClocks + timeouts.FarthestPeer
}

// HeardOf says that a peer is up, and has no folder.
func (c *Clock) HeardOf(peer int) { c.peers[peer].mayBeAnchor = true }

// expectsAnchor reports that the wait is for a machine that has been heard, and whose clocks have yet to be read.
// Over a slow link that takes a round trip. Its Readings tell that to the peers, which may not hear that machine.
func (c *Clock) expectsAnchor(now time.Duration) bool {
	return !c.known && c.awaitsAnchor(now) && slices.ContainsFunc(c.peers, func(p peer) bool { return p.mayBeAnchor && p.countedAt == 0 })
}

// prolongWait keeps waiting while this machine or a peer expects an anchor.
func (c *Clock) prolongWait(now time.Duration) {
	expects := func(p peer) bool { return p.said.Starting && p.said.MayRelapse && p.fresh(now) }
	if c.expectsAnchor(now) || slices.ContainsFunc(c.peers, expects) {
		c.anchoring.awaitedUntil = min(now+timeouts.MoreClocks, c.anchoring.patientUntil)
	}
}

func (c *Clock) awaitsAnchor(now time.Duration) bool {
	return now < c.anchoring.awaitedUntil && c.mayMissAnchor(now)
}
