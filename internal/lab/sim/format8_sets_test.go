package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Other proposers' holds may be ordered on both sides of a SET, with stamps that are no later than its own.
func TestInFormat8NoOrderOfHoldsAndASetMakesAStray(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	s := plainShape(3).withRealBounds(rng)
	s.foundedIn = format.Eight
	w := newWorld(s, rng, nil)
	plan := setPlan("pro", 100, 0, command.MaxPeriodMs)
	result := w.run(1, func() {
		w.healAll()
		w.insist(w.machines[0], func() spoken { return plan })
		for key, set := range []string{"SET k%d 100", "SET k%d 100 PX 90000", "MSET other 1 k%d 100", "SET k%d 100 GET", "TH.ONCE id 60000 SET k%d 100"} {
			w.insist(w.machines[0], func() spoken { return typed(set, key) })
			logged := w.oracle.loggedOnKeysOf(typed("DEL k%d", key).command)
			last := logged[len(logged)-1]
			order := []command.Command{plan.command}
			for _, c := range logged[:len(logged)-1] {
				order = append(order, c.Command)
			}
			order = append(order, typed("TH.HOLD a 60000 SPEND k%d 50 PLAN pro", key).command, last.Command, typed("TH.HOLD b 70000 SPEND k%d 5 PLAN pro", key).command)
			m := quota.NewMachine(quota.Config{Chunks: 1})
			m.SetFormat(format.Eight)
			m.ReportStrays(func([]byte) { t.Errorf("%q is logged as %v, which can make a stray", set, logged) })
			want, balance := `"100"`, ""
			m.Apply(order, last.time, func(i int, r command.Reply) {
				if i == len(order)-2 && r.NeedsRunner() && setsInCommit(last.Command) == nil {
					want = `"0"` // a runner's commit fails for the first hold
				}
			})
			closes := []command.Command{
				typed("TH.CLOSE a SPEND k%d 0 PLAN pro", key).command, typed("TH.CLOSE b SPEND k%d 0 PLAN pro", key).command, get(fmt.Sprint("k", key)).command,
			}
			if m.Apply(closes, last.time+1000, func(_ int, r command.Reply) { balance = r.String() }); balance != want {
				t.Errorf("%q leaves %s, and not %s", set, balance, want)
			}
		}
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}

// loggedOnKeysOf returns what one proposer has logged on a write's keys, in order.
func (o *oracle) loggedOnKeysOf(write command.Command) []*proposal {
	logged := slices.SortedFunc(maps.Values(o.commands), func(a, b *proposal) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.index, b.index))
	})
	return slices.DeleteFunc(logged, func(c *proposal) bool { return c.Kind().IsUpkeep() || !command.ConflictOnAKey(c.Command, write) })
}

func TestInFormat8AHoldThatASetDropsInOneBatchStaysDropped(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	s := plainShape(3).withRealBounds(rng) // so that one batch holds the story
	s.foundedIn = format.Eight
	w := newWorld(s, rng, nil)
	result := w.run(1, func() {
		w.healAll()
		m := w.machines[0]
		w.insist(m, func() spoken { return setPlan("pro", 100, 0, command.MaxPeriodMs) })
		story := []string{
			"TH.RESERVE k%d r 0 60000", "TH.HOLD a%[1]d 60000 SPEND k%[1]d 50 PLAN pro", "SET k%d 100", "TH.HOLD b%[1]d 70000 SPEND k%[1]d 5 PLAN pro",
			"TH.SETTLE k%d r 0",
		}
		for key := range 30 {
			var commands []command.Command
			for _, line := range story {
				commands = append(commands, typed(line, key).command)
			}
			var settled string
			w.submitRaw(m, commands, func(replies []command.Reply) { settled = replies[len(commands)-1].String() })
			w.runUntil(recoveryLimit, func() bool { return settled != "" })
			if settled != "[0 95]" {
				w.failf("the settle on key %d got %s", key, settled)
			}
		}
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}

// Version 0.2 ran these, and no commit has room for them.
func TestInFormat8ALargeTransactionWithASetRunsJustBehindItsStep(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	s := plainShape(3).withRealBounds(rng)
	s.foundedIn = format.Eight
	w := newWorld(s, rng, nil)
	plan := setPlan("pro", 100, 0, command.MaxPeriodMs)
	result := w.run(1, func() {
		w.healAll()
		w.insist(w.machines[0], func() spoken { return plan })
		const adds = 600
		large := append(command.AppendGroup(nil, command.KindMulti, 2+adds), slices.Concat(typed("SET j 1").command, typed("SET k 100").command)...)
		for i := range adds {
			large = append(large, typed("INCR %d", i).command...)
		}
		var reply string
		w.submitRaw(w.machines[0], []command.Command{large}, func(replies []command.Reply) { reply = replies[0].String() })
		w.runUntil(recoveryLimit, func() bool { return reply != "" })
		if reply != "[OK OK"+strings.Repeat(" 1", adds)+"]" {
			w.failf("it got %.200s", reply)
			return
		}
		steps := w.oracle.loggedOnKeysOf(large)
		if len(steps) != 3 || steps[0].position != steps[2].position || !command.ConflictOnAKey(steps[0].Command, steps[1].Command) {
			w.failf("its step could be chosen fast, and a hold come behind that: %v", steps)
			return
		}
		m := quota.NewMachine(quota.Config{Chunks: 1})
		m.SetFormat(format.Eight)
		m.ReportStrays(func([]byte) { t.Error("it makes a stray") })
		a, b := typed("TH.HOLD a 60000 SPEND k 50 PLAN pro"), typed("TH.HOLD b 70000 SPEND k 5 PLAN pro")
		m.Apply([]command.Command{plan.command, steps[0].Command, a.command, steps[1].Command, steps[2].Command, b.command}, steps[2].time, nil)
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}
