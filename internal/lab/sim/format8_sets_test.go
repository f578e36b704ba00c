package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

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
