package clock

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Source is a machine's two clocks.
type Source interface {
	// Now is the time since some fixed moment. It never jumps.
	Now() time.Duration
	// Wall is the calendar, which may be wrong.
	Wall() command.Time
}

// Keeper is what a replica asks for the time. It reads the machine's clocks for a Clock, and tells the operator what needs mending.
type Keeper struct {
	clocks   Source
	log      *slog.Logger
	calendar *Calendar
	clock    Clock
	// reckoning and lag are as of the last beacons, once the time is known. saved is the lag that the disk has.
	reckoning  Reckoning
	reckonedAt time.Duration
	lag, saved Lag
	// blank means that the disk is new, and that there is no verdict on the calendar yet. unchecked means
	// that it has yet to be compared with a majority of the others, so that this machine's time may be far behind.
	blank, unchecked bool
	// unsaved means that time has been conceded, and a reboot would undo that.
	unsaved bool
	// foundAt is the time when it was found, after it was last lost, or zero.
	foundAt command.Time
	// What the log has been told.
	saidHeld, saidStuck bool
}

// NewKeeper returns a Keeper that has heard from nobody. The calendar is for all Keepers of one process, and nil means a new one.
func NewKeeper(replicas int, readEvery time.Duration, clocks Source, calendar *Calendar, log *slog.Logger) Keeper {
	return Keeper{clocks: clocks, log: log, calendar: cmp.Or(calendar, &Calendar{}), clock: New(replicas, readEvery)}
}

// Peers returns the Clock, to which the owner gives what it hears of the peers' clocks.
func (t *Keeper) Peers() *Clock { return &t.clock }

// look takes the calendar first, so that a pause between the two does not look like a jump forward.
func (t *Keeper) look() (shown, believed command.Time, now time.Duration) {
	shown, now = t.clocks.Wall(), t.clocks.Now()
	return shown, t.calendar.Read(shown, now), now
}

func (t *Keeper) read() (wall command.Time, now time.Duration) {
	_, wall, now = t.look()
	return wall, now
}

// Wall is what the peers are told that the calendar shows.
func (t *Keeper) Wall() command.Time {
	wall, now := t.read()
	return min(wall, t.clock.MostToTell(now))
}

// Recall takes what the folder and the machine remember, before any beacon. After a reboot, r is zero.
func (t *Keeper) Recall(lag Lag, r Reckoning) {
	now := t.clocks.Now()
	t.lag, t.saved = lag, lag
	t.blank, t.unchecked = lag == UnknownLag, lag == UnknownLag
	t.calendar.Recall(lag, r.Calendar, now)
	if t.clock.Recall(lag); r.Floor != 0 {
		t.clock.Resume(r.Floor, now)
	}
	if r.Anchor {
		t.clock.ResumeAsAnchor(r.Tentative)
	}
}

// Observe takes the time that a follower found the cluster to have at some moment. It keeps that as a voter
// would, in its calendar, its Reckoning and its LagToSave, since it may be made one while it is paused or down.
func (t *Keeper) Observe(cluster command.Time, at time.Duration) {
	shown, now := t.clocks.Wall(), t.clocks.Now()
	by := shown - cluster - command.Time(now-at)
	t.lag = Lag{By: by, Anywhere: Notable(by)}
	t.calendar.Follow(cluster, cluster, at)
	t.clock.Resume(cluster, at)
	t.reckoning, t.reckonedAt = Reckoning{Calendar: cluster, Floor: cluster, Anchor: true}, at
}

// GoOnFrom follows Recall at a change of members. This machine has just had the time from the
// old voters, and so is an anchor: the new ones' calendars cannot make time jump, however wrong they all are.
func (t *Keeper) GoOnFrom(cluster command.Time, at time.Duration) {
	t.Observe(cluster, at)
	t.blank, t.unchecked = false, false
	t.clock.Recall(t.lag)
	t.clock.ResumeAsAnchor(false)
}

// Reckoning returns what the machine should remember, or zero. It has run on since the last beacons:
// the next process would be behind by any pause in sending them.
func (t *Keeper) Reckoning() Reckoning {
	if t.reckoning.Floor == 0 {
		return Reckoning{}
	}
	since := command.Time(t.clocks.Now() - t.reckonedAt)
	r := t.reckoning
	r.Calendar, r.Floor = r.Calendar+since, r.Floor+since
	return r
}

// LagToSave returns what the disk should remember, if it does not yet.
func (t *Keeper) LagToSave() (_ Lag, due bool) { return t.lag, t.lag.Differs(t.saved) }

// LagOnDisk returns what the disk remembers.
func (t *Keeper) LagOnDisk() Lag { return t.saved }

// SavedLag says that the disk has one that LagToSave returned.
func (t *Keeper) SavedLag(lag Lag) { t.saved = lag }

// Advance returns what the peers are told next. mayServe says that most replicas vote and have
// their clocks read, and othersMayServe that this is so without this one.
func (t *Keeper) Advance(agreed command.Time, mayServe, othersMayServe bool) Reading {
	if t.clock.Known() && othersMayServe {
		t.unchecked = false
	}
	if t.saidStuck && mayServe && agreed == 0 { // there is no time to lag, and only the calendars can give one
		t.calendar.ForgetLag()
	}
	shown, read, now := t.look()
	if t.blank {
		verdict := t.clock.Judge(shown, now)
		if t.blank = verdict == Undecided; verdict == Plausible {
			read = shown
		}
	}
	wall := min(read, t.clock.Concede(read, now, mayServe && !t.calendar.JustWoke(now)))
	t.unsaved = (t.unsaved || Notable(read-wall)) && Notable(shown-wall-t.saved.By) && agreed != 0
	t.clock.SetUnsaved(t.unsaved)
	reading := t.clock.Advance(agreed, wall, now)
	if t.clock.Booted() { // until then, a time service may still be setting the clock
		t.calendar.Follow(wall, reading.Floor, now)
	}
	if t.clock.Known() {
		believed := max(wall, reading.Floor)
		if reading.Anchor || agreed == 0 { // the next process will pass for an anchor
			t.reckoning, t.reckonedAt = Reckoning{Calendar: believed, Floor: reading.Floor, Anchor: reading.Anchor, Tentative: reading.Tentative}, now
		}
		if agreed != 0 && !t.unchecked { // which limits how far back a lag that is out of date can put time
			t.lag = t.clock.Lag(shown-believed, now)
		}
	}
	if !t.KeepsTime(now) {
		t.foundAt = 0
	}
	reading.Lagging = Notable(shown - wall)
	if t.calendar.Held() && !t.saidHeld {
		t.log.Warn("this machine's clock is ahead of the cluster's time, and is not followed; set it right if it is wrong")
	}
	t.saidHeld = t.calendar.Held()
	return reading.NoLaterThan(t.clock.MostToTell(now))
}

// MayJoin reports that a replica on a new disk has had the time from a majority of the others, and that its
// disk says so. Once it votes they may leave it in a bare majority, which goes by its earliest machine.
func (t *Keeper) MayJoin(agreed command.Time) bool {
	return !t.unchecked && (agreed == 0 || t.saved != UnknownLag)
}

// Consider looks for the cluster's time, after a peer's clock has been read.
func (t *Keeper) Consider() {
	if stuck := t.clock.Consider(t.read()); stuck && !t.saidStuck {
		t.saidStuck = true
		t.log.Warn("the replicas' clocks disagree, and the cluster has no time yet; set them right, or start the other replicas")
	}
}

// KnowsTime reports whether this replica has found the cluster's time since it started.
func (t *Keeper) KnowsTime() bool { return t.clock.Known() }

// FellIn is that of the Clock.
func (t *Keeper) FellIn() bool { return t.clock.FellIn() }

// KeepsTime reports whether it knows the time now. That takes recent beacons from a majority, which will hold to that time.
func (t *Keeper) KeepsTime(now time.Duration) bool {
	return t.clock.Known() && t.clock.Fresh(now) && t.clock.Settled()
}

// AwaitsBarrier reports that time has been found again after a stop, and that no barrier has agreed on it yet. Commands
// wait for that. The next majority may go on from the agreed clock, and one that was stranded would then come from its future.
func (t *Keeper) AwaitsBarrier(agreed command.Time, now time.Duration) bool {
	if t.foundAt == 0 && t.KeepsTime(now) {
		t.foundAt = t.Stamp(agreed)
	}
	// A majority that goes back to the agreed clock waits for longer than this before it serves.
	return agreed != 0 && t.foundAt-agreed >= command.Time(timeouts.MoreClocks)
}

// Stamp returns the cluster's time, which is never before agreed.
func (t *Keeper) Stamp(agreed command.Time) command.Time {
	wall, now := t.read()
	return t.clock.Stamp(agreed, wall, now)
}

// OwnTime is the Clock's Own.
func (t *Keeper) OwnTime() command.Time { return t.clock.Own(t.read()) }

// Estimate is that of the Clock.
func (t *Keeper) Estimate(agreed command.Time) command.Time {
	wall, now := t.read()
	return t.clock.Estimate(agreed, wall, now)
}
