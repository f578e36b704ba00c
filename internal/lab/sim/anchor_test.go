//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// rebootMost moves the clocks of all but the last machines forward by an hour, during a reboot of a minute.
func (t *lagTrial) rebootMost(rebooted int, rest func(*machine)) {
	t.serve(t.machines)
	t.runFor(2 * time.Second)
	for id, m := range t.machines {
		if id < rebooted {
			m.crash()
			m.skew = time.Hour
		} else {
			rest(m)
		}
	}
	t.runFor(time.Minute)
}

func TestAMachineThatStayedUpHoldsBackRebootedClocks(t *testing.T) {
	longtest.Mark(t)
	for name, rest := range map[string]func(*machine){
		"it runs":              func(*machine) {},
		"its process restarts": (*machine).kill,
		"it loses its folder": func(m *machine) {
			m.kill()
			m.disk, m.damaged = disktest.NewMemory(), true
		},
		"its clock moves too": func(m *machine) { m.skew = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			for _, rebooted := range []int{3, 4} {
				withLagTrial(t, func(t *lagTrial) {
					t.strictStart = rebooted == 4
					t.rebootMost(rebooted, rest)
					t.serve(t.machines)
					t.stopAll((*machine).crash) // their disks remember it
					t.serve(t.machines)
					t.wantLead(0)
				})
			}
		})
	}
}

func TestRebootedClocksWaitForAMachineThatMayHaveStayedUp(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.rebootMost(4, (*machine).kill)
		t.heal(t.machines[:4])
		t.runFor(time.Second)
		t.serve(t.machines)
		t.wantLead(0)
	})
}

// Readings of the anchors are late, so a time that is held to them must not look as if it were about to jump.
func TestRebootedMachinesServeBesideDistantAnchors(t *testing.T) {
	for _, skew := range []time.Duration{0, 200 * ms, time.Hour} {
		withLagTrial(t, func(t *lagTrial) {
			t.rebootMost(3, func(*machine) {})
			for _, m := range t.machines[:3] {
				m.skew = skew
			}
			t.heal(t.machines)
			t.eachLink(func(from, to int) { t.links[from][to].slow = 100 * ms })
			for _, m := range t.machines {
				t.insist(m, func() spoken { return psetex(fmt.Sprint("k", len(t.requests)), time.Hour) })
			}
			t.mostLead = time.Second
			t.checkLead(t.machines)
		})
	}
}

// Its stopwatch is two minutes slow, and the others have agreed on later times since.
func TestAMachineThatIsKnownToBeBehindIsNoAnchor(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.runFor(2 * time.Second)
		m := t.machines[4]
		m.kill()
		t.runFor(2 * time.Minute)
		m.gained -= 2 * time.Minute
		t.machines[0].process.do(func() { t.machines[0].process.node.WantCheckpoint() }) // which agrees on a time
		t.runFor(2 * time.Second)
		for _, other := range t.machines[:4] {
			other.crash()
		}
		t.runFor(time.Minute)
		t.serve(t.machines)
		t.wantLead(0)
	})
}

// The slow one has found a time, but nobody has served at it. Then its process restarts.
func TestARestartMakesNoAnchorOfARebootedClock(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.strictStart = true
		t.stopAll((*machine).crash, -30*time.Second)
		t.heal(t.machines[:3])
		t.runFor(10 * time.Second)
		t.machines[0].kill()
		t.serve(t.machines)
		t.wantLead(0)
	})
}

// No replica can tell this from a short stop in which the other four clocks were put forward.
func TestTheOnlyMachineThatStayedUpWasFrozen(t *testing.T) {
	var lag time.Duration
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.runFor(2 * time.Second)
		for _, m := range t.machines[:4] {
			m.crash()
		}
		t.freeze(time.Minute, t.machines[4])
		t.serve(t.machines)
		lag = -t.mostLead
	})
	knownbug.Expect(t, "A9", `lags by (59|1m0)(\.\d+)?s`, func() error {
		if lag > mostGain {
			return fmt.Errorf("time lags by %v", lag)
		}
		return nil
	})
}

func (t *lagTrial) rebootMostBriefly() {
	t.leap, t.clockError = time.Hour, time.Hour
	t.healAll()
	t.runFor(time.Second)
	ids := t.rand.Perm(t.replicas)[:t.replicas/2+1+t.rand.IntN(t.replicas/2)]
	skew := t.upTo(pick(t.rand, 5*time.Second, time.Hour))
	for _, id := range ids {
		t.machines[id].crash()
		t.machines[id].skew = skew
	}
	t.runFor(t.upTo(pick(t.rand, 10*ms, 3*time.Second)))
	for _, id := range ids {
		t.machines[id].start()
		t.runFor(t.upTo(20 * ms))
	}
	if t.runFor(t.upTo(500 * ms)); t.chance(0.5) {
		for _, id := range ids {
			t.machines[id].skew = 0
			t.runFor(t.upTo(100 * ms))
		}
	}
	t.serve(t.machines)
}

// None of them votes before the last machine is heard, so none has conceded.
func TestAnAnchorCountsThoughItIsNotAlwaysHeard(t *testing.T) {
	for name, mishap := range map[string]func(*lagTrial){
		"one machine misses it": func(t *lagTrial) {
			t.links[0][4].cut, t.links[4][0].cut = true, true
		},
		"it falls silent": func(t *lagTrial) {
			t.runFor(4 * time.Second)
			t.machines[4].kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inFormatsFrom(t, format.First, func(t *lagTrial) { // later ones guard this twice
				t.strictStart = true
				t.rebootMost(4, func(*machine) {})
				for _, m := range t.machines[:3] {
					m.start()
				}
				mishap(t)
				t.runFor(5 * time.Second)
				t.serve(t.machines)
				t.wantLead(0)
			})
		})
	}
}

// The slow one has found its time among three. Then it is the first to hear enough machines to settle the time.
func TestASlowClockIsNoAnchorBeforeItHasCaughtUp(t *testing.T) {
	for f := format.Eight; f <= format.Supported.Newest; f++ { // format 8 has no relays
		withLagTrialIn(t, f, func(t *lagTrial) {
			t.strictStart = true
			t.stopAll((*machine).crash, -time.Minute)
			t.isolate(3)
			t.heal(t.machines[:3])
			t.runFor(4 * time.Second)
			t.heal([]*machine{t.machines[0], t.machines[3]})
			t.runFor(4 * time.Second)
			t.heal([]*machine{t.machines[0], t.machines[4]})
			t.runFor(4 * time.Second)
			t.serve(t.machines)
			t.wantLead(0)
		})
	}
}

// An empty folder is silent until most of the others vote. They cannot before the last has booted, and hear each other long before.
func TestAnAnchorWithoutAFolderIsAwaitedThoughTheOthersBootInTurn(t *testing.T) {
	for _, early := range []int{3, 2} {
		withLagTrial(t, func(t *lagTrial) {
			t.strictStart = true
			t.rebootMost(4, func(m *machine) {
				m.kill()
				m.disk, m.damaged = disktest.NewMemory(), true
			})
			t.machines[4].start()
			for _, m := range t.machines[:early] {
				m.start()
			}
			t.runFor(6 * time.Second)
			t.serve(t.machines)
			t.wantLead(0)
		})
	}
}

// One of the early machines does not hear that it is up. Any may become the coordinator, so each is tried.
func TestAnAnchorWithoutAFolderIsAwaitedThoughOneLinkIsBroken(t *testing.T) {
	for deaf := range 3 {
		withLagTrial(t, func(t *lagTrial) {
			t.strictStart = true
			t.rebootMost(4, func(m *machine) {
				m.kill()
				m.disk, m.damaged = disktest.NewMemory(), true
			})
			t.links[deaf][4].cut, t.links[4][deaf].cut = true, true
			t.machines[4].start()
			for _, m := range t.machines[:3] {
				m.start()
			}
			t.runFor(6 * time.Second)
			t.machines[3].start()
			t.runFor(10 * time.Second)
			t.links[deaf][4].cut, t.links[4][deaf].cut = false, false
			t.serve(t.machines)
			t.wantLead(0)
		})
	}
}

// Three have rebooted, and wait for the others, when every clock jumps forward.
func TestAJumpIsNotFollowedWhileAnAnchorIsAwaited(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.strictStart = true
		t.serve(t.machines)
		t.stopAll((*machine).crash)
		t.heal(t.machines[:3])
		t.runFor(8 * time.Second)
		for _, m := range t.machines {
			m.skew = time.Hour
		}
		t.runFor(3 * time.Second)
		t.serve(t.machines)
		t.wantLead(0)
	})
}

// The three hear of an empty folder that cannot hear them, so their wait is prolonged.
func TestAJumpIsNotFollowedWhileAWaitIsProlonged(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.strictStart = true
		t.serve(t.machines)
		t.stopAll((*machine).crash)
		t.machines[4].wipe()
		for from := range 4 {
			t.links[from][4].cut = true
		}
		for _, id := range []int{0, 1, 2, 4} {
			t.machines[id].start()
		}
		t.runFor(6 * time.Second)
		for _, m := range t.machines {
			m.skew = time.Hour
		}
		t.runFor(10 * time.Second)
		t.serve(t.machines)
		t.wantLead(0)
	})
}

// All have rebooted, and three have waited for the rest with right clocks. That makes them anchors.
func TestMachinesThatHaveWaitedKeepTheTime(t *testing.T) {
	for name, then := range map[string]func(*lagTrial){
		"their clocks jump, and they restart": func(t *lagTrial) {
			for _, m := range t.machines[:3] {
				m.skew = time.Hour
			}
			t.runFor(2 * time.Second)
			for _, m := range t.machines[:3] {
				m.kill()
			}
		},
		"one of them boots fast with the rest": func(t *lagTrial) {
			t.machines[0].crash()
			t.runFor(4 * time.Second)
			for _, id := range []int{0, 3, 4} {
				t.machines[id].skew = time.Hour
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withLagTrial(t, func(t *lagTrial) {
				t.strictStart = true
				t.serve(t.machines)
				t.stopAll((*machine).crash)
				t.heal(t.machines[:3])
				t.runFor(8 * time.Second)
				then(t)
				t.serve(t.machines)
				t.wantLead(0)
			})
		})
	}
}

// Nobody hears of it while the first three wait for the fourth, so they become anchors themselves.
func TestAnAnchorThatStartsLateIsAwaited(t *testing.T) {
	nothing := func(*lagTrial) {}
	restart := func(t *lagTrial) {
		for _, m := range t.machines[:3] {
			m.kill()
			m.start()
		}
	}
	loseFolder := func(m *machine) {
		m.kill()
		m.disk, m.damaged = disktest.NewMemory(), true
	}
	for name, c := range map[string]struct {
		before, after func(*lagTrial)
		heardFor      time.Duration
	}{
		"it is heard for a while":      {nothing, nothing, 4 * time.Second},
		"it starts with the last":      {nothing, nothing, 0},
		"they restart before":          {restart, nothing, 4 * time.Second},
		"they restart after":           {nothing, restart, 4 * time.Second},
		"it has lost its folder":       {func(t *lagTrial) { loseFolder(t.machines[4]) }, nothing, 4 * time.Second},
		"one of them loses its folder": {func(t *lagTrial) { loseFolder(t.machines[0]); t.machines[0].start() }, nothing, 4 * time.Second},
		"one of them misses it":        {func(t *lagTrial) { t.links[0][4].cut, t.links[4][0].cut = true, true }, nothing, 4 * time.Second},
		"it restarts":                  {nothing, func(t *lagTrial) { t.machines[4].kill(); t.runFor(4 * time.Second) }, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withLagTrial(t, func(t *lagTrial) {
				t.strictStart = true
				t.rebootMost(4, (*machine).kill)
				for _, m := range t.machines[:3] {
					m.start()
				}
				t.runFor(6 * time.Second)
				c.before(t)
				t.machines[4].start()
				t.runFor(c.heardFor)
				c.after(t)
				t.serve(t.machines)
				t.wantLead(0)
			})
		})
	}
}

// It takes over two seconds from their votes to a reading of its clocks. One of them may not hear it at all.
func TestAnAnchorWithoutAFolderIsAwaitedOverSlowLinks(t *testing.T) {
	longtest.Mark(t)
	for _, deaf := range []int{-1, 0, 1, 2, 3} {
		inEachFormat(t, func(t *lagTrial) {
			t.strictStart, t.barrierEvery = true, time.Second
			t.rebootMost(4, func(m *machine) {
				m.kill()
				m.disk, m.damaged = disktest.NewMemory(), true
			})
			for id := range 4 {
				t.links[id][4].slow, t.links[4][id].slow = 700*ms, 700*ms
				t.links[id][4].cut, t.links[4][id].cut = id == deaf, id == deaf
			}
			t.machines[4].start()
			for _, m := range t.machines[:3] {
				m.start()
			}
			t.runFor(6 * time.Second)
			t.machines[3].start()
			t.runFor(15 * time.Second)
			t.serve(t.machines)
			t.wantLead(0)
		})
	}
}

// A bare majority of the others is up, and one of them is cut off from it. So it never has a folder.
// Clocks that are right must lose nothing by its word, however late that comes.
func TestAnAnchorWithoutAFolderThatHearsNoMajority(t *testing.T) {
	for f := format.Eight; f <= format.Supported.Newest; f++ { // format 8 has no relays
		anchorHearsNoMajority(t, f)
	}
}

func anchorHearsNoMajority(t *testing.T, f format.Number) {
	for _, c := range []struct {
		replicas, deaf int
		skew, slow     time.Duration
	}{{5, 0, time.Hour, 0}, {5, 2, time.Hour, 700 * ms}, {3, 0, time.Hour, 0}, {3, 1, time.Hour, 0}, {3, 0, 0, 700 * ms}} {
		s := plainShape(c.replicas)
		s.strictStart, s.foundedIn = false, f
		w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
		w.leap, w.clockError = 3*time.Hour, 3*time.Hour
		err := errors.Join(w.run(1, func() {
			w.healAll()
			t, last := &lagTrial{world: w}, c.replicas-1
			t.rebootMost(last, func(m *machine) {
				m.kill()
				m.disk, m.damaged = disktest.NewMemory(), true
			})
			for id, m := range t.machines[:last] {
				m.skew, t.links[id][last].slow, t.links[last][id].slow = c.skew, c.slow, c.slow
			}
			t.links[c.deaf][last].cut, t.links[last][c.deaf].cut = true, true
			t.leeway.subtle = min(c.skew, c.slow) / 2 // fast clocks stay ahead by the delay, as the known issue says
			t.machines[last].start()
			t.heal(t.machines[:c.replicas/2+1])
			t.runFor(20 * time.Second)
			t.requireAnswers(t.machines[:c.replicas/2+1])
			if t.serve(t.machines); t.mostLead < -mostGain {
				t.failf("time lags by %v", -t.mostLead)
			}
		}).Failures...)
		if err != nil {
			t.Errorf("format %d, %+v: %v", f, c, err)
		}
	}
}

// It keeps saying that it has no folder, and hears nobody.
func TestAMachineWithoutAFolderIsNotAwaitedForEver(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.strictStart = true
		t.serve(t.machines)
		t.stopAll((*machine).crash)
		t.machines[4].wipe()
		t.heal(t.machines)
		for from := range 4 {
			t.links[from][4].cut = true
		}
		t.requireAnswers(t.machines[:4])
	})
}

// Nobody hears it until it has a folder again, so only the replica on that folder can tell its time.
func TestAnAnchorStaysOneOnItsNewFolder(t *testing.T) {
	withLagTrial(t, func(t *lagTrial) {
		t.rebootMost(4, func(m *machine) {
			m.kill()
			m.disk, m.damaged = disktest.NewMemory(), true
		})
		for to := range 4 {
			t.links[4][to].cut = true
		}
		for _, m := range t.machines {
			m.start()
		}
		t.runFor(1200 * ms)
		t.serve(t.machines)
		t.wantLead(0)
	})
}

func TestAnAnchorThatStartsLateOverrulesClocksThatAreSlightlyFast(t *testing.T) {
	for _, skew := range []time.Duration{50 * ms, 120 * ms, 240 * ms} {
		for _, heardFor := range []time.Duration{0, time.Second} {
			withLagTrial(t, func(t *lagTrial) {
				t.strictStart = true
				t.rebootMost(4, (*machine).kill)
				for _, m := range t.machines[:4] {
					m.skew = skew
				}
				t.heal(t.machines[:3])
				t.runFor(6 * time.Second)
				t.machines[4].start()
				t.runFor(heardFor)
				t.heal(t.machines)
				t.requireAnswers(t.machines)
				if lead := time.Duration(t.majorityTime() - t.trueTime()); lead.Abs() > timeouts.LateStamp {
					t.failf("beside clocks that are %v fast, and an anchor that was heard for %v, the time leads by %v", skew, heardFor, lead)
				}
			})
		}
	}
}
