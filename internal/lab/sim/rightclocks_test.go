//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// mostLoss is how far time may be behind right clocks once all is well again. A jump of less is allowed for anyway.
const mostLoss = 30 * ms

func TestRightClocksLoseNoTime(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, func(w *world) {
		s := plainShape(pick(w.rand, 3, 5, 5, 7))
		s.barrierEvery = time.Second
		trial := &lagTrial{world: newWorld(s, w.rand, w.trace)}
		if trial.harmAllButClocks(); trial.err != nil {
			w.failf("%w", trial.err)
		}
	}, 100)
}

func (t *lagTrial) harmAllButClocks() {
	t.healAll()
	t.runFor(time.Second)
	for range 30 {
		m := pick(t.rand, t.machines...)
		pick(t.rand, t.restartOne, t.rebootOne, t.replaceDisk, t.replaceDisk, t.pauseOne, t.harmItsLinks, t.harmItsLinks, t.harmItsLinks, t.mendAll)(m)
		t.runFor(t.upTo(pick(t.rand, 100*ms, time.Second, 2*time.Second)))
	}
	t.mendAll(nil)
	t.heal(t.machines)
	t.requireAnswers(t.machines)
	t.runFor(100 * ms) // for those that have just started to judge their calendars
	t.wantNoLoss()
}

func (t *lagTrial) wantNoLoss() {
	t.serve(t.machines)
	if t.err == nil && t.mostLead < -mostLoss {
		t.failf("every clock is right, and time lags by %v", -t.mostLead)
	}
}

func (t *lagTrial) startSoon(m *machine) {
	t.after(t.upTo(pick(t.rand, 10*ms, 3*time.Second)), m.start)
}

func (t *lagTrial) restartOne(m *machine) {
	m.kill()
	t.startSoon(m)
}

func (t *lagTrial) rebootOne(m *machine) {
	m.crash()
	t.startSoon(m)
}

// replaceDisk always takes one of the same minority.
func (t *lagTrial) replaceDisk(m *machine) {
	m = t.machines[m.id%(t.replicas/2)]
	t.tracef("wipe %d", m.id)
	m.wipe()
	t.startSoon(m)
}

func (t *lagTrial) pauseOne(m *machine) {
	if p := m.process; p != nil {
		t.tracef("pause %d", m.id)
		p.paused = true
		t.after(t.upTo(pick(t.rand, 300*ms, 3*time.Second)), p.resume)
	}
}

func (t *lagTrial) harmItsLinks(m *machine) {
	slow := pick(t.rand, 0, t.upTo(300*ms))
	t.eachLink(func(from, to int) {
		if (from == m.id || to == m.id) && (slow > 0 || t.chance(0.6)) {
			t.tracef("link %d to %d: %v", from, to, slow)
			t.links[from][to].cut, t.links[from][to].slow = slow == 0, slow
		}
	})
}

func (t *lagTrial) mendAll(*machine) {
	t.tracef("mend all")
	t.eachLink(t.mend)
}

func TestANewDiskBehindSlowLinksLosesNoTime(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		m := t.machines[0]
		m.wipe()
		for from := 1; from < t.replicas; from++ {
			t.links[from][0].slow = 150 * ms
		}
		m.start()
		t.runUntil(time.Minute, m.ready)
		t.machines[3].kill()
		t.machines[4].kill()
		t.runFor(1200 * ms)
		t.serve(t.machines[:3])
		t.runFor(500 * ms)
		t.wantNoLoss()
	})
}

// Their labels say that they are an hour ahead, so they take their right clocks for slow ones.
func TestFastClocksThatBootRightLoseNoTime(t *testing.T) {
	for name, last := range map[string]func(*machine){
		"a disk is lost":    (*machine).wipe,
		"a clock goes back": func(m *machine) { m.skew = -time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			withLagTrial(t, func(t *lagTrial) {
				t.serve(t.machines)
				t.machines[0].skew, t.machines[1].skew = time.Hour, time.Hour
				t.runFor(2 * time.Second)
				for _, m := range t.machines[2:] { // as their batteries run out
					m.crash()
					t.runFor(1500 * ms)
				}
				t.stopAll((*machine).crash, 0, 0)
				last(t.machines[4])
				t.serve(t.machines)
				t.wantLead(0)
			})
		})
	}
}

// No replica can tell this from a stop that was ten seconds shorter, in which the other two clocks were put forward.
func TestFastClocksThatAreSetBackByLessThanTheStop(t *testing.T) {
	var lag time.Duration
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[0].skew, t.machines[1].skew = 10*time.Second, 10*time.Second
		t.stopAll((*machine).crash, 0, 0)
		t.machines[4].wipe()
		t.serve(t.machines)
		lag = -t.mostLead
	})
	knownbug.Expect(t, "A9", `lags by (9|10)(\.\d+)?s`, func() error {
		if lag > mostGain {
			return fmt.Errorf("time lags by %v", lag)
		}
		return nil
	})
}

// The fifth machine is never heard while they are fast, so nothing shows that it has no time left to concede.
func TestFastClocksThatBootRightAfterADiskWasLost(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[4].wipe()
		t.runFor(2 * time.Second)
		t.machines[0].skew, t.machines[1].skew = time.Hour, time.Hour
		t.stopAll((*machine).crash, 0, 0)
		t.serve(t.machines)
		if t.wantLead(0); t.err == nil && -t.mostLead > mostGain {
			t.failf("time lags by %v", -t.mostLead)
		}
	})
}

// One machine goes down after it has been seen beside the fast ones, whose processes then restart.
func TestFastClocksThatRestartRememberWhomTheyHaveSeen(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.restartFastClocksAndCutThePower()
		if t.err == nil && -t.mostLead > mostGain {
			t.failf("time lags by %v", -t.mostLead)
		}
	})
}

func (t *lagTrial) restartFastClocksAndCutThePower() {
	t.serve(t.machines)
	t.machines[0].skew, t.machines[1].skew = time.Hour, time.Hour
	t.runFor(2 * time.Second)
	t.machines[3].kill()
	for _, m := range t.machines[:2] {
		t.runFor(2 * time.Second)
		m.kill()
		t.serve([]*machine{t.machines[0], t.machines[1], t.machines[2], t.machines[4]})
	}
	t.stopAll((*machine).crash, 0, 0)
	t.machines[4].wipe()
	t.serve(t.machines)
}

// Time lags by a minute, which looks like one fast clock to those who serve. Then that clock goes back, and another
// forward. The two machines that were away still have the minute.
func TestNothingIsBorrowedFromAMachineThatWasAway(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.stopAll((*machine).crash, 0, -time.Minute, -time.Minute)
		t.serve(t.machines[:3])
		t.wantLead(-time.Minute)
		t.stopAll((*machine).crash, -time.Hour, 0)
		t.serve([]*machine{t.machines[0], t.machines[1], t.machines[3]})
		t.serve(t.machines)
	})
}

// The two fast ones concede to a machine that was frozen. It sees them lag, as they did before. Then its clock goes back.
func TestAFrozenMachineBesideFastClocksBorrowsNothingBack(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[0].skew, t.machines[1].skew = time.Hour, time.Hour
		t.runFor(2 * time.Second)
		t.machines[3].kill()
		t.machines[4].kill()
		t.freeze(20*time.Second, t.machines[2])
		t.serve(t.machines[:3])
		t.wantLead(-20 * time.Second)
		t.stopAll((*machine).crash, time.Hour, time.Hour, -time.Hour)
		t.serve(t.machines[2:])
	})
}

// Its messages to two of the others are too slow for it to read their clocks at first. Those two stop as soon as it has joined.
func TestANewDiskThatHasReadFewClocksLosesNoTime(t *testing.T) {
	longtest.Mark(t)
	for name, stop := range map[string]func(*machine){
		"it runs on":  func(*machine) {},
		"it restarts": (*machine).kill,
		"it reboots":  (*machine).crash,
	} {
		for _, slow := range []time.Duration{0, 1200 * ms} {
			for _, away := range []time.Duration{0, 5 * time.Second} {
				t.Run(fmt.Sprint(name, ", ", slow, " ", away), func(t *testing.T) {
					withRightClocks(t, 5, func(t *lagTrial) {
						waited := t.joinAndStop(slow, away, stop)
						if t.wantNoLoss(); (waited > 150*ms) != (slow > 0) {
							t.failf("with a delay of %v, it waited %v for the clocks", slow, waited)
						}
					})
				})
			}
		}
	}
}

// One link breaks once it has a folder and an incarnation, and before it has read that clock. It could join by way of the third replica.
func TestANewDiskJoinsThoughOneLinkIsBroken(t *testing.T) {
	var joined bool
	withRightClocks(t, 3, func(t *lagTrial) {
		m := t.machines[0]
		m.wipe()
		t.runFor(2500 * ms)
		t.links[0][2].slow = 1200 * ms
		m.start()
		t.runUntil(10*time.Second, func() bool { return m.process != nil && m.process.node.Status().Incarnation > 0 })
		t.links[0][2].cut, t.links[2][0].cut = true, true
		joined = t.runUntil(10*time.Second, func() bool { return m.process != nil && m.process.node.Status().Role == replica.RoleVoter })
		t.wantNoLoss()
	})
	if !joined {
		t.Error("it joined only when the link was mended")
	}
}

func withRightClocks(t *testing.T, replicas int, acts func(*lagTrial)) {
	s := plainShape(replicas)
	s.barrierEvery, s.strictStart = time.Second, false
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	for _, err := range w.run(1, func() { w.healAll(); w.runFor(time.Second); acts(&lagTrial{world: w}) }).Failures {
		t.Error(err)
	}
}

// joinAndStop returns how long the new disk took to join, once it had an incarnation.
func (t *lagTrial) joinAndStop(slow, away time.Duration, stop func(*machine)) (waited time.Duration) {
	m := t.machines[0]
	m.wipe()
	t.runFor(2500 * ms)
	t.links[0][3].slow, t.links[0][4].slow = slow, slow
	m.start()
	t.runUntil(time.Minute, func() bool { return m.process != nil && m.process.node.Status().Incarnation > 0 })
	namedAt := t.now
	votes := func() bool { return m.process != nil && m.process.node.Status().Role == replica.RoleVoter }
	if t.runUntil(time.Minute, votes); !votes() {
		t.failf("it has not joined")
	}
	waited = t.now - namedAt
	t.machines[3].kill()
	t.machines[4].kill()
	stop(m)
	t.runFor(away)
	t.serve(t.machines[:3])
	return waited
}

// Time falls behind while a fast machine's process is down, and that machine is frozen for as long. It then sees one
// peer lag, which could as well be fast. Its clock is set right, and it meets a machine that has been away throughout.
func TestARestartedFastClockBorrowsNothingFromBeforeItsStop(t *testing.T) {
	const frozenFor = 20 * time.Second
	withLagTrial(t, func(t *lagTrial) {
		m := t.machines
		t.serve(m)
		m[0].skew = time.Hour
		t.runFor(2 * time.Second)
		m[0].kill()
		m[3].kill()
		t.freeze(frozenFor, m[2])
		m[0].gained -= frozenFor
		t.serve([]*machine{m[1], m[2], m[4]})
		t.wantLead(-frozenFor)
		m[4].kill()
		t.serve(m[:3])
		t.stopAll((*machine).crash, 0, 0, frozenFor)
		t.serve([]*machine{m[0], m[2], m[3]})
	})
}

// The same, but the peer that has conceded does not give itself away: it was fast before, or its calendar is slow.
func TestARestartedFastClockTakesNoWrongClockForAWitness(t *testing.T) {
	const frozenFor = 20 * time.Second
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		withLagTrial(t, func(t *lagTrial) {
			m := t.machines
			t.serve(m)
			m[0].skew, m[1].skew = time.Hour, skew
			t.runFor(2 * time.Second)
			m[0].kill()
			m[3].kill()
			t.freeze(frozenFor, m[2])
			m[0].gained -= frozenFor
			t.serve([]*machine{m[1], m[2], m[4]})
			t.wantLead(-frozenFor)
			m[4].kill()
			t.runFor(2 * time.Second)
			t.serve(m[:3])
			t.stopAll((*machine).crash, 0, skew, frozenFor)
			t.serve([]*machine{m[0], m[2], m[3]})
		})
	}
}
