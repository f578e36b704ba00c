package clock

import (
	"math/bits"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A process that starts goes on from the time that the last one had, by the best measure that
// it has of the stop. If the machine has stayed up, that is its steady clock, and the calendar has
// no say. After a reboot it is how far the calendar has moved.

// Reckoning is what a machine takes the time for. It is kept for as long as the machine stays up.
type Reckoning struct {
	Calendar, Floor command.Time
	// Anchor and Tentative are as in a Reading.
	Anchor, Tentative bool
}

// Lag is how a machine's calendar stood to the cluster's time. It is kept on the disk.
type Lag struct {
	// By is how far the cluster's time was behind. It is negative if the calendar was.
	By command.Time
	// Anywhere means that it was well behind some machine's calendar, other than a few that are known to be fast.
	Anywhere bool
	// Away has a bit for each id that may have time to concede, if those few were right after all.
	Away uint8
	// Fast has a bit for each of those few, other than this machine.
	Fast uint8
}

// Flags returns Anywhere and Away in one byte. An earlier build takes any but zero for Anywhere, and borrows nothing.
func (l Lag) Flags() byte {
	if l.Anywhere {
		return l.Away<<1 | 1
	}
	return l.Away << 1
}

// LagOf undoes Flags.
func LagOf(by command.Time, flags byte, fast uint8) Lag {
	return Lag{By: by, Anywhere: flags&1 != 0, Away: flags >> 1, Fast: fast}
}

// UnknownLag is for a replacement of a disk, which may have held any. Its machine vouches for nothing until it has found the time.
var UnknownLag = Lag{By: command.Never, Anywhere: true}

// noCalendar is what such a machine's is read as. It is as good as silent, and is not taken for slow.
const noCalendar command.Time = 1

// Differs reports whether a Lag is worth saving in place of another.
func (l Lag) Differs(saved Lag) bool {
	return l.Flags() != saved.Flags() || l.Fast != saved.Fast || l.By-mostJump > saved.By || l.By.Plus(mostJump) < saved.By
}

// Resume sets the floor to that of an earlier process, which has run on since.
func (c *Clock) Resume(t command.Time, now time.Duration) {
	c.floor, c.resumed = floor{time: t, since: now}, true
}

// ResumeAsAnchor says that the earlier process was one. This one is too, even if its folder is new and has no agreed time.
func (c *Clock) ResumeAsAnchor(isTentative bool) {
	c.anchoring.inherited, c.anchoring.firm = true, !isTentative
}

// Recall takes the Lag that was last saved.
func (c *Clock) Recall(lag Lag) {
	c.lag, c.mayGoOn = lag, Notable(lag.By) && !lag.Anywhere
	for id := range c.peers {
		c.peers[id].wasAway = lag.Away&(1<<id) != 0
	}
}

// fastOnes are a minority whose calendars were ahead while the machines that were heard had the cluster's time.
// That is no sign that those have more of it to concede. Of the silent ones it says nothing.
type fastOnes struct {
	// peers has a bit for each id. ownBy is how far this machine's calendar was ahead.
	peers uint8
	ownBy command.Time
	// away are those that have not been seen at the cluster's time since that may last have fallen behind.
	away uint8
}

// explain reports that no calendar is further ahead than it was.
func (f fastOnes) explain(by command.Time, lagging uint8) bool {
	return !Notable(by-f.ownBy) && lagging&^f.peers == 0
}

// Lag returns the present one, given by how much the calendar is beyond what the machine vouches for.
func (c *Clock) Lag(by command.Time, now time.Duration) Lag {
	lagging, inStep, conceding := c.survey(now)
	if c.mayGoOn {
		c.goOnFromLabel(by, lagging, inStep, conceding, now)
	}
	fast, everybody := bits.OnesCount8(lagging), uint8(1<<len(c.peers)-1)
	if Notable(by) {
		fast++
	}
	few, steady := fast < quorum.Majority(len(c.peers)), bits.OnesCount8(inStep)
	switch c.fast.ownBy = min(c.fast.ownBy, max(by, 0)); {
	case steady == len(c.peers)-1 && !conceding:
		if c.fast = (fastOnes{}); few {
			c.fast = fastOnes{peers: lagging, ownBy: max(by, 0)}
		}
	case steady >= quorum.Others(len(c.peers)) && !conceding && few && !c.fast.explain(by, lagging):
		c.fast = fastOnes{peers: lagging, ownBy: max(by, 0), away: everybody}
	case fast > 0 && (conceding || !Notable(by)):
		// The fast ones may be conceding to this machine, and their beacons would look the same.
		c.fast.away = everybody
	}
	c.fast.away &^= inStep
	return Lag{By: by, Anywhere: !c.fast.explain(by, lagging), Away: c.fast.away, Fast: c.fast.peers}
}

// goOnFromLabel has a fast machine's new process take up what the last one knew, once it is sure that the cluster
// lost no time in between. Its own lead would have grown by that, unless it was frozen for just as long. So it also
// needs witnesses: the rest of a majority, whose calendars show the cluster's time. A fast or slow one shows nothing.
func (c *Clock) goOnFromLabel(by command.Time, lagging, inStep uint8, conceding bool, now time.Duration) {
	before := fastOnes{peers: c.lag.Fast, ownBy: c.lag.By, away: c.lag.Away}
	if !c.resumed || conceding || !before.explain(by, lagging) {
		c.mayGoOn = false
		return
	}
	witnesses := 0
	for id := range c.peers {
		if (inStep&^lagging)&(1<<id) != 0 && !Notable(c.last-c.peers[id].wall.earliest(now)) {
			witnesses++
		}
	}
	if witnesses >= quorum.Others(len(c.peers)) {
		c.fast, c.mayGoOn = before, false
	}
}

// survey returns the peers whose calendars are well ahead, and those that vouch for no more than
// the cluster's time. conceding means that some machine has given up time, and that this is not final.
func (c *Clock) survey(now time.Duration) (lagging, inStep uint8, conceding bool) {
	conceding = c.mayRelapse(now)
	for id := range c.peers {
		if p := &c.peers[id]; p.fresh(now) {
			if p.said.Lagging {
				lagging |= 1 << id
			}
			if !p.said.Starting && !p.said.MayRelapse && p.vouches(now, c.readEvery) <= c.last.Plus(agreement) {
				inStep |= 1 << id
			}
			conceding = conceding || p.said.MayRelapse
		}
	}
	return lagging, inStep, conceding
}

// Notable reports whether a calendar is further ahead than the clocks of sound machines may differ.
func Notable(by command.Time) bool { return by > agreement }

// mayBorrow is the most that a starting replica may take from its peers. It takes nothing unless its calendar is behind a time that was agreed.
func (c *Clock) mayBorrow(wall command.Time, now time.Duration) command.Time {
	switch measured := wall - min(c.lag.By, 0); {
	case c.resumed || wall+command.Time(floorSpread) >= c.floor.at(now):
		return 0
	case measured+command.Time(floorSpread) >= c.floor.at(now): // it was behind before, and has measured the stop all the same
		return measured
	case c.lag.Anywhere: // those peers may not have conceded
		return 0
	}
	// The calendar has gone back. So it is among the wrong, and some of the rest of its majority are right.
	return command.Never
}

// ifPutRight is what the calendar shows without its Lag, if it was one of a few fast ones and has certainly
// been set back since. Up to there it may borrow at once, since it is itself the last of the majority.
func (c *Clock) ifPutRight(wall command.Time, now time.Duration) command.Time {
	if !Notable(c.lag.By) || c.mayBorrow(wall, now) != command.Never {
		return 0
	}
	return wall.Plus(c.lag.By)
}

// borrowFloor raises the floor to what the rest of a majority has, up to most. It takes their floors
// at once. It takes the calendars only of those that are starting too, whose floors may have
// lost the stop, and only if no more machines turn up.
func (c *Clock) borrowFloor(most command.Time, now time.Duration, calendars bool) {
	measured := c.lag.By < 0 && most != command.Never // as in mayBorrow: then its own calendar is the limit
	theirs := c.byMajority(now, command.Never, 0, func(p *peer) command.Time {
		if p.wasAway && !measured {
			return 0
		}
		if calendars && p.said.Starting {
			return p.vouches(now, c.readEvery)
		}
		return p.floor.seenFromAfar(now, c.readEvery)
	})
	if theirs != command.Never && min(theirs, most) > c.floor.at(now) {
		c.floor = floor{time: min(theirs, most), since: now}
		c.beginDoubt(most, now)
	}
}
