package beacon

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/clock"
	"github.com/tallyhouse/tallyhouse/internal/command"
)

// timekeeper reads the machine's clocks for package clock, and tells the operator what needs mending.
type timekeeper struct {
	clocks   Clocks
	log      *slog.Logger
	calendar *clock.Calendar
	clock    clock.Clock
	// What the log has been told.
	saidHeld, saidStuck bool
}

func newTimekeeper(cfg Config) timekeeper {
	return timekeeper{
		clocks: cfg.Clocks, log: cmp.Or(cfg.Log, slog.Default()),
		calendar: cmp.Or(cfg.Calendar, &clock.Calendar{}), clock: clock.New(cfg.Replicas, cfg.Timeouts.Beacon()),
	}
}

// read takes the calendar first, so that a pause between the two does not look like a jump forward.
func (t *timekeeper) read() (wall command.Time, now time.Duration) {
	wall, now = t.clocks.Wall(), t.clocks.Now()
	return t.calendar.Read(wall, now), now
}

func (t *timekeeper) wall() command.Time {
	wall, _ := t.read()
	return wall
}

func (t *timekeeper) advance(agreed command.Time) clock.Reading {
	wall, now := t.read()
	reading := t.clock.Advance(agreed, wall, now)
	if t.clock.Known() { // until then, a time service may still be setting the clock after a boot
		t.calendar.Follow(wall, reading.Floor, now)
	}
	if t.calendar.Held() && !t.saidHeld {
		t.log.Warn("this machine's clock has jumped forward, and is not followed; set it right, or restart this replica if it is right")
	}
	t.saidHeld = t.calendar.Held()
	return reading
}

func (t *timekeeper) consider() {
	if stuck := t.clock.Consider(t.read()); stuck && !t.saidStuck {
		t.saidStuck = true
		t.log.Warn("the replicas' clocks disagree, and the cluster has no time yet; set them right, or start the other replicas")
	}
}

// KnowsTime reports whether this replica has found the cluster's time since it started.
func (t *timekeeper) KnowsTime() bool { return t.clock.Known() }

// KeepsTime reports whether it knows the time now. That takes recent beacons from a majority.
func (t *timekeeper) KeepsTime(now time.Duration) bool { return t.clock.Known() && t.clock.Fresh(now) }

// Stamp returns the cluster's time, which is never before agreed.
func (t *timekeeper) Stamp(agreed command.Time) command.Time {
	wall, now := t.read()
	return t.clock.Stamp(agreed, wall, now)
}

// Estimate is as in package clock.
func (t *timekeeper) Estimate(agreed command.Time) command.Time {
	wall, now := t.read()
	return t.clock.Estimate(agreed, wall, now)
}
