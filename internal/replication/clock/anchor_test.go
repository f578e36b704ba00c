package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Its peers still have readings and echoes of its earlier time, and would take those for an anchor's.
func TestAMachineIsNoAnchorJustAfterItsTimeHasGoneBack(t *testing.T) {
	c := newCluster(t, 5)
	c.set(h, h, h)
	for _, m := range c.machines[:3] {
		m.Clock = New(5, readEvery)
		m.Advance(c.agreed, c.wall(m), m.steady) // no echo comes before its first beacon
	}
	c.leaderless = true
	c.run(3 * readEvery)
	c.set(0)
	m := c.machines[0]
	if c.run(freshFor / 2); m.isAnchor() {
		t.Error("it is an anchor at once")
	}
	if c.run(freshFor); !m.isAnchor() {
		t.Error("it has not become an anchor")
	}
	if lead := c.stamp(m) - noon - command.Time(c.elapsed); time.Duration(lead).Abs() > 100*ms {
		t.Errorf("its time leads by %v", time.Duration(lead))
	}
}

func TestALateBeaconMakesNoAnchorOfTheNextProcess(t *testing.T) {
	const now, ahead = time.Minute, noon + command.Time(h)
	c := New(3, readEvery)
	c.Advance(noon, ahead, now)
	c.Heard(1, Reading{Wall: ahead, Floor: noon, Starting: true}, now)
	c.Echoed(1, ahead, now, now)
	c.Heard(1, Reading{Wall: noon, Floor: noon, Anchor: true}, now)
	c.Consider(ahead, now)
	if lead := c.Stamp(noon, ahead, now) - noon; lead > command.Second {
		t.Errorf("its time leads by %v", time.Duration(lead))
	}
}

// The anchor's second beacon looks like one from before a reboot, but its echo shows that it is only late.
func TestNothingIsConcededToAnAnchorsDelay(t *testing.T) {
	const sent, came = time.Minute, time.Minute + 200*ms
	c := New(3, readEvery)
	c.Advance(noon, noon, sent)
	for _, now := range []time.Duration{sent, came} {
		c.Heard(1, Reading{Wall: noon, Floor: noon, Anchor: true}, now)
		c.Echoed(1, noon, sent, now)
	}
	c.known = true
	wall := noon + command.Time(came-sent)
	if limit := min(c.Concede(wall, came, true), c.MostToTell(came)); limit < wall {
		t.Errorf("a right clock gave up %v", time.Duration(wall-limit))
	}
}

func TestANewClusterAwaitsNoAnchor(t *testing.T) {
	c, now := New(3, readEvery), time.Minute
	wall := noon + command.Time(now)
	c.Consider(wall, now)
	c.Heard(1, Reading{Wall: wall, Starting: true}, now)
	c.Echoed(1, wall, now, now)
	if c.Advance(0, wall, now); !c.Known() || !c.Booted() {
		t.Error("two of three founders whose clocks agree wait for the third")
	}
}

// It has no agreed time. Its peer's floor shows that the cluster is not new, and a third machine is silent.
func TestAFounderThatNeverRanAwaitsAnAnchor(t *testing.T) {
	c := New(3, readEvery)
	if waited := waitBesideARebootedPeer(&c); (waited - timeouts.MoreClocks).Abs() > readEvery {
		t.Errorf("it believes the rebooted clocks after %v, want %v", waited, timeouts.MoreClocks)
	}
}

// A young cluster has no agreed time, and all its processes may restart with floors.
func TestAProcessThatOnlyRestartedAwaitsNoAnchor(t *testing.T) {
	c := New(3, readEvery)
	c.Resume(noon+command.Time(h), 0)
	if waited := waitBesideARebootedPeer(&c); waited != 0 {
		t.Errorf("it waits for %v", waited)
	}
}

// waitBesideARebootedPeer returns how long a replica without an agreed time takes to find the time, up to a minute.
func waitBesideARebootedPeer(c *Clock) (waited time.Duration) {
	const start = time.Minute
	c.Consider(noon+command.Time(h+start), start)
	for ; waited < time.Minute; waited += readEvery {
		now := start + waited
		wall := noon + command.Time(h+now)
		c.Heard(1, Reading{Wall: wall, Floor: noon, Starting: true}, now)
		c.Echoed(1, wall, now, now)
		if c.Advance(0, wall, now); c.Known() {
			break
		}
	}
	return waited
}
