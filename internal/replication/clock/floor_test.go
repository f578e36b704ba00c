package clock

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const readEvery = 30 * time.Millisecond

// cluster passes readings round without delay. Its first machine coordinates,
// and has a barrier agreed about once a second.
type cluster struct {
	*testing.T
	machines []*machine
	elapsed  time.Duration
	agreed   command.Time
	// leaderless stops the barriers, and busy has one with every reading.
	leaderless, busy bool
}

type machine struct {
	Clock
	steady, skew time.Duration
	// gain is what the steady clock gains in each readEvery.
	gain time.Duration
	// down may also mean cut off, since its clocks go on.
	down bool
}

func newCluster(t *testing.T, replicas int) *cluster {
	c := &cluster{T: t}
	for range replicas {
		c.machines = append(c.machines, &machine{Clock: New(replicas, readEvery)})
	}
	c.run(3 * time.Second)
	return c
}

func (c *cluster) wall(m *machine) command.Time { return noon + command.Time(c.elapsed+m.skew) }

func (c *cluster) stamp(m *machine) command.Time { return m.Stamp(c.agreed, c.wall(m), m.steady) }

func (c *cluster) run(d time.Duration) {
	for range d / readEvery {
		c.elapsed += readEvery
		for _, m := range c.machines {
			m.steady += readEvery + m.gain
		}
		for from, m := range c.machines {
			m.Concede(c.wall(m), m.steady, true)
			if reading := m.Advance(c.agreed, c.wall(m), m.steady); !m.down {
				c.broadcast(from, reading)
			}
		}
		if first := c.machines[0]; (c.busy || c.elapsed%(33*readEvery) == 0) && !c.leaderless && first.Known() {
			c.agreed = max(c.agreed, c.stamp(first))
		}
	}
}

func (c *cluster) broadcast(from int, r Reading) {
	for to, m := range c.machines {
		if to != from && !m.down {
			m.Heard(from, r, m.steady)
			m.Echoed(from, r.Wall, m.steady, m.steady)
			m.Consider(c.wall(m), m.steady)
		}
	}
}

func (c *cluster) set(skews ...time.Duration) {
	for id, skew := range skews {
		c.machines[id].skew = skew
	}
}

func (c *cluster) restartAll() {
	for _, m := range c.machines {
		m.Clock = New(len(c.machines), readEvery)
	}
}

// wantLead requires every running replica's time to be so far ahead of true time.
func (c *cluster) wantLead(want, within time.Duration) {
	c.Helper()
	for id, m := range c.machines {
		if lead := time.Duration(c.stamp(m)-noon) - c.elapsed; !m.down && (lead-want).Abs() > within {
			c.Errorf("after %v, replica %d's time is %v ahead, want %v", c.elapsed, id, lead, want)
		}
	}
}

const h, s, ms = time.Hour, time.Second, time.Millisecond

func TestTimeRunsOnWhenClocksGoBack(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		c := newCluster(t, replicas)
		majority := c.machines[:replicas/2+1]
		for _, m := range majority {
			m.skew = h
		}
		c.run(3 * s)
		c.wantLead(h, 0)
		for _, m := range majority {
			m.skew = 0
		}
		c.run(102 * s)
		c.wantLead(h-s, 50*ms)
	}
}

func TestTimeRunsOnFromTheAgreedClockAfterARestart(t *testing.T) {
	c := newCluster(t, 3)
	c.restartAll()
	c.set(0, -h)
	c.machines[2].down = true
	stoodFor := time.Duration(noon-c.agreed) + c.elapsed
	c.run(30 * s)
	c.wantLead(-stoodFor, 50*ms)

	c.machines[2].down = false
	c.run(s)
	c.wantLead(0, 0)
}

func TestAJumpBetweenTwoBarriersIsNotTakenBack(t *testing.T) {
	c := newCluster(t, 3)
	c.leaderless = true
	c.set(h, h, 0)
	c.run(3 * readEvery)
	c.set(0, 0, 0)
	c.run(6 * s)
	c.wantLead(h, 100*ms)
}

func TestAJumpThatOnlyAMinorityRemembersDoesNotStopItsTime(t *testing.T) {
	c := newCluster(t, 5)
	c.leaderless = true
	c.set(h, h, h, h, h)
	c.run(3 * readEvery)
	c.set(0, 0, 0, 0, 0)
	for _, m := range c.machines[:4] {
		m.Clock = New(5, readEvery)
	}
	c.run(6 * s)
	c.wantLead(0, 100*ms)
}

func TestTheMachinesClocksCatchUp(t *testing.T) {
	c := newCluster(t, 5)
	c.set(2*s, 2*s, 2*s)
	c.run(3 * s)
	c.set(0, 0, 0)
	c.run(210 * s)
	c.wantLead(0, 0)
}

// Each has a wild clock for as long as it has met nobody, and never two at once.
func TestWildClocksThatStartAloneRaiseNoFloor(t *testing.T) {
	c := newCluster(t, 3)
	c.restartAll()
	for _, m := range c.machines {
		m.Advance(c.agreed, c.wall(m)+command.Time(h), m.steady)
	}
	c.run(3 * s)
	c.wantLead(0, 0)
}

// A time service that slews a clock may make it 8% fast, the steady one included.
const racing = readEvery * 8 / 100

// race lets time pass while both clocks of some machines race.
func (c *cluster) race(d time.Duration, racers ...*machine) {
	for range d / readEvery {
		for _, m := range racers {
			m.steady, m.skew = m.steady+racing, m.skew+racing
		}
		c.run(readEvery)
	}
}

// The racers include the coordinator. With a lead, the floors keep the time, and otherwise the calendars.
func TestARacingMinorityDoesNotHurryTime(t *testing.T) {
	longtest.Mark(t)
	for _, replicas := range []int{3, 5, 7} {
		for racers := 1; racers <= replicas/2; racers++ {
			for down := range replicas/2 + 1 {
				for _, lead := range []time.Duration{0, h} {
					c := newCluster(t, replicas)
					c.set(slices.Repeat([]time.Duration{lead}, replicas)...)
					c.run(3 * s)
					c.set(make([]time.Duration, replicas)...)
					c.run(3 * s)
					for _, m := range c.machines[replicas-down:] {
						m.down = true
					}
					c.busy = true
					c.race(300*s, c.machines[:racers]...)
					c.wantLead(max(0, lead-3*s), 100*ms)
				}
			}
		}
	}
}

func TestARacingMachineThatWasCutOffBringsNoTimeBack(t *testing.T) {
	c := newCluster(t, 5)
	racer := c.machines[4]
	racer.down = true
	c.race(600*s, racer)
	if racer.Fresh(racer.steady) || c.stamp(racer) > noon+command.Time(c.elapsed) {
		t.Error("a machine that heard nobody went on keeping time")
	}
	racer.down = false
	c.race(readEvery, racer)
	c.wantLead(0, 10*ms)
}

func TestFastClocksDoNotRuleABareMajority(t *testing.T) {
	c := newCluster(t, 5)
	c.set(h, h)
	c.machines[3].down, c.machines[4].down = true, true
	c.restartAll()
	c.run(5 * s)
	c.wantLead(0, 0)
}

func TestTheClocksOfDeadMachinesDoNotCount(t *testing.T) {
	c := newCluster(t, 5)
	for _, m := range c.machines[3:] {
		m.skew = h
		c.run(3 * s)
		m.down = true
	}
	c.run(2 * s)
	c.set(h)
	c.run(3 * s)
	c.wantLead(0, 0)
}

func TestClocksThatAreWrongInTurnDoNotAddUp(t *testing.T) {
	c := newCluster(t, 5)
	for _, m := range c.machines {
		m.skew = h
		c.run(3 * readEvery)
		m.skew = 0
	}
	c.run(readEvery)
	c.wantLead(0, 0)
}

func TestSlowClocksInABareMajorityLoseNoTime(t *testing.T) {
	c := newCluster(t, 5)
	c.set(0, -h, -h)
	c.machines[3].down, c.machines[4].down = true, true
	c.run(h / 6)
	c.wantLead(0, 10*ms)
}

func TestSlowClocksThatRestartInTurnLoseNoTime(t *testing.T) {
	c := newCluster(t, 5)
	c.set(0, -h, -h)
	c.machines[3].down, c.machines[4].down, c.leaderless = true, true, true
	for _, m := range c.machines[:3] {
		m.down = true
		c.run(10 * s)
		m.down, m.Clock = false, New(5, readEvery)
		c.run(3 * s)
		c.wantLead(0, 10*ms)
	}
}

func TestFastClocksLendNothingToARightOneWhenTimeLeads(t *testing.T) {
	c := newCluster(t, 5)
	c.set(h, h, h)
	c.run(3 * s)
	c.set(0, 3*h, 3*h)
	c.machines[3].down, c.machines[4].down = true, true
	c.run(3 * s)
	c.machines[0].Clock = New(5, readEvery)
	c.run(5 * s)
	c.wantLead(h, 200*ms)
}

func TestOneSlowClockLosesNoTimeInAPowerCut(t *testing.T) {
	c := newCluster(t, 5)
	c.restartAll()
	c.elapsed += time.Minute
	c.set(0, -h)
	c.machines[3].down, c.machines[4].down = true, true
	c.run(3 * s)
	c.wantLead(0, 10*ms)
}

func TestAStartWaitsForClocksThatCouldSettleADispute(t *testing.T) {
	for _, agreed := range []bool{true, false} {
		c := newCluster(t, 5)
		if c.restartAll(); !agreed {
			c.agreed = 0
		}
		c.elapsed += 10 * s // for which all were down
		c.set(-h, -h)
		c.machines[3].down, c.machines[4].down = true, true
		if c.run(timeouts.MoreClocks - 3*readEvery); c.machines[0].Known() {
			t.Error("it did not wait")
		}
		if c.run(s); c.machines[0].Known() != agreed {
			t.Errorf("with an agreed clock: %v; it knows the time: %v", agreed, !agreed)
		}
		c.machines[3].down, c.machines[4].down = false, false
		if c.run(2 * readEvery); !c.machines[0].Known() {
			t.Error("five clocks did not settle it")
		}
		c.wantLead(0, 0)
	}
}

func TestMachinesThatRaceInTurnDoNotAddUp(t *testing.T) {
	c := newCluster(t, 5)
	for _, m := range c.machines[1:] {
		m.gain = racing
		c.run(300 * s)
		m.gain = 0
		c.wantLead(0, 200*ms)
	}
}

func TestAFloorIsBelievedToGoBackOnlyWhenItStaysBack(t *testing.T) {
	c := havingRead(0, 0, 0)
	hear := func(floor, now time.Duration) time.Duration {
		for peer := 1; peer <= 3; peer++ {
			c.Heard(peer, Reading{Wall: noon, Floor: noon + command.Time(floor)}, now)
			c.Echoed(peer, noon, now, now)
		}
		return time.Duration(c.Stamp(0, noon, now) - noon)
	}
	hear(h, 0)
	if got := hear(h-readEvery, 0); got != h {
		t.Errorf("a late reading took the time back by %v", h-got)
	}
	if got := hear(h/2, 2*s); got != h/2 {
		t.Errorf("after two seconds the time is %v, want %v", got, h/2)
	}
}

func TestAPeersFloorGainsNothingByOurClock(t *testing.T) {
	f := floor{time: noon}
	if gained := time.Duration(f.seenFromAfar(readEvery, readEvery)-noon) - (readEvery - racing); gained > 0 {
		t.Errorf("a racing clock added %v to it", gained)
	}
	if f.seenFromAfar(freshFor, readEvery) != f.seenFromAfar(readEvery, readEvery) {
		t.Error("it ran on while its owner was silent")
	}
}

// The cluster's time leads by an hour, and the first machine's label says so.
func TestTwoFastClocksStartWhileTimeLeads(t *testing.T) {
	c := newCluster(t, 5)
	c.set(h, h, h)
	c.run(3 * s)
	c.set(0, 3*h, 3*h)
	c.machines[3].down, c.machines[4].down = true, true
	c.restartAll()
	c.machines[0].Recall(Lag{By: -command.Time(h)})
	c.run(5 * s)
	c.wantLead(h, 100*ms)
}

func TestOneOfABareMajorityRemembersAFastStart(t *testing.T) {
	c := newCluster(t, 5)
	c.leaderless = true
	c.set(h, h, h, h, h)
	c.run(3 * readEvery)
	c.set(0, 0, 0, 0, 0)
	c.machines[3].down, c.machines[4].down = true, true
	for _, m := range c.machines[:2] {
		m.Clock = New(5, readEvery)
	}
	if c.run(3 * s / 2); c.machines[2].Settled() {
		t.Error("it would give commands a time that is an hour beyond the others'")
	}
	c.run(5 * s)
	before := c.stamp(c.machines[2])
	c.run(6 * s)
	if moved := time.Duration(c.stamp(c.machines[2]) - before); moved < 5*s || !c.machines[2].Settled() {
		t.Errorf("in six seconds its time moved by %v; is settled: %v", moved, c.machines[2].Settled())
	}
	c.wantLead(0, 100*ms)
}

// Its peers have kept running, and have not heard that the cluster's time fell behind theirs.
func TestAClockThatWentBackBorrowsNothingWhileTimeLags(t *testing.T) {
	c := newCluster(t, 5)
	c.leaderless, c.agreed = true, c.agreed-command.Time(time.Minute)
	c.set(-h)
	c.machines[3].down, c.machines[4].down = true, true
	c.machines[0].Clock = New(5, readEvery)
	c.machines[0].Recall(Lag{Anywhere: true})
	c.run(s)
	if floor := c.machines[0].floor.time; floor > c.agreed+command.Time(2*s) {
		t.Errorf("its floor is %v beyond the agreed clock", time.Duration(floor-c.agreed))
	}
}

func TestOnlyAMinorityThatIsKnownToBeFastIsNoSignOfALag(t *testing.T) {
	for _, c := range []struct {
		name string
		// by is how far its own calendar is ahead.
		by time.Duration
		// The peers from 1 up to these lag, first while so many are heard, and then while so many are.
		first, heard, then, stillHeard int
		// last is what else the last of those says then.
		last Reading
		// It must borrow nothing from anybody, or else from the last peer.
		anywhere, away bool
	}{
		{"two are fast", h, 1, 4, 1, 2, Reading{}, false, false},
		{"most were ahead", h, 2, 4, 1, 2, Reading{}, false, true},
		{"most are ahead", h, 2, 4, 2, 2, Reading{}, true, false},
		{"one has not been heard", h, 1, 3, 1, 2, Reading{}, false, true},
		{"another has come to lag", h, 0, 4, 1, 2, Reading{}, false, true},
		{"another has come to lag, and a third is conceding", h, 0, 4, 1, 3, Reading{MayRelapse: true}, true, false},
		{"another has come to lag, and too few have the time", h, 0, 4, 1, 2, Reading{Starting: true}, true, false},
		{"two others are fast, and may be conceding to it", 0, 2, 4, 2, 2, Reading{}, false, true},
		{"most others were ahead", 0, 3, 4, 2, 2, Reading{}, false, true},
		{"most others are ahead", 0, 3, 4, 3, 3, Reading{}, true, false},
		{"two others are fast, and one has not been heard", 0, 2, 3, 2, 2, Reading{}, false, true},
		{"a second other has come to lag", 0, 1, 4, 2, 2, Reading{}, false, true},
	} {
		clock := New(5, readEvery)
		lag := func(lagging, heard int, last Reading, now time.Duration) Lag {
			wall := noon + command.Time(now)
			for peer := 1; peer <= heard; peer++ {
				r := Reading{Wall: wall, Floor: wall, Lagging: peer <= lagging}
				if peer == heard {
					r.Starting, r.MayRelapse = last.Starting, last.MayRelapse
				}
				clock.Heard(peer, r, now)
				clock.Echoed(peer, wall, now, now)
			}
			clock.Advance(noon, wall, now)
			return clock.Lag(command.Time(c.by), now)
		}
		clock.Resume(noon, 0)
		lag(c.first, c.heard, Reading{}, s)
		got := lag(c.then, c.stillHeard, c.last, 3*s)
		if away := !got.Anywhere && got.Away&(1<<4) != 0; got.Anywhere != c.anywhere || away != c.away || LagOf(got.By, got.Flags(), got.Fast) != got {
			t.Errorf("%s: it saves %+v", c.name, got)
		}
	}
}

// Its own calendar and peer 1's were an hour fast, and peer 4 had been seen at the cluster's time before it went away.
func TestANewProcessGoesOnFromItsLabelOnlyIfNothingHasChanged(t *testing.T) {
	for _, c := range []struct {
		name     string
		rebooted bool
		// by is how far its calendar is ahead at first, and third is what peer 3 says then. Later all is as it was.
		by    time.Duration
		third Reading
		away  bool
	}{
		{"nothing has changed", false, h, Reading{Starting: true}, false},
		{"it has rebooted", true, h, Reading{Starting: true}, true},
		{"its lead has grown", false, h + s, Reading{Starting: true}, true},
		{"another peer lags", false, h, Reading{Lagging: true}, true},
		{"a peer concedes", false, h, Reading{MayRelapse: true}, true},
	} {
		clock := New(5, readEvery)
		if clock.Recall(Lag{By: command.Time(h), Fast: 1 << 1}); !c.rebooted {
			clock.Resume(noon, 0)
		}
		clock.known = true
		lag := func(by time.Duration, third Reading, now time.Duration) Lag {
			wall := noon + command.Time(now)
			for i, r := range []Reading{{Lagging: true}, {}, third} {
				r.Wall, r.Floor = wall, wall
				clock.Heard(i+1, r, now)
				clock.Echoed(i+1, wall, now, now)
			}
			clock.Advance(noon, wall, now)
			return clock.Lag(command.Time(by), now)
		}
		lag(c.by, c.third, s)
		if got := lag(h, Reading{}, 2*s); got.Anywhere || (got.Away&(1<<4) != 0) != c.away {
			t.Errorf("%s: it saves %+v", c.name, got)
		}
	}
}
