package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestAScriptThatUsesTheTimeRunsAtADistantReplica(t *testing.T) {
	shape := plainShape(5)
	shape.deadline, shape.electionTimeout, shape.barrierEvery = time.Second, 100*ms, time.Second
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	far := s.machines[(s.coordinator().id+1)%len(s.machines)]
	s.do(fmt.Sprint("lag ", far.id, " <> * 200ms"))
	s.runFor(4 * time.Second)
	ask := func(c spoken) *request {
		r := s.dial(far).send(c.args, c.command)
		s.runUntil(recoveryLimit, func() bool { return r.reply != nil })
		return r
	}
	if plain := ask(window("w", 1, 9, dayMs)); !plain.ran() || s.err != nil {
		t.Fatal(outcome(plain), s.err)
	}
	knownbug.Expect(t, "A script that uses the time never runs at a distant replica.", "got TRYAGAIN", func() error {
		if r := ask(inScript(window("w", 1, 9, dayMs))); !r.ran() {
			return fmt.Errorf("it got %s", outcome(r))
		}
		return nil
	})
}
