package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const noon = command.Time(1_800_000_000 * time.Second)

// havingRead returns the first Clock of five, which has read peers' clocks that
// are out by so much.
func havingRead(peers ...time.Duration) *Clock {
	c := New(5, readEvery)
	for i, skew := range peers {
		c.Heard(1+i, Reading{Wall: noon + command.Time(skew)}, 0)
		c.Echoed(1+i, noon+command.Time(skew), 0, 0)
	}
	return &c
}

func TestStampsFollowTheMedianClock(t *testing.T) {
	const h, ms = time.Hour, time.Millisecond
	for name, c := range map[string]struct {
		own   time.Duration
		peers []time.Duration
		want  time.Duration
	}{
		"own clock ahead":                {h, []time.Duration{1 * ms, 2 * ms, 3 * ms, 4 * ms}, 3 * ms},
		"own clock behind":               {-h, []time.Duration{1 * ms, 2 * ms, 3 * ms, 4 * ms}, 2 * ms},
		"two peers ahead":                {0, []time.Duration{h, h, ms, 2 * ms}, 2 * ms},
		"the earliest of a bare three":   {0, []time.Duration{h, ms}, 0},
		"the earlier of two middle ones": {0, []time.Duration{ms, h, h}, ms},
	} {
		const now = freshFor // the readings keep running while the peers are silent
		clock := havingRead(c.peers...)
		if got := time.Duration(clock.Stamp(0, noon+command.Time(now+c.own), now)-noon) - now; got != c.want || !clock.Fresh(now) {
			t.Errorf("%s: the stamp is out by %v, want %v; is fresh: %v", name, got, c.want, clock.Fresh(now))
		}
	}
	two := havingRead(0)
	if two.Consider(noon, 0); two.Known() || two.Fresh(0) {
		t.Error("two clocks of five passed for a majority")
	}
}

func TestAPeersClockIsReadThroughDelaysAndJumps(t *testing.T) {
	var c bracket
	var now time.Duration
	// read takes beacons for a while, of which all but every fifth are late.
	read := func(skew, d time.Duration) time.Duration {
		for i := range d / (30 * time.Millisecond) {
			now += 30 * time.Millisecond
			c.showedBefore(noon+command.Time(now+skew-i%5*20*time.Millisecond), now)
		}
		return time.Duration(c.least.value - noon)
	}
	for _, step := range []struct {
		what           string
		skew, in, want time.Duration
	}{
		{"late beacons", 0, 5 * time.Second, 0},
		{"a jump forward, at once", time.Hour, 30 * time.Millisecond, time.Hour},
		{"a jump back, which at first looks like delay", -time.Hour, 300 * time.Millisecond, time.Hour},
		{"a jump back, in the end", -time.Hour, 2100 * time.Millisecond, -time.Hour},
	} {
		if got := read(step.skew, step.in); got != step.want {
			t.Errorf("%s: read as %v, want %v", step.what, got, step.want)
		}
	}
}

func TestSlowEchoesCountUnlessTheyComeInABurst(t *testing.T) {
	const out, back = 2 * time.Second, 100 * time.Millisecond
	c, now := New(3, readEvery), 10*time.Second
	echo := func() {
		c.Heard(1, Reading{Wall: noon + command.Time(now-back)}, now)
		c.Echoed(1, noon+command.Time(now-back), now-back-out, now)
	}
	for range 2 {
		now += 2 * freshFor
		for range 100 {
			echo()
		}
		if c.Fresh(now) {
			t.Fatal("it took the time from echoes that a pause had held up")
		}
	}
	for range 2 * freshFor / readEvery {
		now += readEvery
		echo()
	}
	for own, want := range map[time.Duration]time.Duration{0: 0, freshFor: -back, time.Hour: -back} {
		if got := time.Duration(c.Stamp(0, noon+command.Time(now+own), now)-noon) - now; got != want || !c.Fresh(now) {
			t.Errorf("with its clock out by %v, the stamp is out by %v, want %v; is fresh: %v", own, got, want, c.Fresh(now))
		}
	}
}
