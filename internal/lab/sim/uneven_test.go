//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// stretch lengthens some links, so slowly that nobody seems to have gone silent.
func (s *story) stretch(to time.Duration, links ...string) {
	for lag := ms; lag <= to; lag += ms {
		for _, link := range links {
			s.do(fmt.Sprintf("lag %s %v", link, lag))
		}
		s.do("wait 10ms")
	}
}

// Replicas 0 and 1 can each win with the promise of 2, before they hear from each other.
func TestDistantCandidatesDoNotDeposeEachOtherForEver(t *testing.T) {
	for _, far := range []time.Duration{50 * ms, 55 * ms, 60 * ms} {
		t.Run(far.String(), func(t *testing.T) {
			t.Parallel()
			s := newStory(plainShape(3))
			s.play(t, func() {
				s.stretch(25*ms, "0 <> 12")
				for lag := 25 * ms; lag <= far; lag += ms {
					s.do("lag 0 <> 1 "+lag.String(), "wait 10ms")
				}
				s.stretch(8*ms, "1 <> 2")
				before := s.elections()
				if s.collideFor(10*time.Second, []*machine{s.machines[2], s.machines[2]}); s.elections() > before+10 {
					s.failf("there were %d elections", s.elections()-before)
				}
			})
		})
	}
}

// No coordinator is near to all three sites, so an election is no help.
func TestThreeSitesDoNotLookForABetterCoordinator(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.stretch(39*ms, "01 <> 234", "24 <> 3")
		s.runFor(2 * time.Second)
		before := s.elections()
		for range 4 {
			s.collideFor(10*time.Second, s.machines[2:])
			s.runFor(9 * time.Second)
		}
		if s.elections() > before {
			s.failf("there were %d elections", s.elections()-before)
		}
	})
}
