package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// withLagTrial gives acts five replicas that serve.
func withLagTrial(t *testing.T, acts func(*lagTrial)) { withShapedLagTrial(t, plainShape(5), acts) }

func withShapedLagTrial(t *testing.T, s shape, acts func(*lagTrial)) {
	s.strictStart = false
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	w.leap, w.clockError = 3*time.Hour, 3*time.Hour
	for _, err := range w.run(1, func() { w.healAll(); acts(&lagTrial{world: w}) }).Failures {
		t.Error(err)
	}
}

func withLagTrialIn(t *testing.T, f format.Number, acts func(*lagTrial)) {
	s := plainShape(5)
	s.foundedIn = f
	withShapedLagTrial(t, s, acts)
}

// inEachFormat is withLagTrial, in each format in which clients are served.
func inEachFormat(t *testing.T, acts func(*lagTrial)) {
	inFormatsFrom(t, format.Supported.Served, acts)
}

func inFormatsFrom(t *testing.T, first format.Number, acts func(*lagTrial)) {
	for f := first; f <= format.Supported.Newest; f++ {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) { withLagTrialIn(t, f, acts) })
	}
}

// stopAll sets the first clocks while every machine is stopped in some way for a minute.
func (t *lagTrial) stopAll(stop func(*machine), skews ...time.Duration) {
	t.runFor(500 * ms)
	for id, m := range t.machines {
		if stop(m); id < len(skews) {
			m.skew = skews[id]
		}
	}
	t.runFor(time.Minute)
}

func (t *lagTrial) wantLead(want time.Duration) {
	if t.err == nil && (t.mostLead-want).Abs() > 2*time.Second {
		t.failf("the cluster's time leads by %v, want %v", t.mostLead, want)
	}
}

func TestClocksHaveNoSayInAStopWithoutAReboot(t *testing.T) {
	const h = time.Hour
	for _, skews := range [][]time.Duration{{h, h, h, h, h}, {-h, -h, -h}, {-30 * time.Second}, {h, 2 * h, -h}} {
		withLagTrial(t, func(t *lagTrial) {
			t.stopAll((*machine).kill, skews...)
			t.serve(t.machines[:3])
			t.serve(t.machines)
			t.wantLead(0)
		})
	}
}

func TestAFourthReplicaBringsNoJump(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.stopAll((*machine).crash, -time.Hour, -time.Hour)
		t.serve(t.machines[:3])
		t.wantLead(-time.Minute)
		t.serve(t.machines)
	})
}

// The others return in the very moment at which one of the three would first give a key its time.
func TestNoTimeIsKeptBeforeTheConcession(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.stopAll((*machine).crash, -time.Hour, -time.Hour)
		for _, m := range t.machines[:3] {
			m.start()
		}
		m := t.machines[0]
		if !t.runUntil(10*time.Second, func() bool { return m.process.node != nil && m.process.node.KeepsTime() }) {
			t.failf("the three find no time")
		}
		t.checkLead(t.machines[:1])
		t.serve(t.machines)
	})
}

// The only one of the three that has conceded has rebooted since, or has lost its disk.
func TestWhatWasConcededStaysSo(t *testing.T) {
	for _, forget := range []func(*machine){(*machine).kill, (*machine).crash, (*machine).wipe} {
		withLagTrial(t, func(t *lagTrial) {
			t.stopAll((*machine).crash, -time.Hour, -time.Hour)
			t.serve(t.machines[:3])
			forget(t.machines[2])
			t.serve(t.machines)
		})
	}
}

func TestRebootsInTurnBringNoJump(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		for _, m := range t.machines {
			m.crash()
			m.skew = time.Hour
			t.serve(t.machines)
		}
		t.wantLead(0)
	})
}

// While a start waits for a fourth, there is nothing to gain by going with a slow clock.
func TestReplicasThatCannotServeConcedeNothing(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.strictStart = true
		t.stopAll((*machine).crash, -30*time.Second)
		t.heal(t.machines[:3])
		t.runFor(10 * time.Second)
		t.serve(t.machines)
		t.wantLead(0)
	})
}

// No clock of the frozen machine has moved, so its last readings of the others look fresh.
func TestAKeyThatIsMadeJustAfterAFreeze(t *testing.T) {
	if err := makeKeyAfterAFreeze(t, false); err != nil {
		t.Error(err)
	}
}

// Its calendar has moved, as after a suspension, or where a hypervisor puts that right at once.
func TestAKeyThatIsMadeJustAfterASuspensionLivesItsTime(t *testing.T) {
	if err := makeKeyAfterAFreeze(t, true); err != nil {
		t.Error(err)
	}
}

// Its clock was set a little a second before, so the suspension is the second jump of its calendar.
func TestAKeyThatIsMadeJustAfterASecondJump(t *testing.T) {
	err := makeKeyAfterAFreeze(t, true, func(t *lagTrial, m *machine) {
		m.skew += 40 * ms
		t.runFor(time.Second)
	})
	if err != nil {
		t.Error(err)
	}
}

func makeKeyAfterAFreeze(t *testing.T, calendarRuns bool, before ...func(*lagTrial, *machine)) (broken error) {
	const frozenFor, life = 300 * ms, 600 * ms
	inEachFormat(t, func(t *lagTrial) {
		t.serve(t.machines)
		m := t.machines[4]
		for _, act := range before {
			act(t, m)
		}
		m.process.paused = true
		t.isolate(m.id) // or beacons might be read first
		s := say(command.Op{Kind: command.KindSet, Key: []byte("k"), N: 1, TTLMs: life.Milliseconds()}, "PSETEX", "k", life.Milliseconds(), 1)
		t.runFor(frozenFor)
		if m.gained -= frozenFor; calendarRuns {
			m.skew += frozenFor
		}
		m.process.resume()
		sentAt, r := t.now, t.dial(m).send(s.args, s.command)
		t.runFor(10 * ms)
		t.heal(t.machines)
		if !t.runUntil(life/2, r.ran) {
			t.failf("the key was not made: %v", r.reply)
			return
		}
		t.runFor(sentAt + life - frozenFor/2 - t.now)
		t.insist(t.machines[0], func() spoken { return get("k") })
		if t.requests[len(t.requests)-1].reply.String() == "nil" && t.now < sentAt+life {
			broken = fmt.Errorf("a key of %v is gone after %v", life, t.now-sentAt)
		}
	})
	return broken
}

// Three right clocks find the time after the stop, and two of them are cut off before a barrier has agreed on it.
func TestWhatWasStrandedBeforeALagEndsNothing(t *testing.T) {
	for _, barrierFirst := range []bool{true, false} {
		withLagTrial(t, func(t *lagTrial) {
			t.stopAll((*machine).crash, -time.Hour, -time.Hour)
			// They get their wait for an anchor over before they may vote. Otherwise a barrier would follow it at once.
			t.strictStart = true
			t.heal(t.machines[2:])
			t.runFor(3 * time.Second)
			for _, m := range t.machines[2:] {
				m.kill()
			}
			t.strictStart = false
			t.heal(t.machines[2:])
			stranded := t.machines[4]
			t.runUntil(recoveryLimit, stranded.ready)
			t.runFor(5 * ms)
			t.isolate(3)
			t.isolate(4)
			if barrierFirst {
				stranded.process.do(func() { stranded.process.node.WantCheckpoint() })
				t.runFor(5 * ms)
			}
			add := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}
			try := spoken{[]string{"TH.ONCE", "id", "30000", "TH.ADD", "k", "1"}, add.Append(command.AppendOnce(nil, []byte("id"), 30_000))}
			t.dial(stranded).send(try.args, try.command)
			t.runFor(3 * ms)     // in which it answers the question
			t.machines[2].kill() // or its own barrier would carry the time over
			t.runFor(2 * time.Second)

			t.serve(t.machines[:3])
			t.insist(t.machines[2], func() spoken { return try })
			t.serve(t.machines)
			t.serve(t.machines)
			t.insist(t.machines[2], func() spoken { return get("k") })
			if got := t.requests[len(t.requests)-1].reply; t.err == nil && got.String() != `"1"` {
				t.failf("two tries with one id took the key to %v", got)
			}
		})
	}
}

// A clock that is set looks like a suspension, and the peers are asked at once which it was.
func TestAClockThatIsSetDelaysCommandsByARoundTrip(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		for _, m := range t.machines {
			m.skew = time.Hour
			s := get("k")
			if r := t.dial(m).send(s.args, s.command); !t.runUntil(15*ms, r.ran) {
				t.failf("replica %d has not answered", m.id)
			}
			t.runFor(7 * ms)
		}
	})
}

// The right clock is an hour behind the cluster's time, and only its label says that it has not gone back.
func TestTwoFastClocksRebootWhileTimeLeads(t *testing.T) {
	const h = time.Hour
	withLagTrial(t, func(t *lagTrial) {
		t.rehearsals.rand = nil // their clocks know of no leap
		t.stopAll((*machine).crash, h, h, h)
		t.mostLead = h
		t.serve(t.machines)
		for _, m := range t.machines {
			m.skew = 0
		}
		t.runFor(3 * time.Second)
		t.stopAll((*machine).crash, 0, 3*h, 3*h)
		t.serve(t.machines[:3])
		t.wantLead(h)
	})
}

// Each jump comes before the echo that the last one asked for, and the majority needs that replica.
func TestACalendarThatKeepsJumpingStopsNoCommands(t *testing.T) {
	inEachFormat(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[3].kill()
		t.machines[4].kill()
		t.serve(t.machines[:3])
		m, s := t.machines[0], get("k")
		for range 10 {
			r := t.dial(m).send(s.args, s.command)
			for range 100 {
				m.skew += 500 * ms
				t.runFor(ms)
			}
			if !r.ran() {
				t.failf("a command has waited for 100 ms")
			}
		}
	})
}
