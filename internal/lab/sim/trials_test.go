//go:build !race

package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// wantTrialToPass runs a trial by itself, which TestSeeds reaches only now and then.
func wantTrialToPass(t *testing.T, trial func(*world), seeds int) {
	if *seedCount > 0 {
		seeds = *seedCount
	}
	run := func(seed uint64, trace io.Writer) Result {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(plainShape(1), rng, trace)
		return w.run(seed, func() { trial(w) })
	}
	for _, err := range Campaign(run, *firstSeed, seeds, 5).Failures {
		t.Error(err)
	}
}

func TestStrandedTriesChargeOnce(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryStranded, 160)
}

// Replicas abstain only in format 7, in which no plain seed begins. They still do while they recover its folders.
func TestFalseAbstentionsInFormat7(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, func(w *world) {
		w.foundedIn, w.upgrade.rand = format.First, w.rand
		w.tryAbstentions()
	}, 100)
}

func TestAMinorityOfClocksCannotHurryTime(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryWrongMinority, 160)
}

func TestALagIsNeverMadeUpByAJump(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryLags, 60)
}

// In format 8 the votes would find such a stamp late. In format 7 nothing else stops the read.
func TestNoCommandIsStampedWithTheTimeBeforeAPause(t *testing.T) {
	sendInAPause(t, format.First)
	sendInAPause(t, format.Eight)
}

func sendInAPause(t *testing.T, f format.Number) {
	shape := plainShape(3)
	shape.foundedIn = f
	w := newWorld(shape, rand.New(rand.NewPCG(1, 0)), nil)
	result := w.run(1, func() {
		w.healAll()
		w.insist(w.machines[0], func() spoken { return psetex("ended", time.Second) })
		for _, m := range w.machines {
			m.process.paused = true
		}
		w.runFor(5 * time.Second)
		read := w.dial(w.machines[0]).send(get("ended").args, get("ended").command) // which asks nobody for the time
		s := say(command.Op{Kind: command.KindSet, Key: []byte("k"), N: 1, TTLMs: 2000}, "PSETEX", "k", 2000, 1)
		r := w.dial(w.machines[0]).send(s.args, s.command)
		w.heal(w.machines)
		if !w.runUntil(time.Second, r.ran) {
			w.failf("a command that was sent in the pause got %v", r.reply)
		}
		if w.runFor(500 * ms); read.reply.String() != "nil" {
			w.failf("a key that ended in the pause reads %v", read.reply)
		}
		w.insist(w.machines[1], func() spoken { return get("k") })
		if got := w.requests[len(w.requests)-1].reply; w.err == nil && got.String() != `"1"` {
			w.failf("a key that was just given two seconds reads %v", got)
		}
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}

func TestAMajorityAnswersOverRoundTripsOfMoreThanASecond(t *testing.T) {
	s := plainShape(3)
	s.deadline = time.Second // as in production
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	result := w.run(1, func() {
		w.healAll()
		w.eachLink(func(from, to int) { w.links[from][to].slow = 550 * ms })
		w.runFor(5 * time.Second)
		w.requireAnswers(w.machines)
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}

// The reboots are so brief that beacons of the earlier processes may still be on their way.
func TestRebootedClocksGainNothingOverAnyNetwork(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, func(w *world) {
		s := randomShape(w.rand)
		s.replicas, s.strictStart = max(s.replicas, 3), w.chance(0.5)
		trial := &lagTrial{world: newWorld(s, w.rand, w.trace)}
		if trial.rebootMostBriefly(); trial.err != nil {
			w.failf("%w", trial.err)
		}
	}, 250)
}

func TestMeteredCallsChargeOnce(t *testing.T) { wantTrialToPass(t, (*world).tryMetering, 100) }

func TestSpendingUnderPlansThatChange(t *testing.T) { wantTrialToPass(t, (*world).trySpending, 60) }
