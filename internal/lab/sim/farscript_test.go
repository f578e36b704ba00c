package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestAScriptThatUsesTheTimeRunsAtADistantReplica(t *testing.T) {
	for _, lag := range []time.Duration{120 * ms, 200 * ms, 250 * ms} {
		if err := runScriptsAtADistance(t, lag); err != nil {
			t.Error(err)
		}
	}
	knownbug.Expect(t, "K48", "got TRYAGAIN", func() error {
		return runScriptsAtADistance(t, 350*ms)
	})
}

func runScriptsAtADistance(t *testing.T, lag time.Duration) error {
	shape := plainShape(5)
	shape.deadline, shape.electionTimeout, shape.barrierEvery = time.Second, 100*ms, time.Second
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	far := s.machines[(s.coordinator().id+1)%len(s.machines)]
	s.do(fmt.Sprint("lag ", far.id, " <> * ", lag))
	s.runFor(4 * time.Second)
	ask := func(c spoken) *request {
		r := s.dial(far).send(c.args, c.command)
		s.runUntil(recoveryLimit, func() bool { return r.reply != nil })
		return r
	}
	if plain := ask(window("w", 1, 9, dayMs)); !plain.ran() || s.err != nil {
		t.Fatal(outcome(plain), s.err)
	}
	for range 5 {
		if r := ask(inScript(window("w", 1, 9, dayMs))); !r.ran() || s.err != nil {
			return fmt.Errorf("at %v it got %s: %v", lag, outcome(r), s.err)
		}
	}
	return nil
}
