package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A replica on a new disk has no calendar, and finds the time from three peers.
// Before its own next Reading, one of those returns on a new disk too.
func TestATimeThatHasBeenFoundOutlastsThePeersThatGaveIt(t *testing.T) {
	const today, now = 1_800_000_000 * command.Second, time.Second
	c := New(5, 5*time.Millisecond)
	hear := func(peer int, r Reading, at time.Duration) {
		c.HeardNewer(peer, r, at)
		c.Echoed(peer, r.Wall, at, at)
	}
	for peer := 1; peer <= 3; peer++ {
		hear(peer, Reading{Wall: today, Floor: today}, now)
	}
	if c.Consider(noCalendar, now); !c.Known() {
		t.Fatal("it has not found the time")
	}
	later := now + time.Millisecond
	hear(3, Reading{Wall: noCalendar, Starting: true}, later)
	if stamp := c.Stamp(0, noCalendar, later); stamp < today {
		t.Errorf("its time has gone back by %v", time.Duration(today-stamp))
	}
	if c.Stamp(0, noCalendar, later+100*time.Millisecond) < today+50*command.Millisecond {
		t.Error("its time stands still")
	}
}

// Its own calendar is right, and with two peers' it makes a bare majority.
func TestATimeThatABareMajorityGaveIsKeptToo(t *testing.T) {
	const today, now = 1_800_000_000 * command.Second, time.Second
	c := New(5, 5*time.Millisecond)
	hear := func(peer int, r Reading, at time.Duration) {
		c.HeardNewer(peer, r, at)
		c.Echoed(peer, r.Wall, at, at)
	}
	for peer := 1; peer <= 2; peer++ {
		hear(peer, Reading{Wall: today, Floor: today}, now)
	}
	if c.Consider(today, now); !c.Known() {
		t.Fatal("it has not found the time")
	}
	later := now + time.Millisecond
	hear(2, Reading{Wall: noCalendar, Starting: true}, later)
	if stamp := c.Stamp(today-3600*command.Second, today+command.Millisecond, later); stamp < today-command.Second {
		t.Errorf("its time has gone back by %v", time.Duration(today-stamp))
	}
}

// Its peers' clocks are right, and only their readings are late.
func TestWhatOnlyDelaysHideIsNotConceded(t *testing.T) {
	const sentAt, delay = time.Second, 100 * time.Millisecond
	const now, heard = sentAt + 2*delay, noon + command.Time(delay)
	c := New(3, readEvery)
	for peer := 1; peer <= 2; peer++ {
		c.HeardNewer(peer, Reading{Wall: heard}, now)
		c.Echoed(peer, heard, sentAt, now)
	}
	wall := heard + command.Time(delay)
	if c.Consider(wall, now); !c.Known() {
		t.Fatal("it has not found the time")
	}
	if limit := c.Concede(wall, now, true); limit < wall {
		t.Errorf("it concedes %v", time.Duration(wall-limit))
	}
}
