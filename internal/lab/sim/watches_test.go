//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestWatchSeeds(t *testing.T) {
	result := Campaign(RunWatches, *firstSeed, max(*seedCount, 60), 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -watches -trace -seed N", err)
	}
	for _, path := range []string{"refused an EXEC whose watched key had changed", "ran an EXEC whose watched key had not changed"} {
		if result.Reached[path] < 50 {
			t.Errorf("only %d times did a replica do this, which proves little: %s", result.Reached[path], path)
		}
	}
}

// Every front end validates. This is for the day when one does not.
func TestAnInvalidCommandStopsNoReplica(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	w := newWorld(randomShape(rng), rng, nil)
	result := w.run(1, func() {
		w.heal(w.machines)
		w.requireAnswers(w.machines)
		invalid := say(command.Op{Kind: command.KindDebit, Key: []byte("k"), N: -1}, "TH.DEBIT", "k", -1)
		r := w.dial(w.machines[0]).send(invalid.args, invalid.command)
		if w.runFor(time.Second); r.reply.Code() != command.CodeErr {
			w.failf("it got %v", r.reply)
		}
		w.requireAnswers(w.machines)
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}
