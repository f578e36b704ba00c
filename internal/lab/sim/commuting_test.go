//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The coordinator freezes at each millisecond around one of its routine barriers, and is not replaced for seconds.
func TestAnAdditionNeverWaitsForAFrozenCoordinator(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	knownbug.Expect(t, "K8", `froze at \[\w+( \w+){0,7}\]`, func() error {
		const every = 20 * ms
		var waited []time.Duration
		for at := ms; at <= 3*every/2; at += ms {
			if !addsAfterAFreeze(t, every, at) {
				waited = append(waited, at)
			}
		}
		if len(waited) > 15 {
			t.Fatalf("a barrier explains only a few moments, but additions waited at %v", waited)
		}
		if len(waited) > 0 {
			return fmt.Errorf("an addition got no answer when the coordinator froze at %v", waited)
		}
		return nil
	})
}

func addsAfterAFreeze(t *testing.T, barrierEvery, at time.Duration) (answered bool) {
	shape := plainShape(5)
	shape.barrierEvery, shape.electionTimeout, shape.leastSilence = barrierEvery, 2*time.Second, 2*time.Second
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	s.runFor(5*barrierEvery + at)
	frozen := s.coordinator()
	frozen.process.paused = true
	s.runFor(10 * ms)
	r := s.sendVia(s.machines[(frozen.id+1)%5], []string{"TH.ADD", "k", "1"})
	if s.runFor(200 * ms); s.err != nil {
		t.Fatal(s.err)
	}
	return r.ran()
}
