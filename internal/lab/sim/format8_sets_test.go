package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestInFormat8AHoldThatASetDropsInOneBatchStaysDropped(t *testing.T) {
	s := plainShape(3)
	s.foundedIn = format.Eight
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	result := w.run(1, func() {
		w.healAll()
		m := w.machines[0]
		w.insist(m, func() spoken { return setPlan("pro", 100, 0, command.MaxPeriodMs) })
		var batch []command.Command
		for _, line := range []string{
			"INCRBY k 10", "TH.RESERVE k r 10 60000", "TH.HOLD a 60000 SPEND k 50 PLAN pro", "SET k 100", "TH.HOLD b 60000 SPEND k 5 PLAN pro", "TH.SETTLE k r 0",
		} {
			batch = append(batch, typed("%s", line).command)
		}
		var settled string
		w.submitRaw(m, batch, func(replies []command.Reply) { settled = replies[len(batch)-1].String() })
		w.runUntil(recoveryLimit, func() bool { return settled != "" })
		if settled != "[0 95]" {
			w.failf("the settle got %s", settled)
		}
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}
